# A full buffer split an append of over 1 GiB

## Found by

An independent tester, a model.

## Symptom

Beside four other writers on slow storage, another mount appended within one `write` of 2,000 MiB.

## Cause

Each writer that lacked space moved the last MiB of the append to an object, and one commit names at most 1,024.

## Fix

After 120 objects, only full ones of 8 MiB follow, which leaves room for 7 GiB. The exception is a buffer that nothing else would free.

## Test

`TestFullBufferDoesNotSplitAnAppend`.
