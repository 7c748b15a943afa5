# A restore refused files that were committed just before the cut

## Found by

An independent tester, a model, as 2 of 1,557 intact files after an upgrade under load. A developer, a model, found the cause.

## Symptom

In four dumps beside six writers, 4 to 9 intact files each gave `EIO` after the restore. Their times were 0 to 23 ms after that of the dump.
The upgrade plays no part.

## Cause

[The dump's time](restore-depends-on-clocks.md) is a lower bound for the start of the cut, so the cut includes some later writes.

## Fix

Partial. A content file is current if it has the size, the checksum and, with at least milliseconds, the time in its own layout. A truncation
first renews its time, since it leaves files alone that are later than the dump.

Open: a mount of the first release records no time, and a time in whole seconds can also be that of a write after the cut. In the same
four dumps, 0 to 3 files still gave `EIO`, all of that mount. An attempt made the dump's time 25 ms later. In eight dumps beside six jobs that
rewrote files through the released mount, refusals fell from 78 to 9, but 8 files had later bytes padded with zeros, against none. It was
discarded.

## Cost

One `stat` per truncation.

## Test

`TestRestoreKeepsCommitsJustBeforeCut`; `TestKnownBugRestoreRefusesLastCommitOfFirstRelease` for what is open.

## Outcome

Mechanism replaced in c6f58a9e, by [immutable objects](../mount-on-immutable-objects.md): no content file is written any more, and [an upgrade](../contents-upgrade.md) excludes the mounts of earlier releases (`TestUpgradeExcludesTheMountsOfTheRelease`).
