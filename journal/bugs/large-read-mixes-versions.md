# One `read` above 1 MiB returned parts of two versions

## Found by

An independent tester, a model.

## Symptom

After another mount's overwrite of 2.5 MB, one `pread` returned 2 MiB of the former version and the rest of the new one, in 10 of 10 calls.

## Cause

The kernel splits the call into requests, and each chose its own view. The last one refreshed, because it reached the end.

## Fix

The first request opens a `contents.Range` for the whole call, whose length comes from the system call that each direct read already inspects. The range keeps the view and the
buffered writes, since a commit during the call moves those out of the queue. Reading the whole call into memory would take up to 2 GiB for each thread, and a
short read at a change of version would pass for the end of the file.

The second request of an invisible caller equals the first of its next call, which must see a commit that a `stat` has shown. So there each request above 768 KiB tries
to refresh the view, which costs one server read per MiB. Only a commit during the call can then mix versions.

## Test

`TestLargeReadAfterOverwriteHasOneVersion`, `TestLargeReadBesideOverwritesHasOneVersion`, `TestRangeKeepsItsVersionAndItsBufferedWrites`. `TestKnownBugInvisibleLargeReadMixesVersions` has what remains.
