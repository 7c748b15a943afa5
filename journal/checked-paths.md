# Checked paths

## Problem

The path cache relied on leases, and a client whose clocks had stopped used a stale path. With the cache off, a frame took 23 to 36
requests instead of 12.5, and every absolute path started at the leader of the root partition, at any cluster size.

## Options

| Option | Result |
|---|---|
| Leases, as in the first release | One request per call, but no clock-free form exists: a client cannot know that it has missed a revocation. |
| No cache | Right, but with 48 servers the busiest had 20 times the mean load. |
| Hints that the serving leader checks against revocable copies | Chosen. One request per call. The cost is that a holder without a majority blocks changes of its paths. |

That cost cannot be avoided with one request and no clock: the grantor cannot tell a lost holder from one that serves behind a network partition.

Commit cd28af8 is the last with client leases, name filters, withheld keys and shared polling. Without name filters, a search of 8
directories takes 9 requests instead of about 2.

## Decisions

docs/architecture.md has the protocol. These were decided while building it.

- **A denied search permission is a refusal,** not an errno. The client's lookup then gives `EACCES`, in the order of its walk, so the order
  of errors has one implementation. It costs a denied caller one more request.
- **Hints are used only inside `runWithHints`,** which repeats a call that ends with unchecked edges. New code that resolves a path outside it
  is slow, and not wrong. `send` attaches the edges, so no request can forget them.
- **The last component is hinted only for a read.** A mutation is checked before its commit, so a chmod of a hinted directory could follow its rename.
- **A batch sends its edges with each request.** The cached parent of a batch keeps them, since its elements do not wait for each other's checks.
- **Hints come only from responses of cluster version 3.** So a client needs no version, and never sends an earlier server a field that it refuses.
- **A pause waits for the registrations in flight.** Otherwise the waiters that one attempt's end releases would apply just after the next attempt
  has read the records, again and again.
- **A silent partition costs only the hints that lead into it.** Dropping all hints of the request would also drop those of the top directories,
  and end every path of that client while the root partition is down.
- **The flush after a recovery starts at once,** and not at the first change, since a holder may have a copy of an edge that the recovery has lost.
  Until a holder has answered, it can still accept a path through such an edge, so [the recovered partition waits](bugs/recovery-leaves-copies.md).
- **The cluster version rises 6 s after the first heartbeat of an upgraded server,** not after the last of an older one. That process may have
  granted leases long after it last reached the managers, and a new leader of the managers has not seen its heartbeats.
- **The history checker allows a late walk for an unknown outcome,** but only through inodes whose creation began before the call returned.

## What failed

- Paths in use did not survive the loss of the root partition in 8 of 20 runs. The dead servers made the balancer move the holder's leadership,
  and the new leader could not register. The balancer now leaves a file system alone while its root is unavailable. A failover of the holder during
  that time still ends its paths. Passing copies to a successor would need the old leader to stop acknowledging revocations first; that was not built.
- A change that a lost holder blocked ended with `ErrUnknownOutcome`: a probe of a follower was unanswered when the leader's refusal arrived.
  A client that gives up on a live leader now cancels its sequence, and so reports `ErrUnavailable`.
- The deletion of the leases also deleted the code that strips lease requests from a forwarded read. A leader of the earlier release still needs it.
- **A pause that ended after 1 s.** With syncs of 600 ms, a holder registered again between the prepare and the decision of a rename, which then
  failed for its whole timeout of 30 s. A pause now lasts as long as its change, and after 1 s refuses registrations, so that clients walk.
- **Waiting for the registrations in flight within the request's timeout.** With syncs of 1.5 s none finishes in time, so some were always in flight,
  and the wait used up each attempt of a chmod. Keeping the pause for the client's retry was not enough, since that starts with a refused commit.
  The executor now repeats the attempt at once, with a longer timeout.
- **A hint in a directory of `WithGeneration`.** It replaced the only request that checks the generation, so such a directory gets a lookup.

## Measurements

`TestPathCosts` in `test/scale/virtual`, in round trips, on 16 servers with a tree of 148 entries and depth 6. One run each.

