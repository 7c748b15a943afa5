# A concurrent `touch` discards mapped writes

## Found by

An independent tester of the mount, a model.

## Symptom

Beside a loop of `utime` or `link`, up to 98 of 1,266 stores under a lock to records that another mount had appended were lost.

## Cause

The kernel adopts the size in a SETATTR or LINK reply when its caller wakes, even after a later size, and truncates its pages to it.

## Fix

Before a lock or a `stat` raises the kernel's size, it waits until that caller has run. At first that ended 2 s after the reply, like the
[other such waits](../mount-kernel-races.md), and a caller that got no processor for that long restored the former size. It now has no bound. A caller outside the mount's PID namespace cannot be observed, but holds the kernel's lock of the inode until it has
applied the reply. So the mount opens that inode [through its own mount point](kernel-size-misses-truncation.md), and makes a call that takes
the lock and fails.

## Cost

Such a lock or `stat` can wait for two of those calls, and a scheduler tick each, however long their callers need for that. A call from outside the PID namespace that itself holds the lock
of that inode or of the root, such as `fsetxattr`, waits for the rest of the 2 s if another mount has changed the size meanwhile.

## Test

`TestLockKeepsSizeBesideAttributeChanges`, `TestLockKeepsSizeBesideInvisibleAttributeChanges`,
`TestLockKeepsSizeBesideStarvedTruncation`, which failed 2 of 3 runs with the bound.

## What remains

Outside the PID namespace the bound of 2 s stays: `TestKnownBugStarvedCallerRestoresFormerSize`, in 2 of 5 runs. Without it, the calls just named
would deadlock, since their GETATTR equals that of a `stat`. An [attempt](setxattr-waits-for-own-lock.md) to get the lock ahead of them failed.

## The fix for invisible callers

The bound is gone. A change without a thread id lasts until the mount has passed through the inode's lock, until a request whose caller holds that lock,
or until FORGET. What differs is what the waiting request does:

| Request | Can its caller hold the inode's lock? | It waits |
|---|---|---|
| A lock; the first `open` for reading and writing | No | Without a bound |
| GETATTR | Yes, in `setxattr` | 2 s. It then fails with `ESTALE` if the file has writable pages. Otherwise it succeeds. |
| The READ of a page after such a success | It holds a page for which the starved caller may wait | 2 s, and then fails |

Failing every such GETATTR would have broken `fchmod` followed by `fsetxattr` beside an appender, in programs that map nothing. A reply with the former size would
be a stale `stat`. A reply that the kernel does not store would still lose stores to the last page.

`TestLockKeepsSizeBesideStarvedInvisibleTruncation`, `TestInvisibleSetxattrOfMappedFileLosesNoStore`. `TestPageReadIsRefusedUntilAnOvertakenChangeHasExpired` tests the refusal of a READ, without a kernel.

## The fix for a covered mount point

An unprivileged mount cannot open an inode once its mount point is covered, so it kept the bound. A descriptor of its root would keep `umount` from succeeding.
But `fuse_reverse_inval_entry` locks the parent that a notification names before it checks that this is a directory. So the mount now expires an entry "in" the file, which
waits for the lock and then fails with `ENOTDIR`. No interface promises that order. So other mounts keep their path, and this one still waits its 2 s first.

`TestLockKeepsSizeBesideStarvedTruncationInCoveredUnprivilegedMount` failed 3 of 4 runs without the fix. Its mount runs as root, with a seccomp filter that refuses `fsopen` as the kernel does for other users.
