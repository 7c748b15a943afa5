# Stored results could take a server to its memory limit

## Found by

A review of the project's records, by a model.

## Symptom

Mutations under ever new client ids each left a result for 60 to 90 s. Nothing bounded them until the server had reached the
limit, where creates fail for every file system on it.

## Cause

The bound per partition applied only at the memory limit.

## Fix

It also applies once the leader's server holds one result per 2 KiB of its limit. It is still per partition, so that a flood
refuses no client of another one. A flood of many partitions can keep 131,072 results in each.

## Cost

Beyond the bound, new clients and batches of that partition retry until results expire.

## Test

`TestStoredResultsAreBoundedBelowTheMemoryLimit`.
