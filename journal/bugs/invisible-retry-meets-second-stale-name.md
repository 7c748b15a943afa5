# With `cache-timeout`, an invisible `open` gave `ESTALE` after one replacement

## Found by

An independent tester, a model, in its review of [the refusal of stale names](invisible-cached-open-is-stale.md).

## Symptom

A caller outside the mount's PID namespace had read `file` and listed `file.new`. Another mount renamed the second to the first. The next `open` of `file` failed, in 10 of 10 runs.

## Cause

The first OPEN was refused for the stale name `file`. The kernel's only retry reached the other inode, and was refused for its stale name `file.new`.

## Fix

The lookup of a name that was just refused first verifies and expires the other cached names of its inode. The OPEN then follows their refusal time, and passes.

## Still open

If such a caller has looked `file.new` up in the last second, the retry's lookup may be the target of a rename between those names. It gets an alias, whose OPEN fails.
Without the alias, the kernel would report success for that rename without a request, so that two machines could claim one file. The errno is the lesser fault.

## Test

`TestInvisibleCachedOpenFollowsARenameOfAListedName`; `TestKnownBugInvisibleCachedOpenAfterRenameIsStale` for the remainder.
