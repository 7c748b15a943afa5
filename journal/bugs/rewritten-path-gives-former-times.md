# A `stat` whose path is rewritten returns former times

## Symptom

A thread calls `stat("a")`, and another thread changes that buffer to `a/b/c` before the call returns. The times and the link count of `a` can be old.

## Why it remains

The mount [reads the path](../mount-plans.md) from the caller's memory, after the kernel has copied it. The two calls then send the same requests and show the same
arguments. They need different answers: the `stat` of a directory must wait for the transactions that change its entries, and a path through it
[must not](stat-waits-for-ancestor-transaction.md). The program has a data race.

An attempt gave every GETATTR of a `stat` the full attributes. The times were then right, but `TestUnfinishedTransactionBlocksOnlyTheStatOfItsDirectory` failed: one lost partition made the `stat` of an unrelated file time out.
It was discarded. Reading the path a second time cannot help, since the change can precede the first read, and neither GETATTR (`fuse_do_getattr`) nor `/proc` has the kernel's copy.

## A related race that is fixed

The same happened if the mount evicted a thread's state during a call through an absolute link to its own ancestor. The table of threads had four entries for each hash. It now
removes only threads that have exited (`TestThreadKeepsItsStateUntilItExits`).

## Test

`TestKnownBugRewrittenPathGivesFormerTimes` stops the mount between the two reads, and shows it in every run.
