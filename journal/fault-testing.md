# Fault testing: the simulation and the history checker

## The problem

Each package had tests from its author, with the interleavings that the author had thought of. Nothing yet checked what
clients see when all the layers run together and fail together. The checker and the simulation were written without reusing
the servers' rules, and were then tested in turn by planting bugs. All times here were taken on a loaded 32-core machine and
are indicative only.

## The checker

**Partitioning.** Checking each (directory, name) by itself would miss the atomicity of a rename, link counts and cycles. One
model of the whole file system makes the search grow with every worker. So a group of three workers stays in one top-level
directory, and leaves it after 200 operations or two unknown outcomes. Its directories still spread over all partitions.

**Paths.** A path is resolved one component at a time, so an atomic model would reject correct histories.

| Option | Result |
|---|---|
| One porcupine operation per component, with each call's position in the state | 2 of 500 seeds exceeded the timeout of 60 s. Both had four to six unknown outcomes, most of them renames on deep paths. |
| Shorter paths in the workload | Not tried: it would weaken the workload to suit the checker. |
| The state holds the set of all positions that each walk could have reached (chosen) | The same two histories take 0.14 s and 0.71 s. A walk adds no branching, and that of an unknown outcome ends when its call returns. |

**The model itself** runs 20,000 random system calls against tmpfs in a test, and has hand-written histories that it must
reject. An inode created with an unknown outcome has no number until a read reports one.

## The simulation

- **Not deterministic.** Virtual time and seeded choices do not fix Go's scheduler or map order. Making the real code
  deterministic would need a single-threaded rewrite, which was not tried. A failed seed saves its log and history instead.
  The seed of the snapshot bug below failed again in 10 of 120 runs, which was enough to add logging and find it.
- **Pauses.** A clock that blocks would stop virtual time, because callers read it under a mutex. A paused process instead
  reads a constant clock and does no I/O, and then sees time jump. Its timers still fire.
- **Duplicates.** The protocol promises that a refused mutation never applies, which a duplicate on the same connection would
  break and TCP rules out. The first version hid both replies; the client then retried too late to race with the duplicate.
  Now the connection ends, the client retries on another, and the server reads the first attempt late.
- **Bursts.** At the rate that a CPU-second allows, evenly spaced calls would hardly overlap. Workers start together every
  150 or 250 ms, and faults start inside a burst.
- **Cost.** 800 seeds took 716 CPU-seconds with one thread per process; 500 seeds took 1,091 with three.

## Real bugs

| Bug | Effect | Found by | Fix |
|---|---|---|---|
| The transaction driver did not check that it owns the parent. On a stale route, a former tail coordinated a mkdir in another range. | An acknowledged mkdir left a dentry to inode 2^60-1 and an orphan. One seed also reported an inode number in two subtrees. No fault is needed. | The first 400 seeds, of which 37 failed from this bug or the next | Redirect before planning. |
| A partition that was activated while one server was away got that replica only by repair, which needs a leader. | One lost disk before the repair left it without a majority for good. | 2 of the first 24 seeds | The server creates its first replica when it returns. The design forbade that, but a store that has neither the replica nor a tombstone has never voted. |
| The leader waited for the reply to a snapshot on a half-open connection. | After a power loss, a replica received nothing for up to two minutes while the status showed full replication. | 1 of 5,160 seeds | End the transfer when the peer is down or restarts. |
| The manager remembered a deletion as confirmed although that commit had failed. | The deletion stayed pending until the next failover. | 1 of 5,160 seeds | The memory expires after a second. |
| `fsck` rejected a partition that was in the route but had not committed its range. | A false problem on a growing file system. | 2 of 800 seeds | Accept it while it is empty. |
| A rename from a removed directory gave ENOENT where the destination's walk gave ENOTDIR. | An errno other than Linux's. | 1 of 500 seeds | Report the destination's error. |
| Of two concurrent unlinks that retained one inode, the one that failed ended the retention. | An open file vanished after its session expired. | Reading the client while modelling it | Count the calls. |

Each has a regression test. The first attempts at two of those tests passed without the fix: the first bug needs three
different partitions, and the follower of the third caught up from the log instead of a snapshot.

One failure was a fault of the checker. A truncate by name gave up, and then applied to a file that was created later under
that name. That is a valid late application, since the server looks the name up; the model had ended the walk too early.

