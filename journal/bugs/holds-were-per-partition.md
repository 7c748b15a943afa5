# A hold missed later partitions, and a recovery dropped it

Independent testers found it. `gc` deleted 860 objects in partitions that were newer than the hold. After a recovery from a server that had been down during `dump --hold`, it deleted
the contents of that dump. A dump that failed because a partition was down could not release its hold.

**Cause.** Each partition had its own holds, and a collector read only those.

**Fix.** From cluster version 4 the managers record each hold, and so does their catalog. A pass reads them at its start, and the root's partition before each deletion. A recovery
returns to the root's partition the holds that others have. A hold is added only after every partition has answered.

**Tests.** `TestHoldCoversLaterPartitions`, `TestHoldOfTheRootsPartitionCoversAll`, `TestHoldOutlastsARecoveryOfEveryPartition`, `TestHoldThatTheRootHasLostIsRestored`,
`TestNoHoldIsAddedWhileAPartitionIsUnavailable`.

## After the first fix

A second tester found two gaps beside programs of 65ef5a25. A recovery gave a hold back only to the root's partition, so their collectors deleted in the others
(`TestRestoreGivesAHoldBackToEveryPartition`). Their dumps carried the managers' holds into a load (`TestLoadIgnoresTheHoldsInTheSettingsOfADump`). Their
`gc --release` still leaves the managers' record, which only delays deletions.
