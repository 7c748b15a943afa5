# The trash

## Problem

`rm -rf` of a shot was final within a second, and the only way back was to load a dump of the whole show. An undo must not add a commit or a message
to a create or an unlink, must not trust a clock, and must not let a deleted file's memory stop creates.

## Where a removed name lives

| Option | Cost of an unlink | Listing a directory's trash | Result |
|---|---|---|---|
| Rename into a `.Trash` directory | A transaction with one partition for the whole file system | Local | Not built: that partition would bound all removals. |
| One row with the inode, which holds its former parent and name | One row | Every partition must be asked, since most subdirectories are in another partition than their parent. A tree of D directories costs D × partitions requests. It also misses the removal of a link that is not the last. | Not built. |
| The name stays with the directory, the inode in its own partition | Two rows, and one each for the order | Local | Chosen. |

A removal takes about 5.3 µs to apply instead of 2.2, and the file then takes 120 B instead of 63.

The two halves expire independently. A name whose inode is gone is omitted by `trash list`, and gives an error in a restore. An inode without
its name is unreachable until it expires. Hard links need nothing special: a restore links the inode, whether it is in the trash, retained or linked.

A restore keeps the inode number, because objects are keyed by it. We expected the kernel's dead flag on a removed directory to hide a restored one
on the mount that removed it. It does not, since the mount gives the directory a new node id; `TestRestoredNamesWorkWhileTheRemovedOnesAreOpen` pins that.

## Expiry

| Option | Result |
|---|---|
| A cutoff from the leader's wall clock | Not built: a clock that jumps a day ahead would empty the trash. |
| Count session epochs, as removed inodes do | Built first. Every partition with trash then committed each 30 s for a day, and the test that idle partitions are silent saw 49 messages. `gc --retention 0` also advances those epochs. |
| Serving time in 256 steps of the retention | Chosen: one commit per 5.6 minutes by default. A row starts one step late, so it never leaves early. A change of leader loses at most one step. |

Memory is the real bound: an hour of removals at the studio's rate is 540 million inodes. A limit per partition either refuses the undo of a
full partition, or bounds nothing. So the only limit is the server's. At first it purged 1/64 of each trash per tick from 75% of its resident size;
a [budget](memory-accounting.md) has replaced that.

## Who may restore

Checking the directory's present mode would reveal what was removed while it was private. Storing its former mode would not cover its ancestors. The entry stores
the remover and the directory's owner instead, who could both have renamed the file. The file's owner is not among them: an unlink does not read a remote
inode, and the rule must not depend on placement.

## Repeating a restore

The first version deleted an entry when it restored it. An independent tester interrupted a restore beside a directory that a job had created again. The repetition
reported success and restored nothing more, and by reading it would have brought back earlier versions of directories. A restored entry now stays, marked, until it
expires, so the latest version of each name is known, and so is the suffix under which it returned.

## The times of directories

Each entry has its directory's modification time from just before the removal. At first every restore set the lower of that and the present time. A shared transaction
merged those steps and kept only one, which failed 2 of 90 runs, and a wall clock that went back during the removal defeated the rule. Now the earliest entry sets the time, and the others leave it.

## After a recovery

A recovery can undo the removal of a dentry whose inode another partition has already moved to its trash. An independent tester then restored that inode through
a later entry: it had two names and one link, and removing either name took the file from both. `fsck` now counts such a dentry as a surplus name, and its repair takes the inode
from the trash, before the recovered partition removes any name. Purging the trash after a recovery would also have been safe, but it may hold the only copy.

## In dumps

The first dumps emptied the trash, so a restore from a backup lost the undo. Now its rows are records, with their sequences and the partition's age. Time in a file does not count, as
time without a leader does not. A loading partition purges no inode, since a repeated chunk would bring back its extents without it.

## `rm -r` was slower than its undo

It allowed 4,096 unlinks in flight for the whole tree, which is four directories, so most partitions were idle. That bound now holds per directory, and the tree has 32,768. Three alternating runs with
500,000 files on a loaded machine: 3.4, 4.9 and 5.2 s before, and 2.7, 2.7 and 2.3 s after; with a snapshot 4.2, 4.5 and 4.0 against 3.9, 2.7 and 3.3. The restore took 2.0 to 3.0 s.

## Not built

- Merging a removed directory into a new one of the same name. The entry and the new dentry would be in different partitions.
- A purge of one path.
- `fs upgrade-contents` purges the trash, because its scan does not examine those files.

## Timings on a contended host

Before the figures in `docs/performance.md`, three runs fell on a host that withheld about half of the CPU time. With 1 million files, `rm -r` took 13 to 25 s,
`trash restore` 8.6 to 11.6 and `trash purge` 3.6 to 4.7. A saturated frame took 701 to 1,057 µs with the trash and 857 to 989 without, which shows nothing.
