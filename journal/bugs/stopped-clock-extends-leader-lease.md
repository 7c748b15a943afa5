# With leader leases, a stopped clock gives stale reads

## Found by

A review of the project's records, by a model.

## Symptom

With `--disable-leader-leases=false`, a leader whose `CLOCK_BOOTTIME` has stopped answers reads for up to 0.25 s after it resumes, although
another leader has acknowledged changes.

## Cause

The leader measures its lease on that clock, and its followers have stopped supporting it.

## Open

[The default is safe.](stopped-clock-extends-leases.md) The option has no fix: a leader that resumes with every clock stopped has the same
memory and inputs as one that never stopped. Only a message from a majority after the read's arrival tells them apart, and that is the
round which the option turns off. Followers that supported a silent leader without a limit would prevent every failover.

## Cost

None.

## Test

`TestKnownBugStoppedClockExtendsLeaderLease`.

## Outcome

Mechanism replaced in 05017bab: [a confirmation by one follower](../read-confirmation.md) replaces leader leases (`TestLeaderWithAStoppedClockServesNoStaleRead`).
