# The upgrade from content files

## Problem

Mounts of the earlier releases write and delete content files directly, and a read-only one holds no lock on the store. Once a file has extents, its
content file is a former version, which such a mount must never show. The released programs cannot change, so only what they already check can stop them.

## What stops an earlier mount

| It would | Stopped by |
|---|---|
| Start | A suffix after the store id, which fails its pattern. The error prints the suffix, so that is a sentence. |
| Keep writing | The upgrade takes `mounts.lock` exclusively, and tests `reclaim.lock`, which the first release also holds. |
| Open, create or reclaim a content file | Each directory `XX` moves to `files/XX`, and a regular file takes its name. |
| Read through an open descriptor | It pins each open file in `open.lock`. The upgrade waits for no pins, before and after the move. |
| Read without a pin | `owner.json` is deleted, which its monitor takes for a rollback within 3 s. |

Options that were dropped, on reading the released source:

- Only moving the directories. The released mount takes `ENOENT` for a file that was never written, and acknowledges a deleted inode whose content file is absent, which
  would leak it. `ENOTDIR` is an error everywhere.
- Renaming the whole store, one atomic step. The monitor then cannot read `owner.json`, only warns, and open descriptors keep reading.
- Relying on the rollback check alone. It needs a wait by the clock, and a mount that started less than 3 s ago has no generation to compare with.

An NFS client can reach the moved directories through cached names for up to `acdirmax`. The rollback check covers most of that time. This was not run on NFS.

## Files with a size and no layout

They are sparse, or the first release imported them; nothing tells which. A rule in the read path would need to know whether an inode is from before the upgrade: a boundary
per partition, which dumps must carry. Instead the upgrade gives such files a foreign layout, for which reads already fail and a truncation to size 0 already works.
`--assume-sparse-files` removes it. The cost is a scan of the metadata, and a new change time for those files.

A file system that was never mounted has no store, and counts as new. If the first release imported it, its files read as zeros unless the operator runs the upgrade.

## Errors that must not become wrong bytes

The former layer gave `EIO` for a content file that was older than its last commit, or newer than a restored dump. The new read path compares no times. So the scan makes the
first comparison once, and a restored file system is refused as a whole; `--accept-unverified-contents` overrides both. The flag belongs to the upgrade and not to `load`,
because a file system can be loaded by the former program, or used without contents.

## Interruptions

The store id gets one suffix at the first step and another at the last. Between them earlier mounts are refused, new ones are read-only and look for a content file in both
directories, and every step can be repeated.
