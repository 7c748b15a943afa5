# An invisible caller's overwrite of its own byte got `EINTR`

## Found by

`TestInvisibleOverwriteOfOwnWriteSucceeds`, once in about 40 runs under load.

## Cause

An ambiguous write commits before it records the kernel's new size. A `stat` in between left the file clean until the write returned. The reply of an earlier read then lowered the recorded size, and the next write passed for an append.

## Fix

The write marks the file as dirty before it records the size.

## Test

That test. With a sleep of 3 ms after the record, it failed in 3 of 3 runs without the fix, and in none of 3 with it.
