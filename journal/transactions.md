# One planner for local and cross-partition mutations

## Problem

Rename, link, mkdir, rmdir and unlink may touch one partition or up to five, depending on where their inodes happen to be.
Writing each rule once for the local case and again per participant is how errno order and link counts drift apart.

## Options considered

1. **A prepare handler per operation and role**, each checking its own part. About twelve handlers. The errno of a call
   with two faults would depend on which participant answers first. Rejected without being built.
2. **Lock first, then read and plan.** Needs a commit to lock, before the set of partitions is known (the victim of a
   rename is found only by reading). One more round of commits. Rejected without being built.
3. **Optimistic: plan on a recording view** (chosen). The planner reads through an interface and returns steps. Locally it
   runs at apply time. For a transaction, the view fetches remote data and records each read as a check, and the prepare
   validates and locks those checks. A fetch is a leader-lease read, so it adds a round trip and no commit.

## Details that matter

- **An errno is a transaction too.** Reads from two partitions at two instants could give an errno that was never true.
  A failed plan has no effects, but its checks are still prepared and its result is still committed.
- **A check of a directory omits its times and link count.** Otherwise every create in a directory would abort every
  rename into it. Updates of those fields are deltas, and commute. A file is checked in full, since link returns its attributes.
- **Query tests "am I driving this?" before its read barrier, not after.** With the barrier first, the leader could be
  deposed, give up a transaction whose decision is in the log, and then answer "aborted". Found by reasoning while writing it.
- **A session record remembers the watermark at its creation.** Without that, a client whose record expired and was then
  recreated by a newer request would have a delayed old attempt applied twice. `TestAttemptAfterExpiryIsRefused` covers it.
- **Sequences count per client and partition.** With one counter per client, a call that waits for a dead partition would
  hold back the lowest unfinished sequence, and results would pile up on every other partition.
- **Prepares yield to waiting reads** for up to 20 ms. A listing waits for pending entries of its directory, and overlapping
  renames could otherwise starve it. Ignoring intents newer than the read was rejected: a stat of the directory could then
  see a later mkdir but not an earlier move.

## No rename lock

The first design serialized moves of directories with a lock in the root partition. With option 3 it is unnecessary: the
walk over the destination's ancestors goes through the view, so each parent pointer is checked and share-locked, and two
moves that would form a cycle conflict on one of them. This removes a phase, and moves no longer need the root partition
or wait for each other. The cost is an intent in each partition on the walk, prepared in parallel. The lock was not
built, so the two were not timed against each other. The race of two crossing moves is a test in `test/faults`, and the
simulation catches the planted removal of the ancestor checks (`fault-testing.md`).

## Evidence

`test/differential` applies 5,000 random operations per seed to rangefs, with ranges of 100 numbers and a threshold of 5
inodes, and to a local Linux directory, as three users. Its first run had one disagreement, which was not a fault: for a
file renamed onto its own ancestor with a trailing slash, this kernel reports ENOTEMPTY where the client reports ENOTDIR.
Both faults are present, so the test accepts either. 24 seeds then passed, with 16 to 45 partitions each.
