# Servers that are cut off from the managers serve a deleted file system

## Found by

An independent tester of the core, a model, who read the code.

## Symptom

After `fs delete`, a running client can read and change a partition whose majority reaches no manager. Those changes are deleted when the cut ends.

## Cause

The deletion [stops only live servers](deleted-file-system-serves.md).

## Open

Neither of two fixes was built. Servers could stop without the managers, which breaks the promise that clients continue while every manager is down.
Or the deletion could need a majority of every partition, but then a file system with a lost partition could not be deleted.

## Test

`TestKnownBugIsolatedServersServeDeletedFileSystem`.

## Outcome

Fixed in 430854c3: `TestDeletionWaitsForIsolatedServers`.
