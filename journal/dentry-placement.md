# Where dentries and inodes live

## Problem

A frame is one or three mutations and ten reads, nearly all on a (directory, name) pair. Whatever touches two groups
costs two or three commits instead of one, and needs a protocol for a failure in between.

## Options

| Option | Create | Stat | Listing with attributes | Weakness |
|---|---|---|---|---|
| Dentry with the parent, inode on any open partition (CubeFS, CurveFS) | 2 commits if not atomic; 3 with two-phase commit | 2 reads | 1 read, then 1 per partition | Orphans, or the cost of a transaction on the hottest path |
| Dentry hashed by name (FalconFS) | 1 commit | 1 read | every partition | Listings and rmdir grow with the cluster; no stable inode range |
| Both with the parent, fixed shards (TernFS) | 1 commit | 1 read | 1 read | A directory never outgrows its shard |
| Both with the parent, with overflow (chosen) | 1 commit | 1 read | 1 read | A directory's dentries stay on one group |

The other projects' rows come from reading their source and documents. Only the last option was built.

## What the first option would cost here

The overflow path is the first option, made atomic, so it gives a measurement. In one directory, on a loaded machine,
batched creates ran at 155,000/s while they were local and at about 45,000/s once they overflowed, and a listing with
attributes fell from 790,000 to 130,000 entries/s. Both figures are from before the overflow path was batched. CubeFS's own
measurement on the reference machine shows the same ratio: 21,400 creates/s without transactions, 3,700 with them.

## Decision

A file's inode is allocated in its parent's partition until that is full. Directories are what spreads the load
(`directory-placement.md`). The price is that one directory is bound by one leader; entries pack all waiting commands, so
that leader still commits well over 100,000 creates/s.

The inode was not embedded in the dentry. That would save the second tree lookup of a stat (0.7 µs cold) and the
150 nearby seeks of a listing, but hard links, renames across partitions and calls by inode number would each need a
second form. Not measured.
