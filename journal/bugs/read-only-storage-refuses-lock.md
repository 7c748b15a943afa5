# A never-written file cannot be locked on read-only storage

## Found by

A model that compared the manual with that of the first release.

## Symptom

`flock` gives `ENOLCK`, as in the first release.

## Cause

Locks are taken on the content file, which such a mount [cannot create](read-only-mount-cannot-lock.md).

## Fix

Open, with no attempt. A lock on any other file would not exclude mounts of the first release.

## Cost

None.

## Test

`TestKnownBugReadOnlyStorageRefusesLock`.

## Outcome

Still open, and wider since c6f58a9e: every file that no writable mount has locked gives `ENOLCK` (`TestReadOnlyStorageHasOnlySharedLocksOfFilesThatWereLocked`).
