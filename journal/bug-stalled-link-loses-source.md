# A `link` that stalls in the kernel may get `ENOENT` for an existing source

## Found by

A review of the project's records, by a model.

## Symptom

Known from reasoning only. A link that was stalled for 1.5 s, while another name was unlinked beside three lookups, succeeded in 20 of 20 runs.
So did 42 links that began 1.2 s after the unlink of another name by a `SCHED_IDLE` thread beside three busy loops.

## Cause

`fuse_entry_unlinked` decrements the count of the latest reply, and `vfs_link` refuses a count of zero without a request (Linux 6.12). The
mount protects the count for 1 s after each reply, since it cannot see when a thread has handled one.

## Open

No fix was built. An alias for every `link` would close the race, but makes the kernel discard the source's dentry, which detaches a bind
mount on it and marks its open descriptors as deleted.

## Cost

None.

## Test

`TestKnownBugStalledLinkLosesItsSource`, which has not shown the bug.
