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
An `open` [cannot use an alias](hard-link-alias-loses-mapped-write.md), and ends that time. So a rename was still skipped if its thread stalled for 1 s between its lookups,
or if another opened the new name between them.

The first version [took some hard links for moves](private-hard-links-are-stale.md).

## Cost

A table entry for each file that such callers have looked up. In that second, `connect` fails once with `ESTALE`, and an `O_PATH` descriptor or an inotify watch gets the alias.

## Test

`TestRenameOutsideThePIDNamespaceIsNotSkipped`.

## An `open` between the lookups

I had argued that the two lookups equal those of two `open` calls, so that no fix exists. But a rename holds the lock of the source's directory from before its first lookup, and `fuse_reverse_inval_entry` takes that lock for any name.
So the mount now sends that notification before it ends an alias. Beside a loop of `open`, false successes fell from 18 of 2,726 renames to 0 of 11,127. The `ESTALE` of those opens fell from 17% to 7%.

It costs one notification for each refused alias. The wait ends after 1 s, since a truncation holds a lock that the rename may need. `TestInvisibleRenameIsNotSkippedBesideOpens`.

## What remains

A rename is skipped if it or the mount stalls for 1 s between its lookups. `TestKnownBugInvisibleRenameIsSkipped` showed it in 5 of 20 runs. Neither of these was built:

| Option | Why not |
|---|---|
| An alias after a move of any age | inotify watches and `O_PATH` descriptors of every moved file would get the alias. |
| Replace the 1 s by that notification, sent for each directory with recent lookups | It would take each busy directory's lock exclusively once a second, and block a thread for each one in a lost partition. |

## 32-bit programs

An independent tester, a model, found that two i386 programs both renamed one file, for 72 of 600 jobs. Their system call is readable but has another number, so it passed for neither a rename nor an unknown call.
Such a caller now gets the alias of an unknown one: 0 of 600. `TestRenameOf32BitProgramIsNotSkipped`.
