# Replacements of a name starve a distant reader

## Found by

An independent tester of the core, a model.

## Symptom

If a name gets a new inode of another partition within each round trip of a client, that client's calls on it give `ErrUnavailable`.

## Cause

The lookup and the request by number are two round trips, and the inode is gone before the second.

## First attempt

The [false errnos](replaced-symlink-gives-eloop.md) are fixed, and so is `Readlink` within one partition. Repeating for the whole timeout does
not help. The partition of the name would have to read the inode itself, and delay renames meanwhile. That is a new read protocol, and was not built.

## Fix

After a refusal, the client asks the inode's partition for what the inode had just before it lost that name, from the history that listings use.
The partition answers only for an inode that is deleted. The lookup has found the name on it, so the last removal of that name followed the lookup,
and the attributes are those of an instant within the call. The history now also keeps the target of a symbolic link.

Listings also accept the former attributes of an inode that survives. That was not extended to calls: the inode may have got the name again after
a removal that was decided before the call began.

A mutation cannot apply to a past instant, so it still ends with `ErrUnavailable`. So does a read of an inode that survives, or one with its contents,
which the history lacks. docs/limits.md states that.

Reporting success for a mutation of an inode that was deleted during the call was considered, since no later read by path can tell. It was not built: the trash,
a snapshot or an open descriptor would show the inode without the confirmed change. The remaining fix is a transaction that checks the dentry and changes the inode, with a new step for each kind of mutation.

## Test

`TestReplacementsOfARemoteSymlinkDoNotStarveADistantReader`, formerly `TestKnownBugReplacementsStarveDistantReader`. `TestKnownBugReplacementsStarveDistantMutation` shows the mutation.
