# Batches of one client delay the others

## Found by

A review of the project's records, by a model.

## Symptom

A client that sends batches of creates to a directory raised another's median create there from about 1 ms to 16 to 19 ms.

## Cause

A partition has one queue, in which one client may have 4,096 mutations.

## Open

The wait is bounded by that window: with 8 concurrent batches of 512, the test's median create took 14 to 16 ms instead of 2.6 to 3.6.
With one batch in flight it stayed below twice the idle time, in 4 of 4 runs. That bound was not adopted, since it would limit every
client to 512 mutations per commit in a partition.

## Cost

None.

## Test

`TestKnownBugBatchesDelayOtherClients`.
