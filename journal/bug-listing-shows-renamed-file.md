# A listing shows attributes from after a rename

## Found by

An independent tester of the core, a model.

## Symptom

With no fault, 1,763 of 39,658 listings showed a name with a size that its file had only after it was renamed away.

## Cause

A listing read the inodes of other partitions by number, without the condition on the name that
[other calls by path](bug-call-acts-on-renamed-file.md) have.

## Open

One fix was landed and undone. Those reads carried the condition. After a refusal the client read the page again, and after a second one
it looked up the refused names. That gave 0 wrong sizes in 44,306 listings, and two worse bugs:

- A file that was renamed within the directory lost its old entry, and the page lacked the new one, so a listing of one page showed neither
  name. `TestCapsWithDelayedHeartbeatsAndManagerKills` failed in 11 of 51 runs.
- Listings overflowed a partition's table of 16,384 watched names, on which the conditions of other reads depend.

Reading the page until no condition fails would never end in a busy directory. A fix needs the attributes that an inode had when it lost
its name, which no partition keeps.

## Cost

None.

## Test

`TestKnownBugListingShowsAttributesFromAfterARename`.
