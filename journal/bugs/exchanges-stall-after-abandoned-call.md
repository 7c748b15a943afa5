# Exchanges of one name stalled after an abandoned call

Open, and not reproduced on demand. An independent tester, a model, saw it twice in runs of recorded calls under faults, at 4618ab10 and later.

Beside a full disk, a slow disk and a drain, all exchanges of one directory's name stalled, for 30 s and for 15 s. The first ended with `ErrUnavailable`: "earlier mutations of the same name or inode are waiting".
Both followed a call that its client had abandoned. No answer was wrong.

The cause is unknown. One suspect is a ticket in [the queue of that name](../transaction-progress.md) that outlives its call. No fix was tried.
