# A second restart stops a partition whose third replica is down

Open. An independent tester restarted a server with SIGTERM while another was down, and ended the new run before its replicas had loaded. A start that exits on
a wrong `tls-dir` does the same. The third run did not vote, so the partitions that the two servers share committed nothing until `confirm-disks`. No disk had lost a write.

The second run erases the record of the clean shutdown in `MarkVerified`, and zeroes the run bits of the counter. `RecordCleanShutdown` writes no new record before every group has
caught up, so the third run is treated as a reboot. The peer fence does not help, since the handover of the first stop has raised the term.

Fix to try: mark the whole store as caught up when the managers accept the claim, and keep the record claimable at a stop before that. It changes the protection against
old disks, so it must first be checked in a model of the reboot rules that has terms. That was not done.

Test: `TestKnownBugSecondRestartStopsAPartition`.
