# A read into a shared mapping loses pages

## Found by

An independent tester of the mount's fixes, a model.

## Symptom

A program copied a file with `read` into a mapping of the target, and `fsync`. Beside a loop that opened the target, half of the copies
had a page of zeros.

## Cause

A [direct](bug-reader-gets-zeros.md) read pins the pages of its buffer. Each `open` dropped them from the page cache, so the reply went
to pages that were never written back.

## Fix

For a file that may be mapped for writing, the mount follows the inode's `ctime` through its own commits. An `open` or a lock drops the
pages only after another change.

## Cost

One server read at the first fault of such a file.

## Test

`TestReadIntoMappingSurvivesOpens`.

## What remains

The kernel still drops pages during such a read if the target is mapped again, or is opened or locked after a change by another client
or of its attributes.
`TestKnownBugReadIntoMappingBesideOtherMappings` runs the first case.
