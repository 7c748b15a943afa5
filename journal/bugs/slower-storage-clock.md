# Intact files gave `EIO` on storage whose clock had gone back

## Found by

A developer, and an independent tester of the backup's fixes, both models.

## Symptom

After a step of the clock, or a move to storage with a slower one, a file gave `EIO` during a truncation, after the crash of its writer, and
after a write through a mount of the first release.

## Cause

Each of them lowers the time of the content file without a commit, as [a rollback](rolled-back-data-directory.md) does.

## Fix

Partial. Before its first write or a truncation, a mount removes a committed time that is ahead of the storage's clock. A file whose
[layout is outdated](restore-refuses-commits-of-first-release.md) is accepted.

Open: a step within the 3 s from the first write to the commit, and a crash in the same interval. A write of the first release likewise gives
`EIO` until its commit. The file then has an earlier time and a counted writer, exactly like one in a snapshot from an earlier write, so
accepting it would accept that rollback. An attempt stored the committed time in an extended attribute before the first write, and accepted
such a file if that was still the time in its layout. It was undone, since it [accepted a stale copy](copied-base-time-hides-stale-contents.md).

## Cost

One `stat` per commit; an `open`, a `utimes` and two `stat` calls per truncation and per erasure. The rollback of a file that a mount of the
first release committed last is found only by the generation.

## Test

`TestCrashAfterStepOfStorageClockKeepsFileReadable`, `TestTruncationAfterStepOfStorageClockKeepsFileReadable`,
`TestWriteOfFirstReleaseAfterStepOfStorageClockIsReadable`; `TestKnownBugClockStepBeforeCommitRefusesFile` for what is open.

## Outcome

Mechanism replaced in c6f58a9e, by [immutable objects](../mount-on-immutable-objects.md): a read checks the name and the checksums of an object, and no time of the storage.
