# A live majority has no leader after some restarts

## Found by

A developer, a model.

## Symptom

It happens after a reboot while another replica is down, or a restart of all live replicas while the managers are down too.

## Cause

The replicas cannot rule out a rolled-back disk, or a recovery that discarded them.

## Open

The wait is deliberate: it prevents the loss of acknowledged mutations. See
[bug-rolled-back-disk-votes.md](bug-rolled-back-disk-votes.md).

## Cost

None.

## Test

None.
