# A rebuild undoes a drain that no server has saved

## Found by

An independent tester, a model.

## Symptom

The managers were lost just after they had acknowledged a drain. After the rebuild, the server was active.

## Cause

The catalog reaches the servers with their next heartbeat. By a reading of the code, `server resume`, `server remove` and `fs set` have
the same window.

## Open

The wait that `fs delete` uses passes this test and the managers' others. It was left out, because it makes a drain depend on syncs of
two servers, and drains are needed when disks are full or stalled. That dependency had already [blocked
deletions](full-disks-block-deletion.md).

## Test

`TestKnownBugRebuildUndoesRecentDrain`.

## Outcome

Fixed in 430854c3: `TestRebuildKeepsAnAcknowledgedChange`.
