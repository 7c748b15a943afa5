# `open` with `O_CREAT` gives `ESTALE` if its name twice becomes a symbolic link

## Found by

A developer, a model.

## Symptom

Another client keeps creating and removing a symbolic link. An `open` of that name with `O_CREAT` fails with `ESTALE`, and has no effect.

## Cause

The lookup finds the name absent, and the CREATE finds a link. The reply to a CREATE can only be a regular file, so the mount makes the kernel resolve the path again, which it does once.

## Why it remains

The mount cannot follow a link, whose target may be outside it. It could create the file already in the lookup of the retry. But the kernel would then check the permissions of an existing file, and refuse a create with mode 0444 for writing,
after that create has applied. That was not built.

## Test

`TestKnownBugCreateOfNameThatBecomesLinkIsStale`. The other false errors of [the kernel's races](../mount-kernel-races.md) have never shown in a run, and have no test.
