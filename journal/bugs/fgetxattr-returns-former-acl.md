# `fgetxattr` returns a former ACL

## Found by

A developer, a model.

## Symptom

After another client's change, `fgetxattr` of an ACL returns the former one until a `stat`. Permission checks are right.

## Cause

The kernel caches each ACL that it has read, and forgets it only at a lookup, a GETATTR or a notification. A call on a descriptor has none of these. If the kernel does ask, the mount answers from its last reply, as for a permission check.

## Attempts

| Variant | Result |
|---|---|
| The mount reads the ACL from a server unless a permission check precedes the request | No gain: after an `open` or a first call, the kernel sends no request. |
| Also a notification before each reply, so that the kernel does not cache it | Right after `open`, `fstat` and `stat`, and still old after `access`. But each notification makes the kernel discard concurrent replies: beside a loop of `fgetxattr`, 1,311 of 1,329 calls of `lseek(SEEK_END)` missed another mount's append, against 0 of 834. |

Both were discarded, since a wrong size loses data.

## Test

`TestKnownBugFgetxattrReturnsFormerACL`.
