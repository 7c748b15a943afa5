# The fault runner, the fault tests, and what they found

These were written from the promises, by an author who had written none of the code under test.

## Design

**Rounds.** A history must be checked as a whole: a read in the last minute can contradict a write in the first. An hour
at about 1,000 operations a second does not fit that way, and the check for repeated inode numbers needs every number.

| Option | Verdict |
|---|---|
| One history, written to disk and checked afterwards | Not built. A violation shows an hour late, and the cluster's state grows throughout. |
| Rounds in one file system, with a set of all numbers | Not built. The set, the partitions and the time of `fsck` grow. |
| A new file system for each round, checked during the next round and then deleted | Chosen. Each history is complete by itself, and creation and deletion of file systems run under faults too. |

The cost is that no history is older than two rounds. The frame output keeps its file systems for the whole run, and that
is what found the first bug below, which needs a partition older than a minute.

**One test body for both kinds of cluster.** In virtual time a limit such as 0.5 s can be asserted on any machine, but CPU
costs nothing, so "no election when busy" means little there. `test/faults` therefore runs the same bodies on real
processes with `-processes`, where it only logs durations.

**Loss of a disk waits for full replication**, before and after. Right after a manager is wiped, the status can still list
its old store as a live voter. So the runner also compares each listed store with the one in that process's handshake.
Otherwise a second wipe could destroy a majority and report a violation that is none.

## Bugs found

### An unknown outcome after a short fault

On nine machines, with partitions and pauses of at most 10 s and a client timeout of 3 minutes, the frame output had 41
errors: "outcome unknown: the session has expired". An earlier run of 200 s with power losses had none, and no test had.

A mutation carries an index that its client has seen in that partition. Once any session has expired there, an older index
is refused, and the client normally just takes a new sequence. But if the first attempt went to a leader that fell silent,
the refusal of the retry cannot tell whether that attempt applied. Every partition older than 90 s is in this state, so in
production each failover would have failed some frames.

| Option | For | Against |
|---|---|---|
| Treat a refusal within 30 s of the first attempt as proof that none applied | No request is added in a young partition. | At-most-once then depends on the client's clock: a suspended virtual machine could apply a mutation twice. After an outage of 30 s the error returns. |
| Mark the first attempt as a mere request for the index | No new kind of read. | Each element of a batch would be refused and then retried one at a time. Not built. |
| Read the index first, if the last one is older than 20 s | No clock affects safety, and sessions age only while the partition serves, so an outage of any length is covered. A batch reads once. | One more read when a client first writes to a partition that has not expired a session yet. In older partitions it replaces the refused attempt. |

The first was on main for a few minutes ([sessions-in-a-large-cluster.md](sessions-in-a-large-cluster.md)). The third
replaced it. Its effect on throughput and latency was not measured. The read is a kind of its own, because a read of the
parent's attributes would wait for any intent in that directory. With it, the same schedule of faults had no error.
Tests: `TestFirstMutationAfterAnExpirySurvivesALeaderFailure`, `TestMutationInFlightHasAResultAfterALongOutage`.

### A directory change missed its limit after a kill

The limit is 0.5 s plus one lease of 5 s. In virtual time, 6 of 12 runs of `TestFailoverStall/killed` exceeded it, the
worst with 5.64 s. There were two causes. The server added 5% to the lease for clock rates, although leader leases
tolerate only 3.3%, so with an election of up to 0.31 s the sum could be 5.56 s. And the client backed off for up to 0.5 s
after an attempt that the server had already held for 0.7 s, so the wait could end while no attempt was there.

The margin is now 1/30, and the time of a held attempt counts as backoff. The worst of 30 runs was 5.41 s, and real
processes took 5.42 to 5.49 s. The two changes were not measured apart. There was almost no slack left under 5.5 s, until the
margin moved to the client ([returning-servers.md](returning-servers.md)).

### Wrong tests

- The probe for that limit first set the same mode each time, and reported 0.25 s. A chmod that changes nothing needs no
  revocation. The figure was too good, which is how I noticed.
- The test of intents took an unavailable stat for a locked name. The name had been resolved, and its inode was in the
  partition that was down. It now lists names.
- The test of an undecided proposal passed with the planted bug below. It now also keeps the followers from electing a
  leader, so that nobody can resolve the transaction before the old leader's abort arrives.
- The runner reported a manager that did not exit with code 0 on SIGTERM. It had been restarted milliseconds before, and
  the signal came before the first statement of `main`. That fault now waits until the nodes have started.

