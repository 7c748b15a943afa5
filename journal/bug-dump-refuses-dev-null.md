# `dump FS -` refuses a deliberate `/dev/null`

## Found by

A developer, a model.

## Symptom

It fails with Python's `subprocess.DEVNULL`.

## Cause

The Go runtime opens `/dev/null` in the same mode, `O_RDWR`, on a closed standard output.

## Open

Open it for writing only. See [bug-dump-misses-its-output.md](bug-dump-misses-its-output.md).

## Cost

None.

## Test

`TestKnownBugDumpRefusesDevNull`.
