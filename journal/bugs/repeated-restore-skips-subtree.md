# A repeated restore skipped the subtrees that the first one had begun

## Found by

An independent tester, a model.

## Symptom

On slow disks, a restore that was repeated at once after SIGINT said that directories had left the trash, and omitted everything below them.

## Cause

Requests of the first command committed after the second had listed the trash. The second took `ENOENT` for an expired entry. It also listed the live entries before the trash, so a directory that returned in between was in neither listing.

## Fix

After `ENOENT` the restore looks for the inode under its name, and continues. It lists the trash first.

## Test

`TestEachOfTwoRestoresOnSlowDisksGivesTheWholeTree`.
