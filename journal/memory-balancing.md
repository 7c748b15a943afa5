# Balancing by bytes

## Problem

Three servers with a limit of 192 MiB held 40 file systems, one of which grew until creates gave `ENOSPC`. Three more servers joined, and 60 s
later creates still failed. Each idle file system had opened empty partitions on the new servers, so the replica counts were even and nothing moved.

## Design

Heartbeats carry the usage and the limit. There are three planners, in this order:

1. **Relief** moves the largest replicas that fit off a server at 80% or more, until it is expected at 76%. Only the repair of a missing replica comes first.
2. **Size** evens out stored bytes per limit. It uses the nominal sizes, because the usage has a base load and garbage in it.
3. **Count** is the former balancer, which leaders and load rely on. It takes no move that leaves the size planner's tolerance, so the two cannot undo each other.

While any server is at 80%, an idle file system gets at most one usable partition. With none, its first `mkdir` would fail although there is room.

One weighted score for counts and bytes was not built: the right weight depends on the limit, and with a wrong one empty replicas hide full servers again.

## What failed

The first relief never raised a target above 76%, and took any replica that fitted. The virtual test passed, and the real cluster stayed at `ENOSPC`:

- Its data was three partitions of 35 to 47 MiB. The nominal size is about 1.6 times the resident one, so the last of them fitted nowhere by the estimate.
- The source then shed 118 empty replicas, which freed 2 MiB and took the targets' room.

Now an exhausted source may raise a target to 87%, where creates still work, and relief skips replicas below a quarter of the source's mean size.
We changed both at once, so the gain of each alone is unknown.

| Real processes, 4 cores | Creates resume after | Resident MiB of the six servers |
|---|---|---|
| Counts only | Not within 60 s | |
| First relief | Not within 60 s | 124, 124, 82, 64, 95, 63 |
| Now, three runs | 4 to 6 s | 76, 97, 92, 94, 94, 94 in the first |

Five of those seconds are the time for which a new server must be up before it takes a move.

## Limits

A partition that fits on no other server cannot be relieved. Repair and new partitions still choose by count among the servers below 80%.
