# A killed job's close dropped another process's appends

## Found by

An independent tester, a model.

## Symptom

A daemon and a job appended to one log through one mount. The job was killed in an outage, another mount appended, and all 100 records of the daemon were lost.

## Cause

Both shared a batch, which the `close` marked as a whole. Any change by another client dropped a marked append, and a write past the end.

## Fix

Each segment has its writer, and only that writer gets the error. An abandoned append is dropped only after a truncation, or after a conflict of the same
writer.

## Test

`TestAbandonedWritesDoNotAffectOtherWritersOfTheirBatch`, `TestAbandonedExtensionsSurviveChangesElsewhere`.
