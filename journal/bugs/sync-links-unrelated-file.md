# `sync` gave a file the bytes of another one

## Found by

An independent tester, a model.

## Symptom

A frame became a hard link of the copy of a texture, with exit code 0. In a second case, a link that nobody had changed got the bytes of a later version of its other name.

## Cause

The table of links was keyed by device and inode number, which ext4 reuses at once. And the first copy was recorded for the inode of the `lstat`, although the open could find another.

## Fix

The key also has the type, the size, the modification time and the birth time, and a file with one link never uses the table. An open that finds another inode reports a change.

## Test

`TestReusedInodeNumberIsNoHardLink`, `TestReplacedNameIsNotCopiedForItsFormerInode`.
