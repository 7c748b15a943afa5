# An outage of the storage dropped a write-back

## Found by

An independent tester, a model.

## Symptom

A store to a mapping was lost if the storage failed the read of its page's committed bytes. This was found by reading, after the tester's outages of uploads.

## Cause

Any error of the merge ended the batch.

## Fix

The batch stays buffered unless the object is absent or damaged.

## Test

`TestWriteBackStaysBufferedWhileItsBaseCannotBeRead`.
