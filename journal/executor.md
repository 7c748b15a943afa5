# One executor per partition

## Problem

A mutation had four routes (direct, batch element, `Submit`, `Execute`), four proposal types and three predictors of whether it needs a
transaction. Five mechanisms kept it from starving: `contention`, `reservationTable`, `keyQueueTable`, `retryTable` and the wait of a locked
decision. Checked paths add four rules to every mutation (check the edges, store a refusal, revoke, carry the term), which would have been written once
per route.

## Design

A request is one set of proposals, and a single transaction is a batch of one. An operation that meets a conflict claims its keys, and younger
operations on those keys wait, in the order of their first attempt. That order is the same in all partitions, so it also decides between a
prepare and a decision. Each wait is bounded, because the older operation may need a lost partition.

## Results

- The change added 2,046 lines and removed 2,127, with the four new rules. It did not make the code clearly smaller.
- A locked decision used to wait for the duration of one commit. Opposed exchanges on slow disks could then abort each other until their timeout:
  `TestContendedTransactionsFinishOnSlowDisks` failed 17 of 45 runs just before this change. It now waits in proportion to both phases, and failed 0 of 45.
- The scripts in `testdata`, which list every log entry, showed that a mutation which left its batch read the same keys again. It now reuses them.
- A test of slow disks found that directory changes starved under the first revocation, whose pause of registrations ended after 1 s, in the middle of a
  prepare. The pause now lasts until the change has applied.

Server µs per operation, three alternating runs on three busy cores, before hints were on:

| | Before | One executor |
|---|---|---|
| Create | 162, 174, 168 | 178, 200, 168 |
| Mkdir | 280, 246, 316 | 326, 259, 357 |
| Rename | 165, 143, 180 | 160, 142, 163 |

Mkdir was 5 to 16% dearer in every run, and creates 0 to 15%. The cause has not been looked for.

## The executor's share of a frame

With the [cache of paths](checked-paths.md#a-cache-of-verified-paths), a read and a direct mutation start no goroutine and no timer. In a profile of
saturated frames on two busy cores, the server and the state take about 21% of the CPU, and the kernel 45%. Almost all of those 21% are first touches:
of an exchange, a connection, a tree's root and its leaves. No function has over 2.5%. The figures below are shares of such profiles.

| Change | Result |
|---|---|
| The event loop batches proposals and replies, in place of the server's lists per connection | Less code. `create-one-dir` took 48 and 40 µs against 50 and 47, which is within the noise. |
| A connection's file systems as values instead of pointers | The search took 1.4% before. |
| Prefetching an exchange at both of its uses, and the slots of a tree's root | Answering reads fell from 10.2% to 9.6%, in three alternating runs. Not kept. |
| Reading at the arrival, and holding only the encoded reply until the confirmation | Not built. It would save one touch of the exchange, at most 3%, for a second path of reads. |
| Keeping the permissions of the last directory in the cached path | Not built. At most 1.5%. |
