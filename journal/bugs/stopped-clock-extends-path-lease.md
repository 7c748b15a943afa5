# With the path cache, stopped clocks give stale paths

## Found by

A review of the project's records, by a model.

## Symptom

With `EnablePathCache`, a client whose monotonic and wall clocks have both stopped resolves a former path. That lasts until a revocation
arrives, the wall clock is corrected, or 4 s have passed.

## Cause

The client measures its lease on those clocks, and the server has stopped waiting.

## Open

[The default is safe, and a step of the wall clock ends the lease.](stopped-clock-extends-leases.md) The rest has no fix. A client whose
clocks all stopped has, when it resumes, the same memory and the same inputs as one that never stopped. It must act the same in both
cases, so it is stale in one unless it asks a server before each use, which is what the option turns off.

| Option | Verdict |
|---|---|
| Servers wait for a silent client without a limit | One dead client would block directory changes for ever. |
| Requests carry the lease's expiry on the server's clock | Not built. It misses the calls that the cache answers alone: directory lookups and absent names. |

## Cost

None.

## Test

`TestKnownBugStoppedClockExtendsPathLease`.

## Outcome

Mechanism replaced in 70ba3f21, which deleted the leases of the path cache. [Checked paths](../checked-paths.md) use no clock.
