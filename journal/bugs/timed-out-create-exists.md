# A create failed with `ETIMEDOUT` or `EACCES`, and had created its file

## Found by

An independent tester, a model.

## Symptom

In a full partition, `open(O_CREAT|O_EXCL)` gave an error that means no effect, and a retry gave `EEXIST`. The search for the same mistake found that `contents.OpenFile` failed every such create with `EOPNOTSUPP`.

## Cause

A create that commits in a transaction returns no view of the contents, so the open reads the new inode. The error of that read became the result. `OpenFile` took the missing view for a cluster before version 3.

## Fix

Any error after the create, or after the truncation of an existing file, is `EIO`, or `ErrUnknownOutcome` in the Go API. `OpenFile` reads the view.

Returning the view from the participant would save that read. It would not replace this fix, because earlier servers return none, and the first commit needs that partition anyway.

## Test

`TestRefusedCreateHasNoEffect`, `TestCreateInOtherPartitionOpensOrHasUnknownOutcome`.
