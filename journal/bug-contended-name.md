# Thousands of transactions on one name time out

## Found by

An independent tester of the Go API, a model.

## Symptom

2,363 of 3,000 concurrent renames from other partitions onto one name failed after 30 s. Links to one file fail alike.

## Cause

Each commit invalidates every other attempt in flight.

## Open

No fix was tried, for lack of time. It needs a queue per key.

## Cost

None.

## Test

`TestKnownBugRenamesOntoOneNameTimeOut`, at a smaller scale.