| | With hints | Without |
|---|---|---|
| First stat of a new client, with four dials | 16 | 16 |
| Second stat, which registers; third | 5; 2 | 8; 8 |
| `find` by path | 449 | 594 |
| The same with a stat of each entry | 625 | 1,386 |
| `chmod -R` by path | 861 | 1,814 |
| Longest stat of 300 clients that start together, on 24 servers | 16 | 16 |
| chmod of the top directory under their load; longest stat beside it | 7; 9.5 | 4; 10 |

A listing fills no hints, so a scan registers only where it uses a directory twice. Registering at the second miss was not needed.

`TestFrames -server-count 48 -client-count 360 -duration 12s`: 12.46 requests per frame, of which 0.012 between partitions for edges and
fetches. The busiest server had 1.43 times the mean, and the root's leader 1.01. A create takes 2.2 round trips at the median and 8.2 at p99, where
a client's first call in a directory dials, looks up and waits for the registration. A rmdir takes 10.4.

With `-server-count 400 -client-count 3000 -frames-per-client 8 -duration 5s -open-partitions 400`: 12.70 requests per frame. The busiest server had 2.08 times
the mean, which misses the target of 1.5, and the root's leader 1.50. The three busiest served almost only file lookups and mutations, so the excess is the
placement of 7.5 directories per server, in a run too short for the balancer. That run took 9 minutes, and no longer one was made.

`bench --local --server-count 3 --clients 400 --rate 0 --duration 8s` on 2 server cores of a busy machine, alternating with 1bb32ed at its defaults:
1,225, 993 and 1,407 µs of server CPU per frame, against 2,673, 2,292 and 2,122. That includes the new read confirmation and the executor.

## Planted omissions

Each was planted by itself. The last column counts the failed seeds of the 28 in `TestSimulation`; a dash means that it was not run.

| Omission | Failing test | Seeds |
|---|---|---|
| Barrier before a read with edges | `TestDeposedHolderNeitherReadsNorAcknowledges` | 1 |
| Barrier before the acknowledgement of a revocation | The same | 0 |
| Barrier before the use of a grant | `TestGrantIsUsableOnlyAfterALaterBarrier` | 0 |
| A revocation drops a pending copy | `TestRevocationCancelsAPendingCopy` | 5 |
| A grant fills only its own pending copy | `TestGrantFillsOnlyThePendingCopyThatRequestedIt` | 0 |
| Copies end with the term | `TestLeaderDropsItsCopiesWithItsTerm` | 0, and 2 with `ancestorWorkload` |
| All edges at one instant | `TestEdgesAreCheckedAtOneInstant` | 0 |
| Search permission | `TestEveryChangeOfAnAncestorRevokesItsCopies` | 28 |
| A local edge waits for its intent | `TestLocalEdgeWaitsForItsIntent` | - |
| A refusal is stored | `TestEveryAttemptOfAMutationGetsOneResult` | 2 |
| A command applies only in its checked term | `TestMutationAppliesOnlyInItsCheckedTerm` | 0 |
| No grant under an intent | `TestRegistrationGrantsOnlyCurrentEdges` | 3 |
| Apply checks the records | `TestEveryChangeOfAnAncestorRevokesItsCopies` | 28 |
| The removal of a directory's name revokes | `TestRmdirAndUnlinkOfALinkRevokeTheirCopies` | - |
| A release matches the record's index | `TestReleaseKeepsARecordThatWasRegisteredAgain` | 0 |
| Flush after a recovery | `TestRecoveryThatLosesARecordRevokesEveryCopy` | - |
| Pause of registrations | `TestChmodFinishesUnderContinuousReads` | - |
| Probe of the holders | `TestLostHolderBlocksOnlyChangesOfItsPaths` | - |
| Release of unused records | `TestUnusedRecordsAreReleased` | - |
| No result from unchecked edges | `TestNoErrorComesFromUncheckedHints` | - |
| Edges with each request of a batch | `TestEveryCallFollowsAReplacedAncestor` | - |
| A walk without the hints into a silent partition | `TestStaleHintDoesNotTieAPathToALostPartition` | - |

