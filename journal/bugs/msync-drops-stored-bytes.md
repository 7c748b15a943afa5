# A store to a mapping was lost after another mount's overwrite

## Found by

An independent tester, a model.

## Symptom

One mount had mapped `frame=1999`, and another wrote `frame=2000`. After an `fstat`, the first stored `frame=1998` and called `msync`. The file had `frame=2008`.

## Cause

The page and its clean copy stayed at the first version. The write-back sends only the bytes that differ from that copy.

## Fix

A `stat`, a read and a poll [drop the pages of a former version](../mount-page-coherence.md).

## Test

`TestStoreAfterOtherOverwriteIsComplete`. `TestKnownBugStoreOfFormerValueIsLost` has what remains: a store within the second before the poll, without a lock or a `stat`.
