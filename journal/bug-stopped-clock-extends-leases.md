# A stopped clock lets a lease outlast its grant

## Found by

A review of the project's records, by a model.

## Symptom

Where `CLOCK_BOOTTIME` stops, as in a suspended virtual machine, a read or a path can be stale.

## Cause

A lease is measured only on that clock.

## Open

No fix was tried. A holder whose clocks all stop cannot tell that time has passed without asking a peer, which is what
`--disable-leader-leases` and `--disable-path-cache` do.

## Cost

None.

## Test

None yet.
