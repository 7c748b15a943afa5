# One write function, and a version in each command

## Problem

Extents, edge records, usage, trash and snapshots all derive from changes of the tables. Those changes had no common path:
thirteen places called the B+tree, each with its own update of the nominal size, and none saw the previous value.

A partition command stated its version through seven fields (`keeps_later_times`, `tracks_contents`, `ignores_quota`, ...), which
a leader set from cluster version 2 on. Each fix of a rule added one.

## The write function

`Tables.writeRow` reads the previous value, updates what derives from it, and then changes the tree. Today that is the nominal
size and the cached directory.

| Option | Result |
|---|---|
| Let `Put` and `Delete` return the previous value | It aliases a page that the change overwrites, so each write would copy it. Not built. |
| `GetForUpdate` first, which leaves a finger at the key | Chosen. The change does not descend again. |

`BenchmarkFrames/interleaved`, nanoseconds of CPU per applied command, three alternating runs on a busy machine. The new
figures also contain the rest of version 3 (the check of edge records and generations):

| | Before | After |
|---|---|---|
| Create | 1,686 to 2,056 | 1,860 to 2,008 |
| Set the size | 1,504 to 1,578 | 1,607 to 1,670 |
| Rename | 2,460 to 2,562 | 2,678 to 2,695 |
| Unlink | 1,562 to 1,655 | 1,786 to 1,798 |

That is about 1 µs per frame over three replicas.

## Versions

A command of version 3 has a version, a kind and a random value. The version is an enum, so the check for unknown enum
values already stops a replica at a later one.

| Option for older commands | Result |
|---|---|
| Infer "version 2" from any of the seven fields, and derive all rules from that | The leader of version 2 did not clear those fields in a client's mutation, so a log can have a combination that no version gives. Rejected: replay must not change. |
| Translate the fields into a `Rules` value, which version 3 derives from the mutation | Chosen; `partition/legacy.go`. |

A leader knows only a lower bound of the cluster version, so a command of version 2 can follow one of version 3. Whatever keeps
the state consistent therefore depends on the highest version in the log, not on the command's: such a truncation still trims
extents, and such a rename still waits for edge records. It has no random value, so every random value is a hash of the command's,
the index, the term and the time.

The checkpoint keeps format 1 until the first command of version 3, since an older follower must read every snapshot during an upgrade.

## Extents in the tables

- The key is the end of an extent, not its start. The cursor only moves forward, and a seek to offset + 1 then finds the extent that
  contains an offset.
- To queue an object with its last reference, a write must know whether another extent names it. A scan of the file is linear in
  its extents. A search near the object's original range fails for an object that packs scattered writes. A count for every
  object adds a row to every file. So only an object with two or more extents has a count. The collector's second check reads the extents
  themselves, so a wrong count cannot delete live data.
- A truncation is one step, not one per extent, which would be 262,144 messages for the largest file.
- Only files with extents stay readable after their removal. Doing that for every inode would keep two minutes of the
  benchmark's deletions in memory, for no reader.
- Removed inodes expire by session epochs, which already carry serving time across leaders. The leader deletes them in commands of at most
  1,024 rows. Deleting them inside the command that ends the epoch would block a partition for seconds after a large `rm -r`.
- Generations are a list in the checkpoint, with one element per term that allocated. A tree would add a page to every replica.
  A generation in each file's header would leave out the files that have none.
- An upload epoch starts at zero, which is as good as any value: a sweep only needs to replace it. So a new partition needs no command
  and the managers know nothing of contents.
