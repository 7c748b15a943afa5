# Three reboots still wait for an absent peer

Open. They are what [the fixes of reboots](../reboots-beside-faults.md#what-remains) have left, and were found by reading those rules. No data is lost, and `confirm-disks` ends each wait.

| Case | Cause | Test |
|---|---|---|
| A server stops cleanly, fails a start and reboots, and its peer was lost after that stop | A claim is resumed only beside the counter, which a reboot erases. Resuming it without the counter lost writes in the model. | `TestKnownBugRebootAfterAFailedStartStopsAPartition` |
| A server with a full disk loses power together with a peer, and does not return | It was not fenced, since it still confirmed reads. | `TestKnownBugFullDiskIsNotFenced` |
| A manager reboots while another's disk is full | Nobody keeps records of fences for the managers' group. No fix was tried. | `TestKnownBugRebootedManagerWaitsForAFullDisk` |
