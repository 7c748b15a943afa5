# Intact files gave `EIO` on storage whose clock had gone back

## Found by

A developer, and an independent tester of the backup's fixes, both models.

## Symptom

After a step of the clock, or a move to storage with a slower one, a file gave `EIO` during a truncation, after the crash of its writer, and
after a write through a mount of the first release.

## Cause

Each of them lowers the time of the content file without a commit, as [a rollback](bug-rolled-back-data-directory.md) does.

## Fix

Partial. Before its first write or a truncation, a mount removes a committed time that is ahead of the storage's clock. A file whose
[layout is outdated](bug-restore-refuses-commits-of-first-release.md) is accepted.

After a step within the 3 s from the first write to the commit, and a crash in the same interval, the file has an earlier time and a counted
writer, exactly like one in a snapshot from an earlier write. So the first write stores the committed time in an extended attribute of the
content file. A file with a counted writer is accepted if that is still the time in its layout; in a snapshot it is an earlier one. Whoever
clears the count commits the new time first.

Open: that attempt fails on storage without such attributes, as NFSv3, and after another mount's commit or an erasure in between.
A write of the first release
likewise gives `EIO` until its commit. The mode has no bits left for the time, and a record in another file would survive a rollback of the
content file alone. Undoing the check would show former bytes after every such rollback, which is worse than an error.

## Cost

One `stat` per commit, and one `setxattr` from the second commit of a file on; an `open`, a `utimes` and two `stat` calls per truncation and per erasure. The rollback of a file that a mount of the
first release committed last is found only by the generation.

## Test

`TestCrashAfterStepOfStorageClockKeepsFileReadable`, `TestTruncationAfterStepOfStorageClockKeepsFileReadable`,
`TestWriteOfFirstReleaseAfterStepOfStorageClockIsReadable`, `TestClockStepBeforeCommitKeepsFileReadable`,
`TestRollbackToUncommittedWriteIsDetected`; `TestKnownBugClockStepBeforeCommitRefusesFile` for what is open.
