# Replacements of a name starve a distant reader

## Found by

An independent tester of the core, a model.

## Symptom

If a name gets a new inode of another partition within each round trip of a client, that client's calls on it give `ErrUnavailable`.

## Cause

The lookup and the request by number are two round trips, and the inode is gone before the second.

## Open

The [false errnos](bug-replaced-symlink-gives-eloop.md) are fixed, and so is `Readlink` within one partition. Repeating for the whole timeout does
not help. The partition of the name would have to read the inode itself, and delay renames meanwhile. That is a new read protocol, and was not built.

## Test

`TestKnownBugReplacementsStarveDistantReader`.