Two failures were faults of the simulation. It drained a new server that had not registered yet. It also required one run of
`fsck` to compare every replica, and one such run lacked a replica's snapshot, probably because the balancer was moving it.
It now repeats `fsck` for up to a minute until one run compares all; that is the check that found the snapshot bug.

## Planted bugs

Each was planted alone, in a copy of the code, and ran seeds 1 to 100. The last column names a package whose tests failed.
Only the packages near each bug were run; from the read barrier on, those are `partition`, `lease`, `server` and `client`.

| Planted bug | Failed seeds | First seed | Package tests |
|---|---|---|---|
| The WAL skips its sync | 56 | 2 | `wal` |
| A checkpoint skips its sync | 55 | 2 | `store` |
| The checkpoint directory skips its sync | 44 | 2 | `store` |
| The cap is taken from a heartbeat | 88 | 1 | `manager` |
| No old-disk check at start (the check of a heartbeat's commit index remains) | 3 | 42 | `store`, `node` |
| A leader lease never expires | 8 | 20 | `multiraft` |
| A read has no barrier | 8 | 10 | none |
| No deduplication | 64 | 1 | `partition` |
| A finished sequence is executed | 0, then 4 | 5 | `partition` |
| No watermark after a session expires | 1 | 78 | `partition` |
| An unknown outcome is reported as a refusal | 2 | 6 | none |
| A directory move locks no ancestors | 99 | 1 | none |
| A read ignores intents | 73 | 1 | `partition` |
| A pending transaction is reported as aborted | 32 | 1 | none |
| A resolve ignores the intent's index | 0, then 11 | 5 | `partition` |
| A decision is valid in any term | 0 | - | `partition` |
| No lease revocation | 99 | 1 | `lease` |
| No wait for a revocation's reply | 18 | 1 | `lease` |
| No lease wait after a failover | 25 | 2 | `client` |
| No lease wait after a transfer | 0, then 4 | 15 | none |

Three survived the first set of faults ("0, then"). Two needed a late duplicate, and led to `duplicate_requests` and to
delivering delayed frames after their connection has ended. One needed a transfer while a lease holder is cut off, and led to
`drain_without_holder`. Those three, the WAL's sync and the cap were measured with the final set of faults, and the others
with the first.

The term of a decision matters only if one replica loses and regains leadership within one transaction, which 100 seeds did
not produce; its directed test covers it. Five bugs were caught only by the simulation. Three of those fail fewer than one seed
in ten, so the 20 seeds of `go test` can miss them. Each now has a directed test, which failed with the bug planted again:
`TestLeaderWithoutLeaseServesNoRead`, `TestDeposedLeaderDoesNotRefuseWhatItsSuccessorApplies` and
`TestRenameAfterATransferWaitsForACutOffHolder`. The other rarely caught bugs already had package tests.

## Independent review of the tests that changed after a failure

| Change | Verdict |
|---|---|
| Path walks as sets of cursors (d75a5bf) | As strict as promised. Cursors start at the call, advance in order only through trees that existed during it, and the action stays atomic. The workload, the timeout and the histories that must be rejected did not change, and a timeout is still a violation. |
| An abandoned attribute change looks up its name late (ac2cf73, the truncate of seed 6415) | Correct: `planSetAttributes` resolves the name on the server. It covers only an unknown outcome, and only the last component. Nothing tested that second limit; `TestUnknownChmodDoesNotResolveItsParentLate` now does. |
| The final `fsck` repeats (df1e07b) | As strict as promised. A problem or an error in any run fails at once. Only "not compared" is retried, for a bounded time, and one run must still compare every replica. |
| A drain skips a server that has not registered (df1e07b) | Too weak: it accepted `ENOENT` for any server, and from a resume after a successful drain, so a manager that forgot a server would pass. Both are errors again, except for the drain of a server that was added during the run. |

## The long run

`test/simulation/run.sh 1 10000 12 DIRECTORY`, after the fixes above, took 13 min 45 s and 8,528 CPU-seconds. 9,999 seeds
passed. The other was the checker's fault described above; its saved history passes the corrected checker.

| Over the 9,999 seeds | Count |
|---|---|
| Acknowledged operations | 34,132,832 |
| Successful mutations | 8,830,824 |
| Unavailable, and unknown outcomes | 99,192 and 195,770 |
| Caps, and route versions | 209,569 and 453,807 |
| Faults, and dropped, duplicated or delayed frames | 114,404 and 1,991,196 |

Before the last three fixes, 60 seeds passed with the race detector and 500 with three threads per process.
