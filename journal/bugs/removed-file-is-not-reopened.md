# A removed file cannot be opened through an `O_PATH` descriptor

## Found by

A model that compared the manual with that of the first release.

## Symptom

`open` of `/proc/self/fd/N` gives `ESTALE`. It succeeds on a local disk.

## Cause

The kernel sends no OPEN for `O_PATH`, so the mount [does not retain the inode](unopened-descriptor-is-stale.md).

## Fix

Open, with no attempt. It would take retaining every removed file, at a second commit for each unlink.

## Cost

None.

## Test

`TestKnownBugRemovedFileIsNotReopened`.

## Outcome

Fixed in c6f58a9e, for reading: `TestRemovedFileIsReopenedForReading`. A write still gives `ESTALE`, as for every removed file that no mount retains.
