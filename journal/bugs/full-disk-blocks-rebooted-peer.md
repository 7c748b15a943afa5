# Beside a full or stalled disk, a rebooted server does not rejoin

Open. An independent tester filled one server's disk, and 10 s later cut the power of another. Their shared partitions committed nothing for as long as the disk was full.
With the first server killed instead, they served after 20 s.

The server with the full disk keeps its Raft connections, so `ListDownPeers` omits it and nobody fences it. The rebooted replica needs its log end, which it states only after a sync
(`mayAnswerQueries`).

Fix to try: fence a peer whose disk has been stalled for `fenceDelay`, and lift that fence only when it syncs again; or let a stalled store close its Raft connections.
Either changes the protection against old disks, and must first be checked in a model of the reboot rules. That was not done.

Test: `TestKnownBugFullDiskBlocksARebootedPeer`.
