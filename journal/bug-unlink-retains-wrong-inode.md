# An unlink that races with a rename deletes an open file

## Found by

A review of the code by a model.

## Symptom

A mount unlinks a name onto which another client has just moved a file that this mount has open. Writes to that file fail with
`ESTALE`. Reads continue.

## Cause

The request names the inode to retain, which is that of the kernel's earlier lookup.

## Fix

None, and none was tried. The unlink or rename would have to be conditional on that inode, which needs a new field in the log and in
the Go API.

## Test

`TestKnownBugUnlinkRetainsWrongInode`.
