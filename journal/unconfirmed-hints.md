# Walking a cold path without confirmations

## Problem

At the studio's load the write p99 was 8.2 to 9 ms, against a goal of 7, and the read p99 4.0 to 4.2, against 3. I took that for queueing in the
commit path. It was not: a sync at every poll left the write p99 at 8.5 ms, and renames, which never meet a cold path, had a p99 of 4.6 ms.

A temporary client logged the requests of each slow call, in one run of 9 s:

| Slow calls | One request | One that waited over 4 ms (6 for a write) | Two requests | Three or more |
|---|---|---|---|---|
| Stats over 3 ms, of 385,000 | 1,693 | 601 | 2,176 | 1,191 |
| Creates over 7 ms, of 40,000 | 0 | 25 | 32 | 1,280 |

A client that meets a directory for the first time looks up its path partition by partition, and then fetches an index for its session. Each
step took 1.6 ms, of which 1 ms was the leader's confirmation.

## Decision

A hint may be arbitrarily wrong, because the last request of a call checks every edge that it used. So a step that only yields hints needs neither a
confirmation nor a check of the earlier edges. The client states how many components it would take from hints. If the lookup ends in a directory
within that many, the leader answers at once, and the client continues as if the hints had been cached. Every other result, including every error,
takes the barrier. The session's index is a lower bound, so it is not confirmed either.

A hint that leads to another partition is given only if the edge has a record. Otherwise the last request would register a copy, and a path that is
used once would cost a commit.

With polls of 500 µs, the write p99 fell from 8.7 to 6.0 ms and the read p99 from 4.1 to 3.3 (single runs on a quiet host).

## What failed

The first version counted the last component of every stat as a possible hint, since it might be a directory. The server then looked up each file twice,
and the first lookup was 4.4% of a saturated profile. Only a path that must be a directory counts now.

The redirect of a request for the index was unconfirmed too. A deposed leader of the tail, with an old allocation limit, then made a client give `ESTALE` for an
existing inode. An independent tester found that in 1 of 4,800 simulation seeds (104792). Such a redirect takes the barrier now;
`TestDeposedLeaderOfTheTailDoesNotDeclareANumberUnissued` failed every run before.

## Rejected

Sending the confirmed lookups of a walk in parallel, from unconfirmed hints, would avoid the records. Their order would no longer be that of the path.
