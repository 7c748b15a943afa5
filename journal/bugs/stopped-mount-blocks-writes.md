# A stopped mount blocks the writes to a file

## Found by

A developer, a model.

## Symptom

While a mount is stopped in a write, other mounts' writes to that file wait until it resumes or is killed, or until `--timeout`.

## Cause

It holds the file's [size lock](../size-protocol.md), or the [priority](writes-starve-append.md) with which it waits for that lock.

## Open

The lock could only expire if the storage refused the former holder's calls. `pwrite` and `ftruncate` take no condition, so a mount that is
stopped just before one would overwrite or discard later, synced writes when it resumes. Replacing the content file with a copy would fence
it, but would also detach every program's lock, and the descriptors of mounts of the first release.

## Test

`TestKnownBugStoppedMountBlocksWrites`.

## Outcome

Mechanism replaced in c6f58a9e, by [immutable objects](../mount-on-immutable-objects.md): the size lock is deleted (`TestMountThatStallsInCommitBlocksNoOtherMount`).
