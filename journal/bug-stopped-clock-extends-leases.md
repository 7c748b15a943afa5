# A stopped clock lets a lease outlast its grant

## Found by

A review of the project's records, by a model.

## Symptom

Where `CLOCK_BOOTTIME` stops, as in a suspended virtual machine, a read or a path can be stale for the rest of the lease: up to
0.25 s on a leader and 4 s on a client.

## Cause

A lease is measured only on that clock.

## Fix

- Leaders confirm every read, grant and renewal with a majority by default, so no answer depends on a daemon's clock running.
- Before it uses its cache, a client compares the wall clock with `CLOCK_BOOTTIME`. A forward step, which a hypervisor or a time
  daemon makes after a suspension, expires every timer, and the renewals in flight.

## Open

A client whose clocks all stopped has, when it resumes, the same memory and the same inputs as one that never stopped. It must act
the same in both cases, so it is stale in one unless it asks the owner of every component before each use. That lasts until a
revocation arrives, the wall clock is corrected, or 4 s have passed.

| Option | Verdict |
|---|---|
| Servers wait for a silent client without a limit | One dead client would block directory changes for ever. |
| Requests carry the lease's expiry on the server's clock | Not built. It misses the calls that the cache answers alone: directory lookups and absent names. |
| `DisablePathCache` as the default | It [multiplies the requests](leader-leases-against-readindex.md) by 2.2 to 3.6, and starts every call at the root's partition. All creates of a file system would load one leader, which is the hotspot that partitioning exists to prevent. |

## Cost

A read takes two or three round trips instead of one, since it also waits for the round in flight.
At saturation, servers take 27 to 37% more CPU per frame. A cached path costs one more
reading of the wall clock.

## Test

`TestLeaderServesNoStaleReadAfterItsClockHasStopped` and `TestWallClockEndsPathLeaseAfterSuspension`.
`TestKnownBugStoppedClockExtendsPathLease` shows the remainder.
`TestKnownBugStoppedClockExtendsLeaderLease` shows it for leaders with leases.
