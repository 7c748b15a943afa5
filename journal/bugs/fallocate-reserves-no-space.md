# `fallocate` reserves no space

**Found by.** xfstests generic/568.

**Symptom.** A write to an allocated range of 64 KiB raises `st_blocks` from 0 to 128.

**Cause.** `fallocate` only raises the size, and `st_blocks` counts the written bytes.

**Open.** Each write creates a new object, so space that was reserved earlier could not serve it.

**Test.** `TestKnownBugFallocateReservesNoSpace`.
