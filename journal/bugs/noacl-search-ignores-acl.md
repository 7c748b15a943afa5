# With `noacl`, a check without a lookup ignores a directory's ACL

## Found by

An independent tester, a model.

## Symptom

`access("denied/.", F_OK)`, `open("denied/../file")` and `faccessat2` with `AT_EMPTY_PATH` succeeded for a user whom the ACL denies. So did `access` of the mount point.
Of 2,500 random calls, 70 succeeded that tmpfs refused.

## Cause

The mount left the search permission to the LOOKUP, which `.` and `..` do not send. And it took a directory for the end of the path only if a name had led to it.

## Fix

`checkIgnoredACL` checks each GETATTR that the cursor knows for a search, in any system call. A path without names in the mount ends where it starts. A refusal discards the
cursor, which would otherwise be uncertain about a repetition of the call. The same 2,500 calls now equal tmpfs.

## Open

Without a certain cursor, a GETATTR may be a search or the check of the result, so [it fails only if both would](noacl-cache-ignores-acl.md). That holds for invisible callers, for a
path through `/proc` or another mount, and with `cache-timeout`, where 205 of those calls succeed wrongly.

## Test

`TestChecksWithoutALookupObeyACLWithNoACL`.
