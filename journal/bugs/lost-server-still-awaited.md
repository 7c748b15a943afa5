# After a rebuild with `--lost-servers`, rebooted replicas still await the lost server

Open, since no fix keeps P7. An independent tester lost the managers' disks and one server in a power loss, and rebuilt the managers as documented. 2 or 3 of 7 partitions had two live replicas and no leader
until `confirm-disks`, which `status` printed. Nothing was lost.

`retireLostServers` records the store as replaced. A replica uses that only for a voter that it does not know, and still awaits a known one.

Waiving a voter whose store is recorded as replaced was tried, and has this counterexample:

1. The managers are lost, and Z is down. X and Y commit a create.
2. Y is lost, and X is restored from a backup of before that create. Its witnesses were Y and the managers.
3. X and Z start, and the managers are rebuilt without Y. With the waiver, X votes from its old disk, and the file is gone without any warning.

X and Z hold the same bytes as if the create had never been sent, which is the tester's case. So no rule can serve in one and wait in the other. Only the operator knows whether a disk was restored,
and `--lost-servers` does not say that. The manual wrongly promised that no replica waits; its procedure now includes `confirm-disks`.

Tests: `TestKnownBugLostServerIsAwaitedAfterARebuild`, and `TestLostServerWaivesNoCatchUpOfAnOldDisk` for the counterexample.
