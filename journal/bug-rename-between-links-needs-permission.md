# A rename between two links of one file needed write permission

## Found by

An independent tester of the mount, a model.

## Symptom

Without write permission on the directory it gave `EACCES`. Linux and the first release report success.

## Cause

The target got an alias, so that the servers decide the rename. The kernel then saw two inodes, and checked the permissions.

## Fix

If the caller may not remove one of the names, and the file has both, the target gets no alias.

## Cost

Such a rename reads the source again. The reads are not atomic: if another client moves a file with several links to the target and back
between them, the call reports success and changes nothing, as in the first release. That race was not reproduced.

## Test

`TestRenameBetweenLinksOfOneFileNeedsNoWritePermission`.
