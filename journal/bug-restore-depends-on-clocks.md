# A restore misjudges contents if clocks differ

## Found by

A developer, a model.

## Symptom

A write is misjudged if it is closer to the dump than the offset between two clocks.

## Cause

The check compares the storage's times with the clock of the machine that ran `dump`.

## Open

The clocks must agree. See [bug-restore-over-newer-contents.md](bug-restore-over-newer-contents.md).

## Cost

None.

## Test

None.
