# A file of the first release that is rewritten during a copy shows later bytes

## Found by

An independent tester of the backup's fixes, a model.

## Symptom

After `dump`, and `rsync -a` beside a job that rewrote files, 26 of 400 restored files had later bytes.

## Cause

Such a file gets its [checksum](bug-copy-has-later-bytes-with-earlier-time.md) only at its next commit.

## Open

The dump has nothing about its bytes but the size. A content file of another size is also what a hole, or a harmless later append, leaves;
[a stricter check of the size](bug-short-content-file.md) already refused an intact file. Adding checksums to existing files would change
the change time of each, and needs a scan of the whole file system; it was not tried. A snapshot has no such race.

## Cost

None.

## Test

`TestKnownBugRewriteOfFirstReleaseFileDuringCopyIsMissed`
