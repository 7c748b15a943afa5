# The client's path cache

## Problem

The main workload uses full paths of depth 6 to 8, and directories are spread over partitions. In a test where every
component crosses a partition boundary, a stat of a directory at depth 7 takes 8 requests without a cache and 1 with it
(`TestWarmCacheMakesEachCallOneRequest`). A timed cache would serve a renamed directory, so entries are held under revocable
leases. This entry covers the client's end: `internal/lease/cache.go` and `client/pathcache.go`.

## Structure

One flat map from (file system, parent, name) to the child, the parent's permission bits and a pointer to the server's
timer. A hit takes a read lock and writes nothing. (Shortcuts for whole paths came later, and made that lock exclusive:
`client-cpu.md`. `leader-leases-against-readindex.md` measures the cache against none.)

| Choice | Alternative | Why |
|---|---|---|
| Flat map; revoking a parent, a partition or a server scans it | A map per directory | Most cached directories have one or two cached children, and a Go map for each would cost more than the entries. A count of children per parent skips the scan for a leaf, which is the usual rmdir. Not measured. |
| Random eviction | LRU | LRU makes every hit a write. The bound (16,384) is meant to be above the working set. Not measured. |
| Keep entries when a connection is lost | Drop them | The server waits for the timer in any case, so they stay valid, and paths through a failed server keep working during the election. |
| After a failed renewal, treat that server's expired entries as absent for 5 s | Drop them, or try again each time | Trying again costs 250 ms per call while a server is paused. Dropping would turn a slow server's missed renewal into a burst of lookups by every client. |

With a warm cache, a stat and a create at depth 8 each make one allocation in the client, the `rpc.PendingCall` (allocation
profile of 1,000 calls each, on the in-memory network, whose own allocations are excluded). An open file system with 3
partitions took 1,651 bytes of heap and no goroutine (200 clients with 40 each). Time per call was not measured.

## A bug that the model test found

`TestCacheNeverServesAChangedEntry` delays, reorders and drops the messages of a model server. It failed after 5,726 cases:

1. The client applies and acknowledges revocation 2 of epoch B.
2. A delayed revocation of epoch A arrives. Epochs have no order, so the client switches to A.
3. Revocation 1 of epoch B arrives. The client switches back, with sequence 1.
4. A delayed reply with epoch B and sequence 1 matches, and installs the entry that revocation 2 had named.

The wrong guess was that the rule "ignore a reply of another epoch that was sent before the last change" covers every case.
The transport delivers one connection's pushes before it dials the next, so step 2 should not happen today, but the cache
should not depend on that. Now, after a push changes the epoch, every reply to an earlier request is ignored, whatever its
epoch. The test then passed 40,000 cases.

## Planted bugs

Each of these made a test fail: acknowledging without dropping; no drop on a gap; accepting a grant with a lower sequence;
keeping entries across an epoch change; a timer that never expires. The third was at first caught only by the model test,
because the new rule above masked it in its unit test, which now also runs with a known epoch.

## The switch

`Config.DisablePathCache` is off by default, since it multiplies requests by the partitions on a path. It gains that no
directory change ever waits for the client: one that is cut off or suspended delays a rename of a directory that it has
cached by one lease duration (`TestCutOffClientNeverServesTheOldState`).
