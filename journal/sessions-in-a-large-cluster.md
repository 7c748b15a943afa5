# Sessions when a client rarely returns to a partition

## Problem

A mutation carries `observed_index`, a log index of its partition that the client saw before the first attempt. When a
client's record expires, the partition raises a watermark, and refuses requests without a record whose index is below it.
The design treated that refusal as rare. At studio scale it is the normal first answer: a client starts about two
directories per second, each in one of thousands of partitions, and finds the directory through its *parent's* partition.
So it has no recent index of the partition that it writes to. That affects 8 of the 212 frames of a mean directory, more
than the 1% that decides a p99. No test had shown it, because the watermark first rises after 60 to 90 s.

It appeared in a run of 3,000 clients on four servers that was starved of CPU: 157 creates and unlinks ended with
"outcome unknown: the session has expired". The first attempt had gone to a leader that fell silent, the retry met the
watermark, and the client could no longer tell whether the first attempt had applied. Every failover would have done that
to some frames.

## Options

| Option | Verdict |
|---|---|
| Keep records longer | Memory is clients x partitions, and the first contact still has index 0 once any record has expired. |
| Read the index before a first mutation | Costs the round trip always, also where the watermark is still 0, and is one more rule for when an index is fresh. Chosen in the end, see below. |
| Put the child partition's index in the lookup reply | The parent's partition does not know it. |
| Reason from the age of the request | Built first, then replaced. |

A record outlives its last result by two aging intervals, 60 s. If the refusal arrives within 30 s of the first attempt,
an attempt that had applied would still have its record, and the partition would have answered with the stored result.
Watermarks only rise, so no attempt can apply later. The client therefore takes a new sequence, as if nothing had been sent.
This relies on clock rates within a factor of two, much less than leases need. The aging interval now starts when the
previous command has finished, so slow commits cannot bunch up. After 30 s the outcome stays unknown.

The refusal used to pass through the log. The leader now gives it before proposing. It needs no read barrier, since every
later state repeats it. A first mutation costs one extra round trip instead of one extra commit; the gain by itself was not
measured.

The fault runner met the same error on separate machines, and the two fixes were written at the same time. The read of the
index replaced the rule of 30 s, for the reasons in [fault-runner.md](fault-runner.md#an-unknown-outcome-after-a-short-fault).
The refusal without a commit and the aging interval stay.

## A batch that waited for itself

The churn test (32 concurrent batches of 200 creates) stopped at 284,557 inodes with the servers idle. A goroutine dump
showed 31 batches waiting for room in one partition's window of 4,096 sequences, and one in a retry. My first guesses, a
lost wake-up in the new event loop and an overload refusal, were wrong: every socket was empty. The explanation that fits:
the first requests of that batch had been redirected from the old tail and needed new sequences in the new partition. Its
later requests had gone there directly and held the low end of the window, and a pipeline completes its requests in order.

Now a pipelined request that finds the window full steps aside until the rest of its batch has finished.
`TestPipelineDoesNotWaitForItsOwnRequests` builds that cycle, and times out without the change.
