# What a quota's refusal rests on

## Problem

Independent testers got `EDQUOT` from three kinds of old knowledge: the flags that a reply had left in a lower partition, an audit from before the call, and a report that a move withheld. One left a file empty.
Each lasted only seconds, and the documents allowed some of them. But a program that makes room and then writes does so within a millisecond.

The rule is now that stored state can only admit. To refuse, it must come from work that began after the call arrived.

## Options

| Option | Result |
|---|---|
| Clear a directory's flags at each local decrease or move | Not built. It fixes the two reports, but not a removal in a sibling or a higher limit. A job with temporary files would also clear them for ever. |
| Verify each mutation by itself, and put the verdict into it | Not built. A thousand refused writers would walk a thousand times, and concurrent verdicts of "admit" would add up beyond an exact limit. |
| Ask the parent's partition, which checks its own flags in turn | Not built. Each level may wait for a running check and then a new one, so the time can double per level. Paths also return to a partition that is waiting. |
| The leader walks up itself, and commits the result with the index at which it began | Built first. Waiting mutations share one check per directory. The result is [no longer committed](#only-the-refusal-is-committed). |
| Remove the delay after a directory's move | Not built. `du --cached` would count the directory twice. No refusal depends on the delay any more. |
| Store a height for each source, so that it can fall | Not built. It changes rows that every frame writes. Ending the audit after two rounds without a change needs no state. |

Audits and checks start when a mutation demands them, not at the next tick of 100 ms. An audit no longer fetches the route first.

## Unavailable partitions

| Option | Result |
|---|---|
| An exact set of partitions in each row | Not built. It grows with the tree, and every frame decodes that row. |
| A longer hash | Not built. It only makes the fault rarer. |
| After a failure, follow the stored reports down along the silent partition's bit | Chosen. It costs nothing while all partitions answer. It gives up after 65,536 directories. |

At first, a limit that was confirmed stayed so while a partition of the tree was lost, and no other was enforced. Both were wrong answers, so [such calls now wait](bugs/quota-stays-reached-in-outage.md).

## Only the refusal is committed

Those fixes caused [three stalls](bugs/quota-calls-stall.md). They had kept the audit of version 3, which lives in the state machine. So the start and the end of each audit and each check were log entries, a waiting
mutation polled by proposing itself, and a placeholder stood for a limit that no entry had brought yet.

But since stored state only admits, an audit's result serves just the calls that wait on this leader. It now stays in the leader's memory, and the refusal travels in the mutation's command, with the directory and the growth
that it was decided for. Serials of the leader replace log indexes. Each directory has its own audit, which ended the demands in the tables, the batches, their repetition one by one, and the review each second.

Syncs for one refusal, with syncs of 3 s in virtual time:

| | In the quota's directory | Three partitions below |
|---|---|---|
| Before | 6 | 10 |
| A waiting mutation reads instead of proposing, and a check has no empty entry | 6 | 8 |
| The same, with results in memory | 2 | 2 |

The first step alone at first made calls time out: a repeated request was proposed before it took over its ticket, which expired during that sync. It now goes through the executor.
A create right after a removal two partitions below still takes 6 syncs, as before, since each report is a commit.

## Steady moves

An audit subtracts every decrease, and a move is one. 32 movers in a tree of 100 files at 125% of its quota kept every audit inconclusive.

| Option | Result |
|---|---|
| Carry the lowest value of a source instead of the sum of its decreases | Not built. It only shifts the limit at which calls starve, and changes a row that every frame writes. |
| Do not count a move as a decrease | Wrong: its increase can arrive first, and the mover's partition does not know whether it has left the tree. |
| Walk the directories, and read each partition's own charges at one instant | Not built. It is exact under moves, but costs the size of the tree for each refusal. An admission still needs the flush. |
| Run the reports on forks of the partitions | Not built. The forks must be a consistent cut of the reports in flight. |
| Pause all moves in the audit's partitions | Not built. It delays other trees. |
| Pause the moves of the tree after an inconclusive audit; the replies to reports carry that downward | Chosen. No answer depends on it. |

The total lacks a moved file while only its decrease has arrived, and a flush passed on only decreases. Faster audits let more calls see that. So the reports of a flush with a decrease are now urgent, and the
increases ascend with it. One create beside those movers, in virtual time:

| | Wait | Admitted beyond the limit |
|---|---|---|
| Before | Until the moves ended | 5 of 30 |
| With the pause | At most 0.37 s in 12 runs | 14 of 30 |
| And no admission while an audit runs | | 12 of 40. Dropped: it doubles the syncs of a create after a removal. |
| That, and each flush passes on every change | | 5 of 40. Dropped: each refusal would commit in every busy partition. |
| The pause, and urgent reports | | 5 of 40 |

What remains is the documented excess, by what has moved and is not yet reported.

## A wait that no design avoids

Let a partition P below a quota lose its majority, and take two histories that differ only in whether P has acknowledged a truncation just before. No message has left P's replicas since, so every other partition is in the same
state in both. A call that fits only after the truncation must be admitted in one history, and refused in the other, where it would exceed the limit by reported usage. A surviving replica of P does not help: it may lack an
acknowledged entry. So any answer is wrong in one of them, and the call waits. `TestCallThatOnlyALostPartitionCanDecideWaitsForIt` runs both.

The premise fails only if P tells the quota's partition before it acknowledges. Then each unlink would wait for every partition above it, and for a lost one: the wait moves to the calls that make room.

## Cost

| Case | Before | Now |
|---|---|---|
| A file system without quotas | | One more test of a step's field. With an inode quota, one more pass over the steps of a mutation. |
| A refusal in a directory with only its own files | One commit | The same |
| A refusal in the quota's partition | One commit | Two commits, and a request to each partition of the tree for each round of an audit |
| A refusal below it | One commit | That, and a request to each partition on the way |
| A directory with a limit of bytes and files in other partitions | | Two requests per second for each of those partitions, and a commit there when the remainder changes |
| A scan | | A map of the inodes of one directory, on the leader |
| Moves in a tree whose calls stay undecided | | They pause for 0.1 to 1 s, for at most half of the time |
