# A refusal told `fsck` to pass a flag that it lacks

## Found by

An independent tester, a model.

## Symptom

The refusal of a data directory said to repeat "this command" with `--adopt-data-dir`. `fsck` and the source of `sync` have no such flag.

## Cause

All commands share the message, and those two only read, so they adopt nothing.

## Fix

The message names the commands that have the flag.

## Test

`findAdoptionToken` in `test/mount` requires those words.
