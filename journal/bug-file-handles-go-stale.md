# File handles went stale after eviction

## Found by

An independent tester of the mount, a model.

## Symptom

`open_by_handle_at` gave `ESTALE` for an existing file.

## Cause

The kernel could resolve handles only from its cache.

## Fix

No handle is issued, from Linux 6.9. See [bug-phantom-name-and-file-handles.md](bug-phantom-name-and-file-handles.md).

## Cost

The kernel's NFS server cannot export a mount.

## Test

`TestFileHandlesAreRefused`.
