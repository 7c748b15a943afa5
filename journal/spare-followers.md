# Sending an entry at once to only one follower

## Problem

A commit needs one of two followers, yet both got each entry at once: four packets and two rounds of the library on followers, where two and
one would do. At the studio's load, writes to peers took 14% of the servers' CPU, and Raft in user space 16%.

## Options

| Option | For | Against |
|---|---|---|
| Let the second append wait for the next write to its peer | One line | The follower still runs and acknowledges each entry. With hundreds of peers there is no next write. |
| **Hold and merge the appends of the second follower** | One round and one acknowledgement per batch. No new message, so old followers need nothing. | A late first follower is no longer hidden by the second. |
| Append on followers without the library's Step and Ready | 6 to 11% in a prototype | A second implementation of log matching, on the library's private state. Not built. |

## Decision

While its event loop is paced, a leader picks for each entry the followers that its reads would ask, so both share packets. It skips one that
is behind, reports a slow disk, or takes twice as long to acknowledge as the fastest. The others are spare. Their appends are merged until the
group's next tick, 24 entries, 32 KiB, or any other message to them, so the order of messages is kept and Raft sees only a delay.
A transfer, a change of members and a follower read release them at once.

If the entry has not committed after twice the fastest follower's latency, from 2 to 50 ms, the spare gets it. A paused follower, a stalled
disk and a stuck replica each cost one to five such delays, and then the leader uses the other (`TestSpareFollowerReplacesALateOne`).

The tick releases the batches because active groups tick anyway. A shorter period would need a timer and a run of each group.

## Measurements

[commit-path.md](commit-path.md) has the method. Without spare followers, a request cost 5.8% more CPU at the studio's load, and 2.3% more at saturation.
The median write rose by about 0.3 ms, since it waits for one follower's sync instead of the earlier of two.
[On 40 servers](where-the-time-goes.md), Raft messages per frame fell from 5.4 to between 3.5 and 4.2, but packets and CPU did not change: those messages
had already shared packets with confirmations.

## Cost

The spare lacks up to 100 ms of acknowledged entries. It cannot win an election alone, so a failover is as before. If the leader's and the first
follower's disks are both lost, a recovery from the spare loses those entries, where it used to lose about a millisecond of them.

## Whether to keep them

On 40 servers, in three alternating pairs, they saved 5% of the servers' packets and 1.7% of the machines' CPU time, and changed no latency. That is little for the cost above, so they were to go
if a build without them stayed within 1.05 of 65ef5a25's CPU time per frame at the studio's load. It took 1.033, 1.053 and 1.059 in three alternating pairs, so they stay, narrowly.
Switched within one run, a frame cost 4.3% more without them, and the write p50 and p99 were 0.4 ms lower.
