# A stopped clock lets a lease outlast its grant

## Found by

A review of the project's records, by a model.

## Symptom

Where `CLOCK_BOOTTIME` stops, as in a suspended virtual machine, a read or a path can be stale for the rest of the lease: up to
0.25 s on a leader and 4 s on a client.

## Cause

A lease is measured only on that clock.

## Open

No fix keeps the leases. A holder whose clocks all stopped has, when it resumes, the same memory and the same inputs as one that
never stopped. It must answer the same in both cases, so it is stale in one unless it asks a peer before every use.

| Option | Verdict, by analysis |
|---|---|
| Also check the wall clock | It stops too, and is corrected only after the process runs again. |
| End a lease when the grantor closes the connection | A suspended machine can miss that packet. |
| Make `--disable-leader-leases` and `DisablePathCache` the defaults | Correct, and not done. It [multiplies the requests](leader-leases-against-readindex.md) by 2.2 to 3.6, and starts every call at the root's partition. |

## Cost

None.

## Test

`TestKnownBugStoppedClockExtendsLeaderLease` and `TestKnownBugStoppedClockExtendsPathLease`.
