# A rename from outside the mount's PID namespace could report success without an effect

## Found by

A developer, a model.

## Symptom

Another client kept moving one file between `a` and `b`. Beside one other thread, 344 of 2,156 renames of `a` to `b` succeeded for a caller that may change nothing.
So two machines could both claim a file by renaming it.

## Cause

The kernel skips a rename whose two lookups return one node. The mount gave an alias only if the thread's previous lookup had that node. All such callers have thread id 0,
so any lookup between the two hid the first. A rename through io_uring got no alias either (from reading; not tested).

## Fix

For thread id 0, the mount keeps the latest name of each file. If the file has left that name within 1 s, lookups of the new one get another alias for 1 s.
An `open` [cannot use an alias](hard-link-alias-loses-mapped-write.md), and ends that time. So a rename is still skipped if its thread stalls for 1 s between its lookups,
or if another opens the new name between them. That belongs to [rename-refused-for-former-state.md](rename-refused-for-former-state.md).

The first version [took some hard links for moves](private-hard-links-are-stale.md).

## Cost

A table entry for each file that such callers have looked up. In that second, `connect` fails once with `ESTALE`, and an `O_PATH` descriptor or an inotify watch gets the alias.

## Test

`TestRenameOutsideThePIDNamespaceIsNotSkipped`.

## Why the rest remains

The two lookups of such a rename equal those of two `open` calls, of `a` before the other client's move and of `b` after it. Both opens need the one node that has the file's pages, and for one node the kernel
skips the rename. An alias that lasts until an `open` refuses it would close only the stall of 1 s. It was not built, because inotify watches and `O_PATH` descriptors of every moved file would then get the alias
for good. `TestKnownBugInvisibleRenameIsSkipped` opens the target in a loop.

## 32-bit programs

An independent tester, a model, found that two i386 programs both renamed one file, for 72 of 600 jobs. Their system call is readable but has another number, so it passed for neither a rename nor an unknown call.
Such a caller now gets the alias of an unknown one: 0 of 600. `TestRenameOf32BitProgramIsNotSkipped`.
