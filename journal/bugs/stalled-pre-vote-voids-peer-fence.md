# With five voters, a reboot beside a lost server and a stalled disk stopped the root

Found by an independent tester of 07c4cfb6, with real processes. One voter of an idle root was killed, the disk of a second was frozen, and 15 s later the leader rebooted. Three intact voters elected no leader.

During the reboot the stalled voter granted a pre-vote, but could not sync the vote. The new term voided the record of the fence against the lost voter. The catch-up then needed a term fence, which the stalled voter could not sync either.

A replica whose sync has lasted 5 s now grants no pre-vote. A leader that is lost before then still causes that election, and the partition then needs `confirm-disks`.

Test: `TestLeaderOfFiveVotersRejoinsBesideALostServerAndAFullDisk`.
