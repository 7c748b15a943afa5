# Independent review of the code and its dependencies

A reviewer who wrote none of the code read it for what the simulation and the fault runner cannot see. Each fault
below has a test that failed before its fix. Nothing was timed, so the cost of the fixes is not measured.

## Found and fixed

| Fault | Cause | Fix | Test |
|---|---|---|---|
| **Reads went back in time (P3).** A listing showed a name, and a later lookup found it absent. A mutation could be acknowledged before the leader had applied it. | See below. | A read or a stored result is taken only while the replica serves, checked under the lock of the state. | `TestDeposedLeader*` |
| A new file showed another file's bytes when the data directory was newer than a restored dump. | The content file was opened without truncation. | A file with bytes whose inode has no layout is emptied under a lock. | `TestNewFileDoesNotShowContentsLeftUnderItsNumber` |
| `rename("dir/", ...)` could move a file. | The client checked the type in a separate lookup. | The mutation carries the slashes, and the planner checks them. It also saves the lookups. | `TestRenameWithATrailingSlashNeverMovesAFile` |
| One group's change of leader closed the connection of all groups between two servers. | A leader that an append deposed in the round of a read still called `ReadIndex`. The library forwards a follower's request, and the codec refuses that kind. | The role changes right after such a message. | `TestLeaderDeposedInTheRoundOfAReadForwardsNothing` |
| A replica whose checkpoint or snapshot failed to open stayed stopped until a restart, with no metric. | No retry. | It is loaded again after 1 s to 1 minute. `rangefs_failed_replicas` has an alert. | `TestReplicaIsReloaded*` |
| `EMFILE` in a read of an old WAL segment ended the process. | Every read error failed the store. | The cleaner retries; a replica reloads. | `TestLackOfDescriptorsDoesNotFailTheStore` |
| Clients that stop reading, or stop within a request, could hold 32 MiB and 8 MiB per connection, on 65,536 connections. | No bound on the sum. | Past 256 MiB the largest are closed. | `Test*AreBoundedAcrossConnections` |
| Waiting requests were bounded by count only, at 512 KiB each. A read could also carry a transaction, whose empty steps take two bytes each on the wire and a whole struct in memory. | | 32 MiB for requests over 8 KiB. Fields of other methods are refused. | `TestWaitingLargeRequests*`, `TestClientRequestWithFields*` |
| Mutations under new client ids kept growing a server past its memory limit. | `ENOSPC` is a stored result too. | At the limit a partition stores 65,536 results. | `TestSessionsStopGrowingAtTheMemoryLimit` |

The memory state now has metrics and two alerts, checked with `promtool test rules`.

### The deposed leader

A read passes its barrier once, and may then wait 700 ms for an intent. If the leader is deposed meanwhile, the read ran
on a follower's state. That looked safe, since a follower applies only committed entries. But the new leader answers
from its applied state under its lease, and with asynchronous writes two followers can commit and apply an entry before
the leader's own disk has it. So the follower can be ahead of the leader. It takes a waiting request, a change of leader
and a slow disk on the successor within 700 ms, which the simulation had not produced. The test builds that order
directly, and failed 20 of 20 runs.

The alternative was to make lease reads wait until the leader has applied its commit index. That would put reads behind
every write of a busy partition. The check that was chosen is one atomic load. The managers were not affected: their
handlers need the controller, which ends with the term.

### Fixes that would have been wrong

- `O_TRUNC` for the content file. Two mounts can both believe that an inode has no layout, and the second would discard
  the first one's writes. The test has that case.
- Reloading a replica like a restart, with only a delay before it votes. A restart ends the store's support epoch; a
  reload does not, so the leader keeps counting the replica for its lease. The promise is carried over
  (`TestReloadedReplicaKeepsItsPromiseOfSupport`).
- A low cap on sessions at the memory limit. Clients that keep retrying would have locked out the `rm` that makes room.

### A reordered test

`TestStatusAndExitCodeDuringOutages` had its `stat` moved behind a `touch`. The reason was sound: the surviving leader may
serve reads until its lease expires. But the `touch` takes a second, and the lease is 300 ms, so the test was weaker than
the promise. The original order is back, and the `stat` starts no sooner than 300 ms after the kill.

## Read, with no fault found

- **Event loop.** Ownership of sockets across `stop`, `requeue` and `detach`; reuse of descriptors; the edges of the nested
  epoll sets in both modes; urgent sockets; the end of pacing, which needs no event; backpressure. No handler on the
  dispatcher waits for the paced log. `TestCloseDuringConnectionChurnLeaksNothing` was added and passed without a change.
- **Raft v3.7.0**, against `raft.go`, `rawnode.go` and `read_only.go` in the parts that the host relies on: read contexts,
  `MustSync`, stepping down through `MsgCheckQuorum`, `ForgetLeader`, dropped proposals and silently dropped configuration changes.
- **Transactions**, shared ones included: duplicates within a batch, merged steps, inode numbering, `Query` against
  `Forget`, resolves during a freeze. **Path-cache leases** and **cuts**.
- **Requests.** No field of a client's mutation was found that panics in apply. Reads, mutations and routes check the
  certificate's file systems.
- **fsync, `O_DIRECT`, rename, crypto/tls, go-fuse and FUSE** were checked against their known rules, without opening
  their source. That is weaker than the check of Raft.

## Left

- A truncation commits the size and then shrinks the content file. If the mount dies in between, a later extension shows
  the file's own old bytes.
- Before the memory limit is reached, stored results have no bound across clients; after it, the bound is per partition.
- A request with fields of another method is decoded before it is refused, which costs time and short-lived memory.
- Connections that hold less than 16 KiB are not counted, which is up to 1 GiB on 65,536 of them.

Three further findings were fixed later: see [failed-replicas.md](failed-replicas.md) and [mixed-versions.md](mixed-versions.md).
