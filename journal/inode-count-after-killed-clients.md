# The inode count after clients were killed

## Problem

In three recorded runs with killed clients, the final count of inodes differed from the reachable ones, although `fsck` was clean. That could be a leak.

## Experiment

A developer, a model, ran four servers as real processes, with two file systems. For half a minute, clients created files, moved them between partitions
and removed them, while 80 clients and 6 servers were killed. In one file system the clients retained what they removed for up to 30 ms. Then every
server was killed and restarted.

| Seconds after the restart | 5 | 45 | 60 | 75 | 90 | 100 |
|---|---|---|---|---|---|---|
| Unreachable inodes, with `UnlinkAndRetain` | 83 | 83 | 78 | 14 | 8 | 0 |
| With `Unlink` | 0 | 0 | 0 | 0 | 0 | 0 |

`fsck` was clean each time.

## Decision

This is no leak. The count includes the inodes that a killed client has retained, until its session expires after 60 to 90 s of serving time.
A checker must wait that long before it compares the counts. The three runs themselves were not repeated.
