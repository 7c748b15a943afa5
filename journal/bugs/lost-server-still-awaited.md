# After a rebuild with `--lost-servers`, rebooted replicas still await the lost server

Open. An independent tester lost the managers' disks and one server in a power loss, and rebuilt the managers as documented. 2 or 3 of 7 partitions had two live replicas and no leader
until `confirm-disks`, which `status` printed. Nothing was lost.

`retireLostServers` records the store as replaced. A replica uses that only for a voter that it does not know, and still awaits a known one.

Fix to try: waive a known voter whose store is recorded as replaced. That is unsafe as it stands: an entry that only the lost server and a rolled-back disk had would vanish without anyone having
confirmed the disk. So `--lost-servers` would have to state that the surviving disks are current, or the procedure must include `confirm-disks`.

Test: `TestKnownBugLostServerIsAwaitedAfterARebuild`.
