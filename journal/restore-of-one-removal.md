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

## Cost

5 bytes in each trash entry, and 11 more for a directory. An rmdir takes one more lookup, because the client needs the directory's inode number.
Each response states the cluster version in 3 bytes, since a server of version 3 refuses a mutation with an unknown field. A mount reads the status of each new thread of root too, for its process id.

## Limits

- An interrupted `rm -r` and its repetition are two removals. Nothing tells the first from `ls; rm FILE`.
- Callers that the mount cannot see count as one process. A listing by one of them ends the stalled removal of another, and their journals are not marked.
- Two clients that empty one directory together count from the start of the one that removes it.
