# Batches of one client delay the others

## Found by

A review of the project's records, by a model.

## Symptom

A client that sends batches of creates to a directory raised another's median create there from about 1 ms to 16 to 19 ms.

## Cause

A partition has one queue, in which one client may have 4,096 mutations.

## Open

No fix was tried. It needs a queue per client and smaller log entries, which would lower the throughput of one directory.

## Cost

None.

## Test

`TestKnownBugBatchesDelayOtherClients`.
