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
cause may affect every replica, and only a group that still has a leader may drop one.

## A manager's replica

A manager whose replica was out of service kept sending heartbeats, so `status` showed it as live, no alert for a down manager fired, and
`manager remove` counted it toward the remaining majority. Its heartbeat now carries the count of failures, and it is not live.

| Option at the seventh failure | Verdict |
|---|---|
| Leave it to the operator | Rejected. A damaged disk of a manager is repaired without one, and an unreadable checkpoint is no different to the cluster. |
| Replace the replica inside the store, as a server does | Not built. A manager's record binds one replica id to its store, and the store holds nothing else. |
| Quarantine the store, and join as a new one | Chosen. It is the path of an old or damaged disk. |

The leader decides, after a read barrier, which shows that a majority holds every committed entry without that replica. If the cause
affects every manager there is no leader, and nothing is quarantined. A learner is not replaced: a manager of an older release would otherwise
quarantine one store per minute. I also found that managers never deleted their quarantined stores. They now do so once every manager is a live voter.
