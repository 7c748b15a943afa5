# With S3, a downgrade in a lost partition could block every unlock of its mount

## Found by

A developer, a model, by reading the code for its lock order.

## Symptom

Not seen on a running system.

## Cause

A downgrade held `lockTable.publication` shared while it waited for its partition. The next search for a deadlock waited to hold it exclusively, and every later unlock waited behind that search.

## Fix

The downgrade holds the mutex only to withdraw the waits of its owner. Until it ends, a published wait omits the locks that it overlaps.

## Test

`TestDowngradeInProgressBlocksNoPublication`.
