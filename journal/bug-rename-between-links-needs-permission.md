# A rename between two links of one file needed write permission

## Found by

An independent tester of the mount, a model.

## Symptom

Without write permission on the directory it gave `EACCES`. Linux and the first release report success.

## Cause

The target got an alias, so that the servers decide the rename. The kernel then saw two inodes, and checked the permissions.

## Open

A fix gave the target no alias if both names were links of the file. It was undone: on two cores, its test still got `EACCES` once, for
a reason that was not traced. Its two lookups were also not atomic, which could have given a false success.

## Cost

None.

## Test

`TestKnownBugRenameBetweenLinksNeedsWritePermission`.
