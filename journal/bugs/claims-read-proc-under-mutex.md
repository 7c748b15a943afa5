# The table of claims read `/proc` under its mutex

## Found by

An independent reviewer, a model, by reading.

## Symptom

None was seen. On a kernel where `/proc/ID/syscall` waits for an `execve`, the mount would deadlock.

## Cause

`isContended` inspected another thread under the mutex that the FLUSH of that thread's `execve` needs. `completePaddedRead` did the same under a mutex that each write needs.

## Fix

Both inspect the thread with the mutex released.

## Test

`TestClaimIsReleasedWhileItsThreadIsInspected`.
