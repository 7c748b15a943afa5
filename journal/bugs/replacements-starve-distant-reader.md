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

A mutation cannot apply to a past instant. Nor can a read of an inode that survives, or one with its contents, which the history lacks.
From its third refusal, such a call claims the name in the queue of the name's partition, as a transaction does, for twice the duration of its last repetition and at most 2 s.
Younger replacements wait until the call releases the claim. The condition still decides, so a lost or expired claim costs only a repetition. It needs cluster version 4.

| Option | Verdict |
|---|---|
| Report success for an inode that was deleted during the call | The trash, a snapshot or an open descriptor would show the inode without the confirmed change. |
| A transaction that checks the dentry and changes the inode | A new step in the log for each kind of mutation, and no help for reads. Not built. |
| Claim the name | Chosen. One new kind of read, and no entry. Replacements pause for about three of the distant client's round trips. |

A link claims its source only after three times as many refusals. At first it claimed as early, and waited for the claim as the youngest in the queue, while its ticket at the coordinator expired. Among 300 callers of every kind, with round trips
of 50 ms, the longest link then took 343 s, and 126 to 138 s without any claim. The longest rename takes about 85 s. That is `TestContendingMutationsOfEveryKindCompleteWithHighLatencies` with
`-contending-callers 300`, whose bound is too wide to fail for it. But an independent tester, a model, showed that a distant link then starved: its ticket holds no key (`TestReplacementsDoNotStarveADistantLink`).

## Test

`TestReplacementsOfARemoteSymlinkDoNotStarveADistantReader` and `TestReplacementsDoNotStarveADistantMutation`. Both were tests of known bugs.
