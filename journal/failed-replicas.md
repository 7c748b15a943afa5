# Stalled reads, and replicas that never load

## WAL reads on the event loop

Groups run on the goroutine that reads every socket, and the Raft library reads its storage synchronously. A read for a follower
that was far behind, on a stalled disk, stopped every group of the server.

| Option | Verdict |
|---|---|
| Move such a group to a worker | Not built. Four stalled groups would block all workers, and the group itself could not step down. |
| Return no entries | Not built. It breaks the contract of `raft.Storage`. |
| Report the entries as compacted and the snapshot as temporarily unavailable, and read in the background | Chosen. The library sends nothing and asks again. It costs a round trip per 2 MiB; catch-up speed was not measured. |

Entries that have not applied cannot be deferred that way. They now stay in memory, and a restart reads them when it loads.

## Replacement

A wrong checksum quarantines the whole store, which was already repaired. A checkpoint that cannot be opened or understood stopped
only its replica, which the managers counted as live. Servers now report the count of failures. A failed replica is not live, and
at the seventh failure, after 63 s, it is replaced; with no other server, on its own. The server does not delete it by itself: the
cause may affect every replica, and only a group that still has a leader may drop one. A manager's replica is not replaced automatically.
