# Which names belong to a removal

## Problem

`trash restore` of a removed shot brought back the latest version of every name that had ever been removed in it. SQLite commits by
unlinking its journal, so the restored journal rolled back a committed transaction. Git got its lock files and its deleted branches.

The servers cannot tell these apart. "Create the journal, unlink it, unlink the database, remove the directory" is a commit followed by
`rm -r`, and also the `rm -r` of a crashed database, whose journal must return.

## Options

| Signal | Result |
|---|---|
| A gap between the removal times | Rejected. It compares the clocks of several servers, and a failover or a large subdirectory leaves gaps inside one `rm -r`. |
| The remover's client id, and no later create in the directory | Rejected. The journal's unlink is the last step of a commit, by the same client. |
| The remover's process alone | Rejected. One Python process commits and then calls `rmtree`. A hidden caller has no id. |
| A flag on the first unlink of a removal | Rejected. With unlinks in flight together, the flagged one may apply late, or fail. |
| A listing: every recursive removal lists a directory before it empties it | Chosen. |

## Design

The client keeps the latest removal of each directory: a random id and a count. Each unlink and rmdir carries the id, and an rmdir also the id and the count of
the removal that emptied its directory. A listing ends the removal if that has been idle for 500 ms on the client's own monotonic clock. A slow removal
without a listing stays one. So does one whose idle directory is listed by `du` while a subdirectory is being emptied.

A restore starts at the first entry with the directory's inner id. The count shows whether the memory limit has purged some of them.

The idle time does not help a commit that directly precedes the removal, or `--since` on a directory that exists. So a mount also marks a file as temporary
if one process creates and removes it without listing its directory in between. `--all` gives the former behaviour.

## What the first version got wrong

An independent tester found four ways to a partial tree and one to a rolled-back transaction.

| First version | Result | Now |
|---|---|---|
| Any listing ended an idle removal | `ls` beside an `rm -rf` that waited for a paused server cut off up to 253 of 360 names. | A process goes on with its removal unless it has listed the directory itself. |
| A directory without a record counted as empty | Half of 17,000 files stayed in the trash after the table had evicted their records, and all after `xargs rangefs rm`. | A start needs a listing. Without one, the restore takes every name. |
| Threads, and a listing by any thread cleared the mark of a temporary file | `ls` during a transaction brought the journal back. | Processes, and only the creator's listing. |
| All hidden callers were one thread | Their ordinary files counted as temporary. | They have no temporary files. |

## Interrupted and concurrent removals

An `rm -r` that was interrupted and repeated was two removals, and two mounts that ran it at once made one each. The restore took only the last. This page had claimed that nothing tells the
first run from `ls; rm FILE`. Something does: there the process that lists is not the one that removes.

| Signal | Result |
|---|---|
| The runs are close in time | Not built. A repetition can come the next morning, and `rm FILE` a second before. |
| The exit status or the command line of the remover | Not built. FUSE has neither, and a run also ends with its machine. |
| An unlink of the last run gave `ENOENT` | Not built. It misses an interruption, and the kernel's lookup usually fails before the unlink. |
| The directory did not change between the runs | Rejected at first, since a job that still writes is a reason to repeat `rm -r`. That was wrong; see below. |
| The remover itself has listed the directory | Not enough: `git branch -D` does, and so does a nightly `find -delete` from the root. |
| It has listed the same chain of directories as the last run, and skipped no file | Chosen. |

Each entry has a *depth*: the count of consecutive directories, from its own upwards, which its remover had listed. The first page of a listing names the parent for that. Two runs from the same
top directory have equal depths everywhere, also in a subdirectory that only one of them reached, so each directory decides by itself, and a resumed restore decides alike.

A run has skipped a file if any later one removed a file with an earlier name. Above 10,000 entries, which GNU `rm` sorts by inode number, it must have skipped one in that order too. The directory must also be unchanged since the run,
which its modification time in the entries shows. The first version lacked that condition and always required both orders, and so [revived a journal](bugs/restore-revives-earlier-removals.md). A skipped subdirectory is no evidence, since `rm -r` goes on after one that it may not change. `rangefs rm -r` has several pages in flight, and so
declares itself instead. A process that has created a file in the directory gets no depth, or the restore would bring back every checkpoint that it had rotated.

The measurement used two mounts, and trees with SQLite in two journal modes, Git after `gc`, saves by rename, and earlier removals by `rm`, `rm -r` and `find -delete`. One or two of `rm -rf`, `find -delete`,
`shutil.rmtree` and `rangefs rm -r` were killed at a random time, one to three times, before one or two of them finished. Two restores then overlapped, and in every second round the first was killed.

| | Trees that differ | Rounds with a partly removed tree |
|---|---|---|
| Before | 22 of 30 | 20 |
| First version | 0 of 90 | 67 |
| With the unchanged directory | 1, in a run that timed out: the times of a batch passed for a new name | |
| Now | 0 of 61 | 51 |

## Exact records of creations

The creations were in a hashed table of 4,096 slots, so that 3,000 creates by other processes unmarked 6 of 10 open journals. A larger table, or one for each process, only moves that limit: one transaction can
span an import of any size. A record now lasts until the kernel forgets the inode, which it cannot while the file is open, and then for 4,096 further ones, since a lock file may be closed.

## Cost

5 to 9 bytes in each trash entry, and 11 more for a directory. A mount keeps three small map entries at most for each file that it has created and the kernel caches. An rmdir takes one more lookup, because the client needs the directory's inode number.
Each response states the cluster version in 3 bytes, since a server of version 3 refuses a mutation with an unknown field. A mount reads the status of each new thread of root too, for its process id.

## Limits

- A selective remover that starts at the same directory, and takes only the first files of some directory, makes the calls of an interrupted `rm -r`. Its names return.
- Above 100,000 entries GNU `rm` proceeds in batches, so its interrupted run follows neither order, and stays a removal of its own (by reading).
- If a directory gets a name, loses one by a move, or gets another time between two runs, or during the first, its earlier names stay in the trash. So do those of a first run if the mount lists over 8,192 other directories during the last.
- A remover on a mount that works on one directory with several threads can leave gaps when it is interrupted. That run stays a removal of its own.
- A restore does not notice that the trash has lost names of an earlier run, except in the directories which that run removed.
- Callers that the mount cannot see count as one process. A listing by one of them ends the stalled removal of another, their journals are not marked, and their runs are not joined.
