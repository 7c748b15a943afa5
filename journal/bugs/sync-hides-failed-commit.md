# sync and rename succeeded after a write was lost

## Found by

An independent tester, a model.

## Symptom

On full storage, `sync MOUNTPOINT`, `sync FILE` and `rename` succeeded. The rename replaced a good file by an empty one.

## Cause

Only the handles that were open for writing learned of a failed commit.

## Fix

The inode keeps the loss, beyond its last `close`, until an `fsync`, a `rename` or a `link` has reported it, or the file is emptied. `sync MOUNTPOINT` reports it once
too. A `close` does not count as a report, since shells ignore its error.

## Test

`TestCallThatConfirmsALostWriteFails`, `TestLossStaysUntilASyncReportsIt`.
