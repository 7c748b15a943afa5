# Every root had a false name, and file handles went stale

## Found by

An independent tester of the mount, a model.

## Symptom

`.go-fuse-epoll-hack` existed in every root, and hid a real file of that name. `open_by_handle_at` gave `ESTALE` for an existing file
once the kernel had evicted it.

## Cause

go-fuse answers for that name by itself. The kernel issues handles for any FUSE file system, but can resolve them only from its cache
unless the file system looks up `.` and `..` by node id.

## Fix

go-fuse sees another node id in the requests with that name. The mount sets `FUSE_NO_EXPORT_SUPPORT`, so no handle is issued. Real
handles would need lasting node ids, which the aliases of directories are not.

## Cost

The kernel's NFS server cannot export a mount. Kernels before 6.9 lack the flag.

## Test

`TestRootHasNoPhantomName`, `TestFileHandlesAreRefused`.
