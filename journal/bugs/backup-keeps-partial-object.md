# An incremental backup kept half-written objects

An independent tester copied the data directory beside a writer with `rsync --ignore-existing`, took a dump, and copied again. 15 of 40 files of that backup gave `EIO`, and no later copy mended them.

An object was created under its final name, and then written. It is now written under another name, flushed, and renamed.

- The temporary name is the key of another object of the same inode. So every release's sweep deletes what a crash has left, and the name is on the same export.
- The rename precedes the sync. After it, the sync of the directory would be a second commit of a local journal. What a power loss truncates was never acknowledged, so nothing references it.
- `O_TMPFILE` was not used, since NFS lacks it.

It costs a rename and the close of a duplicate for each object. On NFS that is one more synchronous request, and a lookup, since NFS refuses `RENAME_NOREPLACE`.

Test: `TestObjectGetsItsNameOnlyWhenItIsComplete`.
