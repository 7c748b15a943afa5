# A mount committed under a lock that it had lost

## Found by

An independent tester, a model.

## Symptom

A mount's NFS lease expired, and another mount took the lock and updated a counter. The first then overwrote that update without an error. With S3, a lock that
an operator had released was granted again to its former holder, and `partition recover` could lose a lock silently.

## Cause

Nothing asked the store about a lock after its grant. The fence of the next holder refused one attempt, which was planned again.

## Fix

Each attempt under a lock verifies it first, and fails with `EIO`. Further locks fail with `ENOLCK` until the programs have unlocked the file. In the servers,
each further request verifies the set too. NFS was imitated, not tried. [The design](../conditional-commits.md) has the options.

## Test

`TestChangeUnderALostLockIsNotCommitted`, `TestSlotShowsTheLossOfItsLock`, `TestLostLockIsNeitherGrantedAgainNorRestored`, and the lost lock of
`TestMountsEqualAModelUnderFaults`.
