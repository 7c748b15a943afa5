# Some client errors had the wrong class

## Found by

An independent reviewer of the client, a model, by reading.

## Symptom

A mutation that may have applied got `ESTALE` once the file system was reported deleted. `StatFS` of a deleted file system gave
`ENOENT`. `ListFileSystems` returned no `*fs.PathError`, and a call to the managers that `Close` ended did not match `ErrClosed`.

## Cause

These paths bypassed the common conversion of errors.

## Fix

They give `ErrUnknownOutcome`, `ESTALE`, a `*fs.PathError` and `ErrClosed`.

## Cost

None.

## Test

`TestDeletionDoesNotSettleAnUnknownOutcome`, `TestStatFSOfDeletedFileSystemIsStale`, `TestManagerCallReportsClose`.