## Planted bugs

The runner had 30 s for each, with only the kinds of fault named.

| Bug | `test/faults` | Runner |
|---|---|---|
| No stored results | Caught by the interrupted rename | Caught, with kills |
| A cap below the highest grant | Caught by the delayed heartbeats: frames were missing | Caught, with kills of the managers' leader |
| Abort after the decision was proposed | Caught, after the correction above | Missed, with pauses |
| Reads without a barrier | Caught: 28 stale answers from a leader cut off from the servers | Missed, with pauses |
| No check of a moved directory's ancestors | Caught by the crossing moves | Caught |
| No lease wait after a failover | Missed by `TestFailoverStall` | Caught, with kills and pauses |
| No old-disk check | The old-disk cases did not finish within 2 minutes | Caught, with rollbacks: a partition stayed unavailable |
| No sync of the WAL, in the in-memory disk | Caught by two tests with a power loss | Not tried: a kill keeps the page cache |
| A client may send transaction messages | Caught by `TestCertificateRoles` | Not tried |

Both of the runner's misses need a leader that still reaches clients or participants but not its followers. Signals cannot
make one; the in-memory network and a real partition can.

## Runs

Three managers, five servers and the runner were on nine virtual machines, with TLS and 200 frames/s. No store was quarantined.

| Faults | Duration | Operations checked | Violations |
|---|---|---|---|
| 11 power losses: single machines, two servers, all servers, all managers, and four of everything | 200 s | 238,267 | 0 |
| 9 partitions (4 one-way), 4 pauses, wall clocks moved by up to 8 hours and by 400 days, packet loss, 2 power losses | 280 s | 287,045 | The first bug |
| The same, after its fix | 280 s | 281,385 | 0 |
| 5 power losses, three of everything | 70 s | 57,312 | 0 |

The power loss there dropped unsynced pages but kept direct writes, and the WAL uses `O_DIRECT`. So these runs test
checkpoints and recovery, but they could not have shown a missing `O_DSYNC`.

On one heavily loaded machine, `-seed 7 -duration 15m -tls -frame-rate 100 -fault-interval 1s` injected 360 faults, 40 of
each kind, and checked 612,363 operations in 40 rounds. Its only violation was the early SIGTERM above. The largest process
had 216 MiB. After that correction, the same seed for 10 minutes had 275 faults, 755,127 operations and no violation. A run
of an hour was not made.

The first two schedules were repeated on nine machines after the changes of [returning-servers.md](returning-servers.md). They
checked 323,868 and 456,624 operations, and 533,652 and 795,209 in batches, with no violation and no quarantine.

## Overload

`TestThreeTimesTheCapacityCausesNoCollapse` puts the cluster on one CPU, measures a closed loop, and then offers three times that.
All runs were on a machine with a load average of 60 to 240, so throughput is per second of the servers' CPU time. None had an
election or an error.

| Clients | Closed loop, frames per CPU-second | Overloaded | Largest peak RSS |
|---|---|---|---|
| 256 | 1,330, 1,410, 1,334 | 2,447, 2,354, 3,128 | 60, 60, 61 MiB |
| 1,000 | 908, 1,099, 962 | 910, 617, not finished within the 200 s that I allowed | 107, 99 MiB |

The first version ran for a fixed 5 s, and once completed 5 frames per CPU-second against 500. The servers had kept their request
rate, but 4,096 frames in progress needed longer than the run. The assertions are unchanged, and the run now lasts three times that
backlog. With 1,000 clients the requests per frame rose from 16 to 28 in the worst run. How much of that is unfinished frames and how
much is retries was not separated. The load generator has at most 16 frames per client in progress, which also bounds the memory.

## Not fixed

- With `-race` and 16 CPUs, `test/faults` once ended with SIGSEGV inside the runtime, under `timer.maybeRunChan`. Go 1.26.8
  has one race context for all timers of a bubble, and a `select` on any thread may run a timer with it, which would explain
  the crash. The tests that had not finished passed with `GOMAXPROCS=1`. No data race was reported.
- The growth storm meets its limit of 30 s, but not its aim of 2 s: 3.9 s in virtual time. The likely cause is that a new
  leader of the managers creates nothing until every server has reported or 3.5 s have passed, and one server is dead.
  That wait keeps a failover from creating needless partitions.
- With one partition of 12 down, only 196 of 300 frames with paths of depth 7 succeeded, against 275 relative to their
  directory. That is what spreading directories costs, and what P4 allows.
