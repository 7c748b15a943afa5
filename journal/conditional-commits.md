# Every change of contents is conditional

## Problem

An independent tester showed five ways in which a killed job undid the fsynced output of its retry, or lost another process's writes.
A commit was unconditional. A `close` that gave up marked its batches as late, and cancelled the attempt in transit. That missed
truncations, mappings without a descriptor, and any attempt that TCP delivered ahead of its cancellation. And it marked whole batches,
which all handles of an inode share.

## Decision

Each attempt names the state that it follows: the version, or the change time for a change of the size. After a refusal it is planned
again. A writer *departs* when its `close` gives up or its handle is released. Its segments then keep the view of that instant, and a new
plan omits those that conflict with what has changed since. A truncation, a hole and an allocation are cancelled instead. So an attempt
names either a state from before the departure, or one that has been compared with it, and the time of its arrival does not matter.

Each segment has its writer. One batch for each writer would be simpler, but two processes that append in turn would cost a commit for each write.

## The condition beside other writers

The version alone starves. In virtual time, a client 200 ms away completed no write, truncation or hole in 5 s beside one that commits every 20 ms.

| Option | Result |
|---|---|
| The version alone | That starvation. Appends of several mounts refuse each other. |
| Unconditional after some refusals | Not built. It brings back the bug for just the files that others are writing. |
| Tolerate only handles that had committed before | Not built. It overwrites the later bytes of a long-running writer. |
| Tolerate a count of changes | Not built. A caller that is cut off cannot learn that they have happened, so its retry may be among them. |
| Tolerate change times up to the view's plus a period, which a caller waits out before it gives up | Built, and replaced. It ended the starvation, but trusted the leader's clock not to be set back, and a killed mount waits for nothing. |
| Chosen for appends: the same truncation id | No refusal among appenders. An append can undo nothing else. |
| Chosen for writes: that, and a digest of the extents in the written ranges | No refusal among writers of different ranges. By itself it starves a truncation, and a write to a busy header. |
| Chosen against starvation: a turn | Each change of the distant client completes within 5 s. |

After two refusals or waits, a commit replaces the version by a *turn*: a version with a marker and a duration, four times that of its refused attempt. The servers
tolerate nothing at such a version, and other clients that read it wait until it is replaced or the duration has passed. The commit names it like any
version. So time decides only who waits, never what applies. A client that ends during its turn delays each other one once, by at most about 8 s.

At first nobody replaced a turn. Beside 15 faster writers of one range, a client 64 ms away then missed a limit of 6 s in 2 of 4 runs, since it never found
the file without one. When a longer turn replaced a shorter one, a near client missed it instead. So the duration is also at least the time for which the commit has
waited, and the oldest wins. The slowest of 6,466 commits then took 5 s. The first turns did not advance the change time, so other clients' truncations ignored them.
Waiters [back off at random](bugs/many-writers-take-quadratic-time.md), since all would otherwise request a turn after each commit.

The tolerance only admits more, so servers before cluster version 4 get the strict condition without it, and no turns. A tester's distant append then starved
beside three mounts of the former release. For a while such an append was therefore sent without a condition, but it could then [follow a retry's truncation](bugs/append-loses-its-condition.md).
Appends, writes and truncations are all conditional, and can wait for as long as such mounts commit without a pause. From
cluster version 4 on, the servers refuse their unconditional writes during a turn with `EKEYEXPIRED`, the one error after which they repeat any commit.

## Mappings without a descriptor

Such a process exits with write-backs and a RELEASE, for which it does not wait. The first plan was to depart at the RELEASE. But that
is also how it exits without any fault, and its view may be hours old: another mount's earlier `ftruncate` would drop its stores. A refresh
in each write-back would leave the same loss for a concurrent `ftruncate` to the same size, which parallel ranks make as they start.

The process does wait for the reply to a write-back. So once a descriptor of the file was closed, that reply waits for the commit, for up to
3 s as a FLUSH does, and a RELEASE abandons only what that wait has left. Write-backs that arrive during a commit share the next. A kernel that
copies pages for their write-back does not make the process wait, and neither does one that holds the address space. [A later entry](late-write-backs.md) covers those.

The 3 s count from the commit's last progress, and a process that exits with 0 loses only the superseded bytes, since [one shared byte dropped all its stores](bugs/shared-byte-drops-mapped-stores.md).

A tester then showed the same loss after a stall of over 3 s: the next tile's job called `ftruncate`, and the stores of a job that had exited with 0 were dropped. So a
truncation that removes no byte now changes only the low 12 bits of the truncation id, which an abandoned write-back ignores. It cannot extend the file, as a write could.
`sync MOUNTPOINT` reports a dropped write-back, since its writer may have had no error.

## Locks

The next holder of a crashed or lost lock replaces the version. That stopped only the attempt in transit, since its mount planned it again.
Now each attempt first verifies the lock, after it has read the version that it names.

- In a directory, it reads the lock file with `O_DIRECT` through the oldest descriptor that holds a lock, which NFSv4 fails after a loss. A new
  descriptor tells that from an outage. It also reads its slot, which the next holder clears, for storage that reports no loss.
- In the servers, it reads its set. So does each further lock request, and each unlock that would store the remaining locks again.
- A shared lock takes its slot at its first commit. At the grant, it would cost each reader of a database two writes to the storage.

## Cost

A write to a file that nobody else changes costs no further request. A commit under a lock costs two reads of the lock file, or one of the servers. With S3, so
does a further lock on a locked file. Seconds, three alternating runs with a directory, on two cores of a machine with a load of 90, so only large differences count:

| Workload | Before | After | After, with servers of the former release |
|---|---|---|---|
| 300 synced files of 10 kB | 3.22, 2.16, 2.32 | 3.06, 2.51, 2.42 | 1.71 |
| 256 MiB in calls of 1 MiB | 1.18, 0.47, 0.86 | 0.93, 0.74, 0.81 | 0.78 |
| 4 mounts, 200 synced appends each to one file | 2.42, 1.94, 2.29 | 1.73, 2.35, 1.94 | 2.61 |
| The same with writes to different ranges | 2.44, 1.90, 1.87 | 1.96, 2.41, 2.54 | 2.50 |
| 100 SQLite transactions | 3.50, 2.98, 2.67 | 5.48, 3.46, 3.22 | 2.70 |
| `msync` of 128 MiB without a descriptor | 1.24, 0.64, 0.69 | 0.87, 0.70, 2.02 | 0.95 |

SQLite was slower in each pair. Writers of one range now commit one at a time.

## Planted omissions

Each of these failed a test of `contents`: the version; the change time; the restriction of abandoned writes; the tolerance; its digest, and its
absence under a lock; the request of a turn, and the wait for one; the departure at a release; the writer of a segment; dropping extensions
after a conflict; verifying a lock; keeping a loss.

These failed `TestMountsEqualAModelUnderFaults`: the version; the change time; the wait of a write-back; verifying the slot; the upload epoch; the commit
before a rename. It used to miss the last two. The lookup of a rename commits the file too, so only a mount with `cache-timeout` shows that omission.
