# Beside a full or stalled disk, a rebooted server did not rejoin

An independent tester filled one server's disk, and 10 s later cut the power of another. Their shared partitions committed nothing for as long as the disk was full.
With the first server killed instead, they served after 20 s.

The server with the full disk keeps its Raft connections, so nobody fences it. The rebooted replica needs its log end, which it stated only after a sync.

From cluster version 4, a store whose disk has been down for 5 s answers without that sync, if the rebooted one could also skip a fenced peer. See [the design](../reboots-beside-faults.md).

Tests: `TestRebootedServerRejoinsBesideAFullDisk`, `TestStalledFollowerStatesItsDurableLog`, `TestStalledLeaderStatesItsUnsyncedLog`, `TestRolledBackDiskComparesTheLogOfAStalledFollower`.
