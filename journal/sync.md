# Copying trees with their contents

## Problem

`import` copies no contents, so a migration needed `rsync` into a mount. That copies one file at a time, and each file waits for
several commits and for the storage. Restoring one directory from a snapshot or a backup needed two mounts.

## Options

| Option | Result |
|---|---|
| Contents in `import` | Rejected. It only creates, from a local tree to a new directory. Every other case needs a comparison with an existing tree. |
| Several `rsync` processes on a mount | Rejected. They lose hard links between their parts, and need FUSE. |
| One walk over an interface with a local and a remote implementation | Chosen. All four directions share the comparison, the copy and the order of the metadata. |

## Decisions

- **The destination is the only state.** There is no checkpoint file. A run compares sizes and modification times, so the next one continues
  it. A file that was interrupted starts again, however large it is.
- **Every name is created by a rename,** also a new one. Writing a new file in place would save one of four mutations, but a reader
  could take a part of it for the whole. The temporary name has a random id of the run, by which a later run finds and deletes it.
- **Both listings are merged in the order of the names.** A remote listing is streamed, and a local one is sorted in memory. A name is deleted
  only after the source has listed a later one, or all, so a failed listing deletes nothing that the source has.
- **256 entries are in progress,** so that the servers commit many mutations at once, and the storage gets many `fsync` calls at once.
- **Two tables keep hard links.** One maps a source inode to its first copy. The other keeps an inode of the destination for only one of the source, since
  two names that became different files can have equal sizes and times. A row leaves once all names of its inode were met.
- **An imported file has the size and the time of its source, but no contents.** Such a file has a layout, so `sync` asks for the format of each equal file
  that has one.
- **A set-user-ID bit and an NFSv4 ACL follow the rules of `import`,** with the same code.
- **A directory is identified by its volume and its inode number.** The volume is a device, or the cluster, the file system and the snapshot, which a mount states in
  `system.rangefs.volume`. Each root has the identities of its ancestors, so an overlap is refused before any change, and the walk stops at the other root and at the data directory.
  The first version compared paths, and through a mount the name of the file system and change times. It took a loaded copy in another cluster for the original, and with a cached
  mount the original for another directory, which it then deleted. A mount of an earlier release has no such attribute, so there an equal name and number count as an overlap.
- **A local name is checked at each use.** After an open or a read of attributes, the inode must be the one that was listed.
- **A local destination ends with one `syncfs` per device.** An `fsync` of each directory would miss the attributes of its entries on some file systems.

## Figures

[docs/performance.md](../docs/performance.md) has the rates.

## Tests

`test/e2e/sync_test.go` compares trees after copies in each direction, after changes, after a SIGKILL and without privileges. `TestSyncEqualsRsync` compares chains of
interrupted copies of a changing tree with `rsync -aHAXS`. By hand, a copy
of 51,237 entries continued when one of three servers was killed, and `--verify` then found no difference. With all three killed, it exited with 75.

## Open

- There are no filters, no limit of the bandwidth, and no copy between two clusters without a mount.
- A copy within one file system copies the bytes. It could share the objects.
- While the servers are unavailable, a commit of contents waits without the limit of `--timeout`.
