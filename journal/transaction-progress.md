# Transactions make progress at any latency

## Problem

A request had 700 ms, and its retry started from nothing. Four special cases extended that time: for a participant that had been slow, for a long
plan, for a slow registration and for a batch. Each covered one step, so a mutation with two slow steps never finished. Separately, a prepare waited
for older claims while its transaction held intents and its coordinator's turn, which the older transaction needed. Only timers broke those cycles.

## Design

- **An attempt has no timeout.** Each of its requests has one: 8 s or two transactions for a commit, 700 ms for a revocation. The router gives up
  sooner on a partition without a leader.
- **A repeated request joins the job** of its client id and sequence. A job without a request for 25 s starts no further step. The former 15 s were below the
  20 s for which a client waits at a server with a backlog, so a long attempt started again there. That was found by reading; `TestJobEndsOnlyWithoutRequests` has the interval.
- **A request is refused only between attempts**, after a conflict, so `STATUS_RETRY` still means that nothing applied. Its ticket keeps age and claims.
- **Wait-die.** A prepare is refused at once behind an older claim. The mutation then ends its attempt, and waits with `KeyClaim` in the queues of all its
  participants, holding nothing but claims. Claims delay only younger operations, and attempts wait only for commits and for younger intents.
- **Waits for others are measured in transactions**: the estimate is the last transaction, or twice the last commit. A queue also allows for the
  [longest recent turn](bugs/contention-collapses-on-slow-network.md).
- A step that a freeze refuses is repeated after it, and a prepare is repeated for three transactions while its participant has no leader.
- A link whose source was replaced during its wait keeps its age for the next sequence. Without that, links took up to 119 commits among 16 callers, and with it 40.
- The first prepare that allocates an inode keeps the short timeout, since another partition may be faster. The second gets the full one.
- A client whose timeout is long renews its session every 20 s while a mutation waits. With syncs of 3 s, 16 callers otherwise got an unknown outcome.

## Options

| Option | Result |
|---|---|
| Other values of the claim, stall and turn timeouts | The tester tried them: no effect on the deadlock. |
| Refuse the prepare and poll, without `KeyClaim` | The tester's patch: 230 exchanges/s instead of 16. Not chosen: each poll commits and aborts intents at the other participants, which delays the oldest transaction by two syncs. |
| Answer `STATUS_RETRY` and continue in the background | Not built. A client would report `ErrUnavailable` for a mutation that applies later. |
| One longer timeout | Not built. It only moves the bound, and delays every refusal beside a lost partition. |

## Results

Exchanges of six directories in three partitions, in virtual time, in calls per second (`client/progress_test.go`):

| Sync | Round trip | Callers | One caller | Before | After |
|---|---|---|---|---|---|
| 1 ms | 1 ms | 700 | 58 to 67 | 12, longest call 76 s | 51 to 62, longest call 17 s |
| 1 ms | 50 ms | 16 | 1.5 to 1.8 | 1.7 | 1.1 to 1.6 |
| 300 ms | 1 ms | 16 | 0.5 to 0.6 | failed | 0.7 to 0.8 |
| 1 s | 1 ms | 16 | 0.14 to 0.20 | failed | 0.19 to 0.24 |
| 3 s | 1 ms | 16 | 0.03 to 0.05 | failed | 0.06 to 0.08 |

Two later steps gave a part of the first row. A waiting request now stays for 700 ms instead of 350 ms, which covers the client's backoff, so the
head of a queue is never absent: from 41 to 46. A claim returns the plan's reads again: from 46 to 57.

## Cost

- A contended transaction with several participants takes one more request to each. That is the loss in the second row.
- A mutation that needs a partition without a leader gets its first refusal after the router's 1 to 3 s, instead of 700 ms. A client with a shorter timeout
  then reports an unknown outcome.
- A mutation that is not direct takes one map entry. The direct path is unchanged.
