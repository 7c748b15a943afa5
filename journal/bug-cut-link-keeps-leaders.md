# A cut link between two machines does not move leaders

## Found by

A review of the project's records, by a model.

## Symptom

What needs that link keeps failing, although every group has a majority.

## Cause

Nothing moves a leader that still reaches a majority.

## Open

No fix was tried.

## Cost

None.

## Test

`TestKnownBugCutLinkKeepsLeader`.
