# A file of the first release that is rewritten during a copy shows later bytes

## Found by

An independent tester of the backup's fixes, a model.

## Symptom

After `dump`, and `rsync -a` beside a job that rewrote files, 26 of 400 restored files had later bytes.

## Cause

Such a file gets its [checksum](copy-has-later-bytes-with-earlier-time.md) only at its next commit.

## Open

The dump has nothing about its bytes but the size, and a content file of another size is also what a hole, or a harmless later append, leaves.

An attempt scanned the file system before the dump, and gave each such file a checksum. It ran beside the released mount:

| File | Result |
|---|---|
| Unchanged from the scan to the dump | Its rewrite during the copy gave `EIO`. The scan had replaced its change time. |
| Written by that mount in between | It still showed the later bytes. |

It was discarded. It misses the files that are being written, a backup would alter the change time of every file, and `dump` would need the
storage. A snapshot has no such race.

## Cost

None.

## Test

`TestKnownBugRewriteOfFirstReleaseFileDuringCopyIsMissed`

## Outcome

Mechanism replaced in c6f58a9e, by [immutable objects](../mount-on-immutable-objects.md): no content file is written any more, and [an upgrade](../contents-upgrade.md) excludes the mounts of earlier releases (`TestUpgradeExcludesTheMountsOfTheRelease`).
