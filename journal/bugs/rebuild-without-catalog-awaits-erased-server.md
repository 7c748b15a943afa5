# After a rebuild without a catalog, replicas wait for an erased server

## Found by

An independent tester of the operator's tools, a model.

## Symptom

A cluster of the first release lost power, the managers' disks and one server's. After the rebuild, no partition had a leader until a
restart with `--skip-peer-witnesses`.

## Cause

Without a catalog the erased store has no name, so its successor does not replace it. Rebooted replicas wait for every current store.

## Open

No fix was tried. The rebuild could mark a store in `--lost-servers` as replaced if another answers at its address. That relaxes the
check against old disks, so it needs fault tests.

## Test

`TestKnownBugRebuildWithoutCatalogAwaitsErasedServer` checks the rebuilt state.

## Outcome

Fixed in 430854c3: `TestRebuildWithoutCatalogRetiresAnErasedStore`.
