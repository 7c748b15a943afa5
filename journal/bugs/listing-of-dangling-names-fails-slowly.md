# A listing of dangling names fails slowly

## Found by

An independent tester, a model.

## Symptom

After a recovery, a listing with attributes took 54 s. In the test, 20 dangling names take about 4,000 requests before the `ESTALE`.

## Cause

Each name is looked up again in turn, 100 times, even after one has failed the listing. By a reading of the code, a number beyond every
range instead waits up to 3 s per name for the managers.

## Open

Skipping those lookups in `addRemoteAttributes` once `firstError` is set passes this test and the client's others. It came too late for
an independent test, and is not applied.

## Test

`TestKnownBugListingOfDanglingNamesFailsSlowly`.

## Outcome

Fixed in 229d1579: `TestListingOfDanglingNamesStopsAtTheFirst`.
