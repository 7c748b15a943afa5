# Thousands of transactions on one name timed out

## Found by

An independent tester of the Go API, a model.

## Symptom

2,363 of 3,000 concurrent renames from other partitions onto one name failed after 30 s. Links to one file failed alike.

## Cause

Each commit invalidated every other attempt in flight, and the intents of those delayed the next commit.

## Fix

A coordinator runs in turn the renames onto one name, and the links and unlinks of one inode. A mutation that takes over 100 ms
lets the next one start. Different coordinators still compete, with one attempt each.

## Cost

Such mutations complete at the rate of one transaction at a time.

## Test

`TestConcurrentTransactionsOnOneKeySucceed`.
With real processes, 3,000 renames from 16 directories onto one name had 2,382 failures before, and none in 9 s after (one run each).
