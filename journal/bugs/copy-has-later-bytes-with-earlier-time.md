# A copy of a busy data directory can have later bytes with an earlier time

## Found by

An independent tester of the operator's tools, a model.

## Symptom

After `dump` and then `rsync -a` beside running jobs, 32 of 400 restored files had later bytes instead of `EIO`.

## Cause

[The check](restore-over-newer-contents.md) trusts the modification time, which `rsync` reads for its file list, long before the bytes.

## Fix

Partial. Each commit records a checksum of the first and the last 64 KiB, and a restored file system compares it when it opens a file of the
dump. That finds a replaced or truncated file, and any change to one of up to 128 KiB. A later append is harmless, and is accepted.

Open: an overwrite between those ends. An attempt took the checksum of the whole file. A write of one byte and an `fsync` of a cached 1 GiB
file then took 183 ms instead of 2.4 ms. It was discarded, since a commit runs every 3 s under the size lock: writing a file would take
quadratic time, and each `open` of a restored one would read all of it. A copying tool reads the time and the mode before the bytes, so no
mark on the file can replace the checksum.

Refusing every copy beside a running mount would refuse the manual's procedure, and an adoption would show the same bytes.

## Cost

Two reads of up to 64 KiB per commit, and per open of a restored file. About 7 more bytes in a layout.

## Test

`TestCopyWithEarlierTimeShowsNoLaterBytes`; `TestKnownBugOverwriteDuringCopyIsMissed` for what is open.

## Outcome

Mechanism replaced in c6f58a9e, by [immutable objects](../mount-on-immutable-objects.md): a dump names its objects, which a later write does not change (`TestBackupBesideWritersRestoresCommittedVersions`).
