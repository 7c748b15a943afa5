# A recovery from a lagging survivor shows later contents

## Found by

An independent tester of the operator's tools, a model.

## Symptom

Two files were rewritten while the survivor was down. After `partition recover` they read as the later bytes, cut or padded to their former
sizes, and `fsck` found nothing. The first release does the same.

## Cause

The recovery takes the inode back, but not its content file, and records no [interval](restore-over-newer-contents.md) as `load` does.

## Open

[The check of the size](short-content-file.md) refused the shorter file, but was undone. Each is like a file with an
uncommitted write of the first release, so [an attempt](restore-on-slower-clock.md) to refuse each file that is later than its committed
time gave `EIO` for an intact one.

Another attempt stored a hash of the size and time of each acknowledged commit in an extended attribute of the content file. An `open` refused
a file that still matched it, if the inode had a smaller size and an earlier layout with another checksum. That found the longer file, and
refused none in 10,029 random calls beside a mount of the first release. It missed a rewrite that kept the first and last 64 KiB, and needs
storage with such attributes. It is not included: it was built on the check of the size, and no time was left for an independent test.

## Cost

None.

## Test

`TestKnownBugRecoveryShowsLaterContents`, which sets the survivor's inode through the Go API.

## Outcome

Mechanism replaced in c6f58a9e, by [immutable objects](../mount-on-immutable-objects.md): the former extents of an inode name its former bytes. No test has this scenario; `TestRestoredClusterShowsItsOwnContents` has the same rollback of the metadata.
