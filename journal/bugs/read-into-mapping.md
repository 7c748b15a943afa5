# A read into a shared mapping loses pages

## Found by

An independent tester of the mount's fixes, a model.

## Symptom

A program copied a file with `read` into a mapping of the target, and `fsync`. Beside a loop that opened the target, half of the copies
had a page of zeros.

## Cause

A [direct](reader-gets-zeros.md) read pins the pages of its buffer. Each `open` dropped them from the page cache, so the reply went
to pages that were never written back.

## Fix

For a file that may be mapped for writing, the mount follows the inode's `ctime` through its own commits. An `open` or a lock drops the
pages only after another change.

The kernel also drops them in each `mmap` of a direct handle (`fuse_file_mmap`), with no request. So before it replies to a read whose
buffer is a shared mapping of any rangefs mount, the mount stores each page in that buffer with `process_vm_writev`, and reads it back. That
faults in any page that was dropped. Cached handles would avoid the pinning, but bring back the zeros.

## Cost

One server read at the first fault of such a file. While the mount has cached pages of a file that is open for reading and writing,
each read inspects its caller with four system calls. Otherwise it first took three to find that the caller has no shared, writable mapping:
on a busy machine, 30 to 50 µs more for 4 KiB, and 70 to 90 µs for 128 KiB. [A later entry](../data-throughput.md) reduced that. A read into a mapping is copied three times; before Linux 6.11, every such read is.
As during an invalidation, a mount that is killed during that fault can wait for its own reply, until its watchdog aborts the connection.

## Test

`TestReadIntoMappingSurvivesOpens`, `TestReadIntoMappingSurvivesOtherMappings`, `TestReadIntoMappingOfOtherMountSurvivesOtherMappings`.

## What remains

A READ request has no address. The mount cannot find the buffer of an asynchronous read, or of a caller that it may not trace. Before
Linux 6.11, which has `PROCMAP_QUERY`, it does not look for mappings of other mounts. `TestKnownBugInvisibleReadIntoMappingLosesPages` runs the second case.

With cached handles, that test passed 5 of 5 runs, and `TestReaderOfLogGetsNoZeros` failed 4 of 5. The mount cannot fail only the affected reads
either: the kernel pins the buffer before it sends the READ, and the write-back of a pinned page equals any other.

Of 20 mounts that were killed in `process_vm_writev` or `process_vm_readv`, none hung. With the [watchdog](killed-mount-never-exits.md) killed too, 3 of 20 did.

Two more ideas were rejected on paper. A pinned page is dirty, so its drop follows a write-back with no changed byte, and the mount could fail the invisible reads that
overlap one. But a program that stores zeros over zeros causes the same two requests, and its neighbours' reads must succeed. Delaying that write-back, and then fetching the
page with `NOTIFY_RETRIEVE`, needs the end of a read whose request has not been sent yet.

## Cached handles for only some files

A further attempt gave an invisible caller a cached handle only if it opens for reading a file that this mount has open for reading and writing. The `mmap` of such a handle drops nothing.

| Variant, two runs each | The test of the known bug | Reads of a growing and truncated log that had zeros |
|---|---|---|
| Direct handles | Lost pages in both | 0 of 137 |
| Cached handles for those files | Lost none | 88 of 108 |

It was discarded: plain reads of a log would return wrong bytes, and the `mmap` of a writable or an earlier descriptor would still drop the pages.

## What the kernel leaves

- `fuse_file_mmap` calls `invalidate_inode_pages2` for every handle with `FOPEN_DIRECT_IO`, before it looks at the kind of mapping. No flag of the handle or the connection skips that, except passthrough and DAX, which take the pages from the mount.
- The only request is the write-back of `fuse_launder_folio`. That function returns only a failure to queue the request, so no reply keeps the page.
- So the mount can only refuse the READ, with `EINTR`. A pinned page may also have changed bytes, and the READ names neither its buffer nor the time of its pinning. Every write-back of any file would then have to fail the next invisible READ
  of each handle, and a read beside a program that keeps mapping would never end. That was not built.
