# A `noacl` mount that caches names let a denied user read

## Found by

An independent tester, a model.

## Symptom

With `noacl` and `cache-timeout`, or on a snapshot, a user whom the ACL of a directory denies read a file below it, after another user had done so. On every `noacl` mount that user could open a FIFO whose ACL denies it, and `access` and `chdir` succeeded.

## Cause

With `noacl` the kernel checks only the mode. So only the LOOKUP checked the ACL of a directory, and the kernel cached its result for all users. The kernel opens a special file without a request.

## Fix

Such a mount gives no timeout to a name in a directory with an ACL, and reports a special file with an ACL without the bits of group and others.

`access` and `chdir` then still succeeded. With `default_permissions`, `fuse_permission` sends only GETATTR for them.

| Option | Result |
|---|---|
| Report the mode without the bits that any entry lacks | It locks every user out of a directory that denies one, and `cp -p` copies a wrong mode. It is used only for special files. |
| Report a mode for each caller | The kernel keeps one mode for all callers, so a concurrent reply undoes it. |
| Let the kernel check ACLs, and refuse only `getxattr` | The request of a permission check equals that of `getxattr(2)`, so `noacl` would save nothing. |
| Fail the GETATTR of those two system calls | Chosen. A directory that may be an earlier one of the path is refused only if the ACL also denies its search. |

**Open:** an invisible caller's GETATTR for `access` equals that for `stat`, which must succeed. With `cache-timeout` no cursor follows the path, so `access` still succeeds for a directory that the user may search but not read or write.

## Cost

On a `noacl` mount, one request for each walk through a directory with an ACL. Each GETATTR of an inode with an ACL reads `/proc`, and `cache-timeout` does not cache its attributes.

## Test

`TestMountWithoutACLsCachesNoPathThroughOne`, `TestAccessObeysACLWithNoACL`; `TestKnownBugInvisibleAccessIgnoresACLWithNoACL` shows the rest.
