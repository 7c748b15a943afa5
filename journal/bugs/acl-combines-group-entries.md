# Two group entries of an ACL together granted a change of a directory

## Found by

An independent tester, a model.

## Symptom

A directory had `group:100:r-x` and `group:200:rw-`. Through the Go client, a member of both groups created, renamed and removed names in it. Linux gives `EACCES`.

## Cause

The planner checked search and write permission in two calls of `Permits`, and each call could use another entry. Linux asks for both at once.

## Fix

`checkParentWritable` serves every change of entries, and asks for both. That changes the result of a log entry, so it waits for cluster version 4.

The opposite mistake was in the usage of a directory, which asked for read and search permission at once, although `du` needs them in separate calls.

## Test

`TestTwoACLEntriesDoNotCombineFromVersion4`; `TestUsersInSeveralGroupsHaveTheRightsOfTheLocalFileSystem` compares random calls with the local disk.
