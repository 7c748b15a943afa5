# A rebuild with lost servers can expose a partial load

## Found by

An independent tester of the operator's tools, a model.

## Symptom

Two of three machines were lost during a load. After the rebuild with `--lost-servers`, its file system was listed.

## Cause

[An abort](rebuild-exposes-load-with-missing-ranges.md) needs a majority that lacks a range. One replica that lacks it, and a
catalog that shows the load, may both only lag behind a finished load.

## Open

Aborting every load that the catalog shows passes this test, but deletes an acknowledged load:
`TestRebuildWithALostServerKeepsEveryRangeOfAFinishedLoad` fails. That is worse. Waiting for the catalog before the acknowledgement
would not cover a survivor that was down then.

## Test

`TestKnownBugRebuildWithLostServersExposesPartialLoad`.

## Outcome

Fixed in 430854c3: `TestRebuildWithLostServersHidesAPartialLoad`.
