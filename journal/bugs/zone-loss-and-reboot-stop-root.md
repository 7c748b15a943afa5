# After the loss of a zone, one reboot stopped a root partition

An independent tester cut the power of the zone with two of a root's five voters, and 10 s later rebooted a server of another zone. The root had three live voters and no leader
until `confirm-disks`. Partitions with three replicas served after 20 s.

Peer fences covered only groups of three. Among five voters, the rebooted replica and two silent ones are a quorum.

From cluster version 4, groups of any size are covered. A catch-up skips the silent voters if each has a record in the term of the others' answers. See [the design](../reboots-beside-faults.md).

Tests: `TestRootSurvivesARebootAfterAZoneLoss`, `TestCatchUpSkipsTwoOfFiveVotersOnlyWithBothRecordsInTheAnsweredTerm`, `TestLeaderOfFiveIsCoveredOnceAQuorumWithoutTheFencedVoterHasItsLog`.
