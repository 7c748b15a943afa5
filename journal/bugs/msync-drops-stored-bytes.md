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

## Why no mount can fix the rest

Take a page with `1999`, which another mount has changed to `2000`. One program stores `1998`, and another only the last byte, `8`. The file must end as `1998` and as `2008`.

- The kernel reports neither store. In `fs/fuse/file.c`, `fuse_page_mkwrite` only updates the kernel's own times, locks the page and waits for its write-back. Both programs then cause the same
  write-back of the same bytes. So no rule of merging suits both, and an error would fail the second, which is a correct program.
- So the page must be gone before the other mount's commit returns. A cached page can be stored to without a request, and only the mount's process can drop it. While that is paused or cut off, a
  lease that expires changes nothing. The writer would have to wait without a bound, which [the guarantees](../../docs/guarantees.md) exclude.

Waiting only for mounts that respond would narrow the bug. It needs a channel from the servers to the mounts, or a delay of a poll interval in each commit to a mapped file, and was not built.
A shorter poll does not close the window either: with 10 ms and with 1 ms instead of 1 s, the test still lost the store in 10 of 10 runs.
