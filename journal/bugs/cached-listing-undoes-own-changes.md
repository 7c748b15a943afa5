# With `cache-timeout`, a listing restored attributes from before this mount's changes

## Found by

An independent tester, a model.

## Symptom

A program read a part of a directory, another ran `setfacl`, `mkdir` or `touch` on later entries, and the first read on. `stat` then gave the former mode, link count or times, and `chmod u+x` stored that mode.

## Cause

The rest of the listing came from a page that was read before those changes. `replyLog` knew only replies with attributes, and only the permissions of a directory.

## Fix

Each mutation records its inodes there, and a listing gives the kernel no entry that has changed since its page was read.

## Test

`TestCachedListingKeepsOwnChanges`.
