# The reference data layer

## Problem

Programs need contents, but rangefs stores only a size and a layout. The layer should be small, lose nothing that was
acknowledged, and leak nothing after a crash. The choices below were made by reasoning; their costs were not measured. Only
a local disk was tested as the shared storage, so the handling of NFS follows nfs(5) and is untested.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Name of a content file | The inode number, under a random store id kept in an extended attribute of the root | A random name in the layout costs a request per open, and two first writers would race. The file system id repeats in a new cluster, whose files would show old bytes. The store id also exposes a wrong or unmounted data directory at mount time. |
| When the layout is set | After the content file is created and before the first write | At close it would save a commit, but a crash would leak data. At create, every empty file would pass through the queue of deleted inodes. |
| Size | Committed at close, fsync, a lock request or a local `stat`, and only upward | A plain size change lets the last of two writers truncate the other, so the servers got a grow-only flag. Overlaying a local size and time on `stat` gives a modification time that changes again at close, which git would see as a change. |
| `O_APPEND` | The mount picks the offset, with one read of the size after each commit | The kernel's offset comes from its cached size. With it, appends of two mounts under `flock` overwrote each other in the test. |
| Locks | Taken on the content file, one descriptor per owner | Kernel-local locks would pretend to succeed. `ENOLCK` everywhere is honest, but stops programs that need locks. A lock service in the servers is a much larger feature. Because POSIX locks end at any `close`, `FOPEN_NOFLUSH` is used only without a data directory. |
| Who reclaims | The one mount that holds a lock file in the store, every 2 s | A pass reads every partition, so 3,000 mounts must not each make it. |
| No data directory | Writes fail, and files use direct I/O | With the page cache, a write through a shared mapping would be accepted and dropped later. |

## Crash

With 1,000 files open and unlinked and the mount killed, the inodes were gone after 84 s, and the next mount removed the
contents. A crash between the creation of a content file and the layout leaves an empty file.

## Truncation

The first version committed the size and then shrank the content file, since the server checks the permission. If the second
step was lost to a signal, a crash or a storage error, a later extension showed the former bytes.

| Option | Verdict |
|---|---|
| Trim the content file before each extension | Destroys the uncommitted writes of another mount. |
| A marker in the data directory that the next opener resolves | An abandoned commit can apply after the marker is gone. |
| Check the permission in the mount, shrink and sync the content file, then commit (chosen) | A failure leaves the old size, with zeros in the range that the caller asked to discard. A signal ends the wait but not the commit. |

It adds a server read to each truncation, and an fsync if bytes are discarded; neither was measured.

## Truncation by the Go API

The API shrinks a file without its contents, so a later extension showed the former bytes.

| Option | Verdict |
|---|---|
| Refuse to shrink a file that has a layout | Breaks a documented call. |
| A new field in the inode | The flags byte is full, so it needs a new format. |
| The next opener truncates the content file | Destroys the uncommitted writes of another mount, and a read-only mount cannot. |
| The servers record the discarded range in an unlisted extended attribute; readers mask it and writers erase it (chosen) | No new format, and dumps carry it. |

The request asks for the record, so that older log entries apply as they did. A writer erases before its first write after a
commit, which costs one server read. If the truncation comes later, the commit fails with `EUCLEAN`, and the writer erases all
but its own ranges. So uncommitted writes take effect after a truncation that overlaps them, unless a second mount writes to the
file at that time and commits first; then they take effect before it. A reader asks only if the file has extended attributes.
