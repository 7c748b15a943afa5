# A mount erases the writes of a mount of the first release

## Found by

An independent tester of the mount's fixes, a model.

## Symptom

During a rolling upgrade, a range that the earlier mount had written past the size read as zeros, although its `fsync` succeeded.

## Cause

A commit kept the mark of [uncommitted writes](extension-shows-abandoned-writes.md) whenever bytes remained past the size. The next
write found the mark without a lock, and erased them.

## Fix

The mark is a count of writers, in the three execute bits, so it outlasts the commits only if a writer has crashed.

## Cost

Two more storage locks per commit.

## Test

`TestSizeCommitKeepsWritesOfFirstRelease`.

## What remains

Such writes are still erased after the crash of a newer writer of that file, or after seven newer mounts wrote it at once.
`TestKnownBugCrashErasesWritesOfFirstRelease` shows that. Such a mount leaves no lock or record, so the storage and the inode are the same as if
the crashed mount had written those bytes. Keeping them brings back the other bug on every upgraded store.

An attempt recorded the end of the newer mounts' writes in an extended attribute of the content file, and kept a file that was longer. It ran
beside the first release's program:

| The first release writes | Result |
|---|---|
| Past the crashed mount's bytes | Kept, but those bytes show instead of zeros |
| Before them | Erased |
| Over them, as an append does | Erased, unless it is longer |

It was discarded, also since NFSv3 has no such attributes. Committing the crashed mount's bytes instead was rejected without a trial: a program
that reads the size and then appends the rest, as a resumed download does, would store some bytes twice.

## Outcome

Mechanism replaced in c6f58a9e, by [immutable objects](../mount-on-immutable-objects.md): no content file is written any more, and [an upgrade](../contents-upgrade.md) excludes the mounts of earlier releases (`TestUpgradeExcludesTheMountsOfTheRelease`).
