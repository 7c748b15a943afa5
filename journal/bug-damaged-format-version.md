# Damage that raises `format_version` stops the daemon at every start

## Found by

A review of the project's records, by a model.

## Symptom

The store is refused instead of quarantined.

## Cause

`decodeIdentity` checks the version before the checksum.

## Open

No fix was tried. Two released tests expect the refusal for an identity with a higher version and no valid checksum, and would
need replacing.

## Cost

None.

## Test

None yet.
