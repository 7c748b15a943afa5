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
| The leader walks up itself, and commits the result with the index at which it began | Chosen. A mutation compares that index with its arrival, as it does for an audit. Waiting mutations share one check per directory. |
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

## Cost

| Case | Before | Now |
|---|---|---|
| A file system without quotas | | One more test of a step's field. With an inode quota, one more pass over the steps of a mutation. |
| A refusal in a directory with only its own files | One commit | The same |
| A refusal in the quota's partition | One commit | An audit: two commits, and a request to each partition of the tree for each round. The mutation's attempts commit about three times. |
| A refusal below it | One commit | That, two commits for the check, and a request to each partition on the way |
| A directory with a limit of bytes and files in other partitions | | Two requests per second for each of those partitions, and a commit there when the remainder changes |
| A scan | | A map of the inodes of one directory, on the leader |

So one writer gets its refusals more slowly, and the log entries of many grow by a constant factor.
