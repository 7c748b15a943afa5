# Comparing replicas in the simulation

## Problem

The final `fsck` of a seed compares the replicas of each partition once. It misses the managers, replicas that were moved or deleted,
and a difference that a later snapshot overwrites. A lost committed entry showed only if a client happened to read it. Every seed had
three managers, and a disk fault isolated one peer at a time, which never leaves a bare majority of five voters.

## Options

| Option | Result |
|---|---|
| Also compare the managers at the end | Needs a request for their state, and still misses the other cases. Not built. |
| Observe each applied entry through a hook, and compare by group and index | Chosen. Entries are compared at each index and states at every fourth, replays included. |

A third of the seeds now has five managers. With five managers or servers, a disk fault isolates up to two peers before it and two
after it. One in six replaces the disks of two of five managers.

## Planted bugs

| Bug | Seeds that failed | Without the comparison |
|---|---|---|
| A manager that restores a checkpoint drops the ids of completed requests | 8 of 16 | None |
| A group of five acknowledges entries before their sync (`-faults total_power_loss`) | 4 of 24, with "different entries" | The history check also reported violations |
| A replica in a group of five votes before it has caught up (`-faults roll_back`) | 0 of 48 | None |

The third is missed, probably because the witnesses quarantine such a disk first. Only the directed tests of `multiraft` cover that rule.
