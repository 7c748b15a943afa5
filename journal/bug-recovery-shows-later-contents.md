# A recovery from a lagging survivor shows later contents

## Found by

An independent tester of the operator's tools, a model.

## Symptom

Two files were rewritten while the survivor was down. After `partition recover` they read as the later bytes, cut or padded to their former
sizes, and `fsck` found nothing. The first release does the same.

## Cause

The recovery takes the inode back, but not its content file, and records no [interval](bug-restore-over-newer-contents.md) as `load` does.

## Open

[The check of the size](bug-short-content-file.md) refused the shorter file, but was undone. Each is like a file with an
uncommitted write of the first release, so [an attempt](bug-restore-on-slower-clock.md) to refuse each file that is later than its committed
time gave `EIO` for an intact one.

Not tried, for lack of time: recording the storage's time at a recovery, and applying that check only to files from before it.

## Cost

None.

## Test

`TestKnownBugRecoveryShowsLaterContents`, which sets the survivor's inode through the Go API.
