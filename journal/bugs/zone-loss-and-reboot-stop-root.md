# After the loss of a zone, one reboot stops a root partition

Open. An independent tester cut the power of the zone with two of a root's five voters, and 10 s later rebooted a server of another zone. The root had three live voters and no leader
until `confirm-disks`. Partitions with three replicas served after 20 s.

Peer fences cover only groups of three (`fencedGroupSize`). Among five voters, the rebooted replica and two silent ones are a quorum, so `hasSilentQuorum` stays true.

Fix to try: record coverage for five voters too, and skip a fenced voter if every other live voter answers in the recorded term and configuration. The model of the reboot
rules has neither five voters nor terms, and must be extended first. That was not done.

Test: `TestKnownBugRebootAfterAZoneLossStopsTheRoot`.
