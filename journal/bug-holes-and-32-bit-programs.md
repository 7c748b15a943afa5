# Holes count as data, and inode numbers exceed 32 bits

## Found by

An independent tester of the mount, a model.

## Symptom

`st_blocks` and `SEEK_DATA` treat a hole as data. A 32-bit program without large-file support gets `EOVERFLOW`. xfstests and LTP each failed 8
cases that ext4 passes; they were not run again.

## Cause

An inode stores no allocated size, and the mount omits LSEEK. Each partition's range has 2^36 numbers by default.

## Open

No fix was tried. lseek(2) permits the first, and no byte is misread. The second is a clear error, and shortened numbers would collide.

## Cost

None.

## Test

`TestKnownBugStatIgnoresHolesAndExceeds32Bits`.