The subtrees of the history end within seconds, so they missed a copy that outlived its term. `ancestorWorkload` returns to former names much later.
The omissions with no failed seed need two or three events within a few round trips; only their own tests find them.

The 13 omissions with a count of seeds were planted again at cluster version 4, and each test ran 10 times. Twelve failed 10 runs. `TestRevocationCancelsAPendingCopy`
failed none. It took any new entry of the grantor for the registration, so its rename probably came first. It now requires that the rename waits for the holder, and fails 10 runs.
A fourteenth omission passed all of `internal/server`: a server that leaves the checked term out of its command. `TestLoggedMutationHasTheTermOfItsPathCheck` catches it.
The simulation was not run again.

## Against the second release, on a quiet machine

Server µs per frame in three alternating runs on 32 cores, with the two commands of docs/performance.md:

| | 1bb32ed | Checked paths and read confirmation | Ratio of the medians |
|---|---|---|---|
| Saturated, with the former `default.pgo`; busy host | 1,658, 1,830, 1,638 | 726, 721, 715 | 0.435 |
| The studio's load, the same | 2,501, 2,723, 3,098 | 2,111, 2,121, 1,995 | 0.78 |
| Saturated, with a new `default.pgo`; quiet host | 1,533, 1,443, 1,419 | 612, 613, 587 | 0.424 |
| The studio's load, the same | 3,156, 3,114, 3,137 | 1,817, 1,756, 1,718 | 0.56 |

The targets were 0.42 and 0.65. The hosts differed, so these runs do not show what the profile gains by itself. On the busy host the second release
fell behind at the studio's load and batched more, which made it look cheaper.

## A cache of verified paths

In a profile of saturated frames, decoding and checking edges took 5.2% of the servers' CPU: a lookup per edge in the tables or the copies, each with
several cache misses. A server now keeps the result for the encoded edges, with a version that changes whenever the partition drops a copy, changes
an edge or the permissions of a directory, or locks an edge. The same share is then 2%, and a mutation takes no lock for its check.

| Option | Verdict |
|---|---|
| A map per partition | It needs a lock, and an expiry so that idle partitions hold no memory. |
| One set-associative table per server, of fixed size | Chosen. |
| Invalidating only the paths through a changed edge | Not built. A miss costs what every request cost before, and one allocation. |

Saturated frames on an idle machine, three alternating runs of 8 s: 583, 523 and 587 µs without the cache, and 519, 498 and 481 with it. That overstates
the gain, since a miss now reads the permissions of every parent, also for root.

Omitting any of the five changes of the version, or the caller's permission, fails `TestCachedPathEndsWithItsLocalEdges`,
`TestEveryChangeOfAnAncestorRevokesItsCopies` or `TestLeaderDropsItsCopiesWithItsTerm`.

## The remaining checks

| Requirement | State |
|---|---|
| The busiest of 48 servers has at most 1.5 times the mean | 1.17 in the run of `TestFrames` above, repeated, with 13.07 requests per frame, of which follower reads added 0.59. With 20 frames per client instead of 50 it was **2.25**. Directories then last as long as the run, so it probably shows the [first placement](root-hot-spot.md). One run each. |
| The same for 400 in virtual time | Not repeated. The only run gave 2.08. |
| Stopped clocks | The simulation suspends hosts at random instants, and half of those lose the time. No test enumerates every step. |
| The simulation fails for each planted omission | No: for 6 of the 13 that were run, and one more with `ancestorWorkload`. Each has a test of its own. |
| 1.5 s after a failover | `TestDirectoryChangeFollowsAFailoverPromptly` had only a rename, and now also has an rmdir and a chmod. |
| A cold client, scans, and a chmod of the top under load | `BenchmarkPaths` and `BenchmarkTopDirectoryChmod`, on real processes; docs/performance.md has the figures. |

I expected `chmod -R` with each directory after its entries, and `rm -r`, to be slower with hints, since each directory is registered and then revoked. With 8 files per directory, hints made both faster, by 1.8 and 1.4 times.
Trees with fewer files per directory were not timed. Nothing needed a fix.
