# A concurrent `touch` discards mapped writes

## Found by

An independent tester of the mount, a model.

## Symptom

Beside a loop of `utime` or `link`, up to 98 of 1,266 stores under a lock to records that another mount had appended were lost.

## Cause

The kernel adopts the size in a SETATTR or LINK reply when its caller wakes, even after a later size, and truncates its pages to it.

## Fix

Before a lock or a `stat` raises the kernel's size, it waits until that caller has run. Like the [other such waits](mount-kernel-races.md), that
ends 2 s after the reply. A caller outside the mount's PID namespace cannot be observed, but holds the kernel's lock of the inode until it has
applied the reply. So the mount opens that inode [through its own mount point](bug-kernel-size-misses-truncation.md), and makes a call that takes
the lock and fails.

## Cost

Such a lock or `stat` can wait for two of those calls, and a scheduler tick each. A call from outside the PID namespace that itself holds the lock
of that inode or of the root, such as `fsetxattr`, waits for the rest of the 2 s if another mount has changed the size meanwhile.

## Test

`TestLockKeepsSizeBesideAttributeChanges`, `TestLockKeepsSizeBesideInvisibleAttributeChanges`.

## What remains

A caller that gets no processor for 2 s still restores the former size: `TestKnownBugStarvedCallerRestoresFormerSize`, in 2 of 5 runs. Without
the bound, the calls just named would deadlock, since their GETATTR equals that of a `stat`.
