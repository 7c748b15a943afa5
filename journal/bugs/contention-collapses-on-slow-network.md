# Contending exchanges collapsed on a slow network

## Found by

A developer, a model, who ran the tests of contention with 700 callers instead of 16.

## Symptom

With round trips of 50 ms, one caller exchanged 1.5 directories per second, and 150 callers 0.3. The longest call took over 12 minutes.

## Cause

- A waiter left a queue after twice the duration of both commit phases, 300 ms. The mutation ahead also needed two plans and a claim, 700 ms or more. So waiters overtook all
  the time, and their claims and attempts delayed the oldest further.
- The list of a mutation's claims at participants ended with each request. If the next plan had other participants, nobody released the claim, and it blocked its queue until it expired.

## Fix

The timeout covers the longest recent turn, from a queued mutation's first attempt to its result. The list of claims belongs to the ticket, which a repeated request takes over.

| Version | Calls/s with 700 callers, from 60 to 120 s | Calls/s with 150 callers, and the longest call |
|---|---|---|
| Before | 0.2 | 0.30, 753 s |
| Only the timeout, which also prolongs the leaked claims | 0.1 to 0.8 | 0.33, 565 to 655 s |
| Only the release | 0.4 to 0.5 | did not end |
| Both | 2.2 to 2.4 | 1.9, 90 to 110 s |
| No waiter ever leaves, which a lost partition forbids | 3.1 | |

The collapse also showed with 16 callers: about one run in 100 was below half the rate, and one in a whole run of the tests starved a call for an hour.
Learning only from completed turns left that possible, since a coordinator whose waiters overtake each other completes none. So a plan that needs claims also predicts its turn, as three
times its own duration and the commits.

| 16 callers, calls/s (one caller: 1.5) | Runs | Lowest | Median |
|---|---|---|---|
| Before | 109, and then one that did not end | 0.73 | 1.39 |
| Completed turns | 466 | 0.87 in 150 traced runs, otherwise 0.98 | 1.86 |
| With the prediction | 317 | 1.22 | 2.03 |

## Cost

After a long turn, such as one that spans a failover, waiters of contended names wait for up to twice that long behind a blocked mutation. That lasts for eight times the turn,
and the wait stays below 2 s beside a silent partition.

## Test

`TestManyContendingExchangesKeepTheirRateOnSlowNetwork` fails without either change. `TestContentionDoesNotHalveTheRateOfAnyKindOfMutation` covers the other kinds.
