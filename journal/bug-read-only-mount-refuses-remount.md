# A read-only mount refuses `remount,rw`

## Found by

A developer, a model.

## Symptom

The command fails on a mount that started read-only.

## Cause

Its data directory is not claimed for writing, and its content files are open for reading only.

## Open

It is a clear refusal at a documented limit: the error says to unmount and mount again, and nothing changes. The first release refused every
`remount`. Reopening the content files would drop the locks that programs hold through them.

## Cost

None.

## Test

`TestMountCommandAppliesOptionsAndRemounts`, `TestKnownBugReadOnlyMountStaysReadOnly`.
