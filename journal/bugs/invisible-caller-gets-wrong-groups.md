# The groups that were assumed for an invisible caller gave wrong results

## Found by

An independent tester, a model.

## Symptom

For a caller outside the mount's PID namespace, `setfacl` kept the set-group-ID bit of a foreign group. With mode 0714, others got `EACCES` for a read that the mode allows.

## Cause

`inferGroups` assumed each group that had any right which others lack, whatever the call needed. The servers then no longer applied the rights of others, and took the caller for a member when it set an ACL.

## Fix

The mount assumes only the groups that grant what the request needs, for all inodes of a rename together. It negotiates `FUSE_SETXATTR_EXT`, with which the kernel says when the bit must go.

With `noacl` the kernel has not checked the ACL, so assuming a group granted access that the ACL denies. There the mount assumes the groups that are denied.

## Test

`TestUsersInSeveralGroupsHaveTheRightsOfTheLocalFileSystem`, `TestACLOfInvisibleCallerClearsTheBitOfAForeignGroup`, `TestMountWithoutACLsRefusesAnInvisibleCallerOfADeniedGroup`.
