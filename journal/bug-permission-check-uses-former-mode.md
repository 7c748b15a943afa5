# Permission checks used a former mode after another client's `chmod`

## Found by

An independent tester of the mount, a model.

## Symptom

For a file that the same mount was writing, 271 of 892 opens got a false `EACCES`, and `access` was wrong in both directions. In a busy working directory,
65 of 734 relative paths were refused. [`default_permissions`](bug-mount-misses-permission-checks.md) had caused it.

## Cause

The kernel checks the mode that it has stored. It drops a reply if it has handled a write, a notification or another reply since the request began.

## Fix

When a lookup finds new permissions of an open file, its writes and notifications wait until the GETATTR that follows is handled. A directory's
reply waits if it may have overlapped one with the former mode, so that a later one corrects the kernel first.

| Wrong checks | Before | After, half under CPU load |
|---|---|---|
| Written file | 153 of 600 | 0 of 4,000 |
| Busy directory | 13 of 600 | 2 of 4,000 |

The rest is open, since the mount cannot see when the kernel stores a reply. It could verify the mode by a `statx` of its own mount, but would then
hang for good if it were killed during that call.

## Cost

After such a change, writes pause for a few milliseconds, or up to three times for 250 ms. A directory reply waits for up to 20 ms.

## Test

`TestWritesDoNotHideModeChange`, `TestKnownBugBusyDirectoryKeepsFormerMode`.
