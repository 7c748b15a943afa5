# A concurrent `touch` discards mapped writes

## Found by

An independent tester of the mount, a model.

## Symptom

Beside a loop of `utime` or `link`, up to 98 of 1,266 stores under a lock to records that another mount had appended were lost.

## Cause

The kernel adopts the size in a SETATTR or LINK reply when its caller wakes, even after a later size, and truncates its pages to it.

## Fix

Before a lock or a `stat` raises the kernel's size, it waits until that caller has run. Like the [other such waits](mount-kernel-races.md), that
ends 2 s after the reply, and needs a caller in the mount's PID namespace.

## Cost

Such a lock or `stat` can wait for two of those calls, and a scheduler tick each.

## Test

`TestLockKeepsSizeBesideAttributeChanges`; `TestKnownBugInvisibleTouchDiscardsMappedWrites` for what is open.
