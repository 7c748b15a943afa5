# `open` with `O_CREAT` gives `ESTALE` if its name twice becomes a symbolic link

## Found by

A developer, a model.

## Symptom

Another client keeps creating and removing a symbolic link. An `open` of that name with `O_CREAT` fails with `ESTALE`, and has no effect.

## Cause

The lookup finds the name absent, and the CREATE finds a link. The reply to a CREATE can only be a regular file, so the mount makes the kernel resolve the path again, which it does once.

## Why it remains

`fuse_create_open` accepts only a regular file, and after an error `fuse_atomic_open` makes no second lookup. So once the retry's lookup has found the name absent, no reply helps. The mount cannot follow the link itself, whose target may be outside it.

| Attempt | Result |
|---|---|
| Answer the retry's lookup with the link that the first CREATE has found | Built, in 30 lines, and discarded. Beside a loop of `symlink` and `unlink`, errors fell from 287 of 1,703 to 94 of 1,472 calls for reading, and from 377 of 1,814 to 75 of 1,657 for writing. By reasoning, the rest had used their retry for another deleted inode, or followed a call that had. |
| Create the file in the retry's lookup, and return it there | Not built. The kernel would check the permissions of an existing file, and refuse a create with mode 0444 for writing, after it has applied. |
| Create it there, reply that it is absent, and return it to the CREATE | Not built. The mount would change the tree before it knows that the kernel permits the create, which a security module can refuse without any request. |

## Test

`TestKnownBugCreateOfNameThatBecomesLinkIsStale`. The other false errors of [the kernel's races](../mount-kernel-races.md) have never shown in a run, and have no test.
