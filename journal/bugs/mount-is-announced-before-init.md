# A mount was announced before the reply to INIT

## Found by

A developer, a model, in a run of `test/mount` under load.

## Symptom

`name_to_handle_at` succeeded just after the log line `mounted`, although the mount refuses file handles. `TestKnownBugMountHasNoFileHandles` failed once.

## Cause

`Start` returned once a worker existed. The kernel holds back requests until the reply to INIT, but a system call that needs no request saw its default capabilities.

## Fix

`Start` waits until that reply is written, or the connection has ended.

## Test

`TestStartWaitsForTheReplyToInit` failed 20 of 20 runs without the fix.
