# The kernel keeps a stale size after an open or a lock

## Found by

An independent tester of the mount, a model.

## Symptom

`lseek(SEEK_END)` and `write` under a lock lost 128 of 3,000 synced records beside readers with `LOCK_SH`, and 17 of 3,315 after an
`open` beside `stat` calls. SQLite reported a malformed database. Under a lock, `sendfile` ended at a former size.

## Cause

The kernel discards the reply to a GETATTR if an invalidation or another reply came after the request, and uses its former size. Every
poll of a waiting lock invalidated the inode, and a `stat` was answered with the older size of its lookup. `sendfile` sends no GETATTR
at all.

## Fix

A granted lock invalidates the inode only if its `ctime` has changed, and raises the kernel's size with NOTIFY_STORE. A store of no
bytes has no effect, and one of a real byte could overwrite a mapped write, so the byte is unreadable. An unlock invalidates only after
a write lock on a file with cached pages. Every `stat` asks the server.

## Cost

One server read per granted lock. Shared locks are therefore held longer, so
readers that lock without a pause starve a writer more easily.

## Test

`TestSeekFindsEndBesideReaders`, `TestLockRaisesKernelSize`.

## What remains

The kernel computes the offset after an append from its own size. Without a lock, `lseek(SEEK_CUR)` then misses other mounts' appends.
`TestKnownBugOffsetAfterAppend` shows it.

A reply to a WRITE has no offset, and `lseek(SEEK_CUR)` sends no request. One attempt raised the kernel's size and returned `EINTR`, so
that the call would be repeated with the right offset. stdio does not repeat it: of two `seq` commands that appended 300 lines each, one
failed and 300 lines were missing. It was discarded.

## Outcome

The offset is still open. c6f58a9e made its test an ordinary one that accepted this behaviour. It is an expected failure again: `TestKnownBugOffsetAfterAppend`.
