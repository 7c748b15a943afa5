# A second restart stopped a partition whose third replica was down

An independent tester restarted a server with SIGTERM while another was down, and ended the new run before its replicas had loaded. A start that exited on
a wrong `tls-dir` did the same. The third run did not vote, so the partitions that the two servers shared committed nothing until `confirm-disks`. No disk had lost a write.

The second run erased the record of the clean shutdown, and wrote no new one before every group had caught up. So the third run was treated as a reboot. The peer fence did not help, since the
[handover](clean-stop-voids-peer-fence.md) of the first stop had raised the term.

The stop now skips that handover, so the fence holds, and an accepted claim lasts without waiting for the replicas to load.

Open: without a record of a fence, as within 6 s of the peer's loss, the third run still waits. Resuming the claim ended that wait, but [lost writes](copy-resumes-claim.md) and was removed.
See [the options](../reboots-beside-faults.md#a-start-that-fails).

Tests: `TestSecondRestartKeepsAPartitionAvailable`, `TestAcceptedClaimLastsBeforeTheReplicaHasLoaded`, `TestKnownBugFailedStartVoidsACleanShutdown`.
