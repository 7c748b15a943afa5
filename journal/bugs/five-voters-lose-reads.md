# Five voters with a live majority stopped their reads beside one stalled disk

Found by an independent tester of 8e42c47d, with real processes. Two followers of the root partition were killed, and the disk of a third was frozen. The root lost its leader, and every `stat` failed.

The leader took the two dead voters for ones that a follower might reach, and [stepped down](leader-without-disk-blocks-majority.md). No successor could be elected, since the stalled voter could not sync a vote.

The leader now asks its followers, from cluster version 4, and steps down only if one reaches a majority whose disks work.

Test: `TestLeaderOfFiveVotersServesReadsWhileNoFollowerCanReplaceIt`.
