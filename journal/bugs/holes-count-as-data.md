# Holes count as data

## Found by

An independent tester of the mount, a model.

## Symptom

`st_blocks` and `SEEK_DATA` treated a hole as data. With [large inode numbers](inode-numbers-exceed-32-bits.md), xfstests and LTP each failed 8 cases that ext4 passes; they were not run again.

## Cause

An inode stores no allocated size, and the mount omitted LSEEK.

## Fix

LSEEK now goes to the content file. A file that may have unwritten mapped pages, or that has no readable content file, is all data, as lseek(2) permits: a false hole would make a copy lose bytes.

`st_blocks` is open, and no fix was built. The content file has the count, but each `stat` would then need the storage, and hang with it. A file without one, as from `truncate` or the Go API, would still have no
count, and zero makes `tar --sparse` skip a file unread. An exact count needs a field in the inode that each commit sets.

## Cost

None.

## Test

`TestSeekFindsHolesAndSkipsNoData`, `TestKnownBugBlockCountIncludesHoles`.

## Outcome

Fixed in c6f58a9e: `TestSparseFileStaysSparseInCopy`.
