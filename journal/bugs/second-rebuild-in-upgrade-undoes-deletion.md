# A second rebuild during an upgrade undoes a deletion

## Found by

An independent tester of the operator's tools, a model.

## Symptom

A server missed `fs delete` and a rebuild at cluster version 1. It kept 12 stray replicas, and a second rebuild restored their file
system without leaders.

## Cause

A rebuild [records deleted ids](rebuild-forgets-deletion-on-down-server.md) only from version 2.

## Open

No fix was tried. Recording them at version 1 would put a field into the replicated state that a manager of the first release does not
know.

## Test

`TestKnownBugSecondRebuildInUpgradeUndoesDeletion`.

## Outcome

Fixed in 430854c3: `TestSecondRebuildKeepsADeletionFromClusterVersion1`.
