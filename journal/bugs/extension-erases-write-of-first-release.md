# The erasure of an extended range lost a write of the first release

## Found by

An independent tester of the backup's fixes, a model.

## Symptom

After a writer's crash and an extension through the Go API, a mount of the first release wrote below the size. A newer mount's write
before its `fsync` turned those bytes into zeros.

## Cause

That mount takes no lock, and removes [the range](api-extension-shows-abandoned-writes.md) only at its commit.

## Fix

The range has the time of the extension, and applies only to a content file that was last written before that. The writer measures the offset
between the clocks of the storage and the servers at its fence, with an error that can only keep bytes. A write of the first release
between that `stat` and the truncation that follows it is still erased, like one past the size, since nothing can lock that mount out.

That race is [an open bug](erasure-races-write-of-first-release.md).

Open: a reader makes no commit and may not write to the storage, so it assumes that the clocks agree. An attempt applied the range regardless
of the time, and erased seven bytes whose `fsync` on the released mount then succeeded. Doing so only for readers would show zeros for bytes
that the next writer keeps. A later write also keeps the abandoned bytes, since nothing records which bytes it has replaced.

## Cost

Abandoned writes from the last 10 ms before the extension stay, or from its second on storage with whole seconds.

## Test

`TestAPIExtensionKeepsUncommittedWriteOfFirstRelease`; `TestKnownBugFasterStorageClockShowsAbandonedWrites` for what is open.

## Outcome

Mechanism replaced in c6f58a9e, by [immutable objects](../mount-on-immutable-objects.md): no content file is written any more, and [an upgrade](../contents-upgrade.md) excludes the mounts of earlier releases (`TestUpgradeExcludesTheMountsOfTheRelease`).
