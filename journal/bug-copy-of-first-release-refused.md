# A copy of a data directory of the first release is refused

## Found by

An independent tester of the mount's fixes, a model.

## Symptom

The mount of a restored file system said that its own copy belonged to the original.

## Cause

Without `owner.json`, a copy and the original directory are alike.

## Fix

If the original has published a claim, its directory has `owner.json`, so one without it is accepted as a copy. Otherwise the refusal
says that it may be a copy, and needs `--adopt-data-dir`.

## Cost

None.

## Test

`TestRestoredCopyClaimsCopyOfFirstRelease`.
