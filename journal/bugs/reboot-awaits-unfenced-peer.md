# Three reboots still wait for an absent peer

Open. They are what [the fixes of reboots](../reboots-beside-faults.md#what-remains) have left, and were found by reading those rules. No data is lost, and `confirm-disks` ends each wait.

| Case | Cause | Test |
|---|---|---|
| A server stops cleanly, fails a start and reboots, and its peer was lost after that stop | The failed start erases the record of the stop. Resuming its claim [lost writes](copy-resumes-claim.md). | `TestKnownBugRebootAfterAFailedStartStopsAPartition` |
| A server with a full disk loses power together with a peer, and does not return | It was not fenced, since it still confirmed reads. | `TestKnownBugFullDiskIsNotFenced` |
| A manager reboots while another's disk is full | Nobody keeps records of fences for the managers' group. No fix was tried. | `TestKnownBugRebootedManagerWaitsForAFullDisk` |
