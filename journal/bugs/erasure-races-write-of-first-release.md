# The erasure of an extended range races with a write of the first release

## Found by

The developer of [the check of the range's time](extension-erases-write-of-first-release.md), a model.

## Symptom

A writer had crashed, and the Go API had extended its file. With a newer mount's `ftruncate` delayed for 2 s by `strace`, three bytes that the
released mount wrote and synced meanwhile, below the size, read as zeros. They stayed when they were written after the erasure.

## Cause

The next writer checks that the content file was not written since the extension, and then truncates it. A mount of the first release takes no
lock, so its write can fall between the two.

## Open

No system call truncates a file only if it is unchanged, and nothing can lock that mount out. The check of the time was the attempt: it
narrowed the loss from every uncommitted write to those in that interval. Not erasing would bring back
[the abandoned bytes](api-extension-shows-abandoned-writes.md) on every cluster, also after the last such mount has ended.

## Cost

None.

## Test

`TestKnownBugErasureRacesWriteOfFirstRelease`, whose storage makes that write just before the truncation.

## Outcome

Mechanism replaced in c6f58a9e, by [immutable objects](../mount-on-immutable-objects.md): no content file is written any more, and [an upgrade](../contents-upgrade.md) excludes the mounts of earlier releases (`TestUpgradeExcludesTheMountsOfTheRelease`).
