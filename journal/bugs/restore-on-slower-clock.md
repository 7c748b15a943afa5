# A restore on storage with a slower clock showed later bytes

## Found by

An independent tester of the backup's fixes, a model.

## Symptom

Files that were written after the dump, and within the clocks' difference before the first mount, read as their later bytes.

## Cause

The [interval](restore-over-newer-contents.md) ends by the clock of the new storage, and the copied times are by that of the former one.

## Fix

Partial. The change time of a copied file is by the new clock. If it precedes the end, a modification time after the dump and after the
file's committed time is refused. A committed write of the restored file system therefore never is.

Open: a further copy or `chown -R` renews the change time, and a file that only the first release wrote has no committed time. Refusing
the mount until its clock passes the copy's latest time was rejected: `owner.json` is not the latest file of a copy that ran beside
mounts, and a scan takes hours.

An attempt ignored the change time, and refused each file without a counted writer that is later than both the dump and its committed time.
It gave `EIO` for an intact file that the released mount had written after the restore and not yet committed, on storage with a right clock.
After a second copy, such a file and one from after the dump differ in nothing, so the attempt was discarded.

## Cost

None.

## Test

`TestRestoreOnSlowerClockShowsNoLaterBytes`; `TestKnownBugSecondCopyOnSlowerClockShowsLaterBytes` for what is open.

## Outcome

Mechanism replaced in c6f58a9e, by [immutable objects](../mount-on-immutable-objects.md): a read checks the name and the checksums of an object, and no time of the storage.
