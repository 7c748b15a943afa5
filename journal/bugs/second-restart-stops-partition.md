# A second restart stopped a partition whose third replica was down

An independent tester restarted a server with SIGTERM while another was down, and ended the new run before its replicas had loaded. A start that exited on
a wrong `tls-dir` did the same. The third run did not vote, so the partitions that the two servers shared committed nothing until `confirm-disks`. No disk had lost a write.

The second run erased the record of the clean shutdown, and wrote no new one before every group had caught up. So the third run was treated as a reboot. The peer fence did not help, since the
[handover](clean-stop-voids-peer-fence.md) of the first stop had raised the term.

Later runs in the same boot now resume the claim of the record, and an accepted claim lasts without waiting for the replicas to load. See [the design](../reboots-beside-faults.md).

Tests: `TestSecondRestartKeepsAPartitionAvailable`, `TestCleanShutdownSurvivesFailedStarts`, `TestAcceptedClaimLastsBeforeTheReplicaHasLoaded`, `TestBackupOfAFailedStartDoesNotServe`, `TestClaimIsResumedOnlyInItsBoot`.
