# A `link` could get `ENOENT` for an existing source

## Found by

A review of the project's records, by a model.

## Symptom

The suspected trigger was a link that stalls in the kernel. That never showed: one that was stalled for 1.5 s, while another name was unlinked beside three lookups,
succeeded in 20 of 20 runs. The real trigger is a writer. While a mount wrote a file, another added a name, and the first removed it. Then 148 of 200 links failed.

## Cause

`fuse_entry_unlinked` decrements the count that the kernel has stored, and `vfs_link` refuses a count of zero without a request (Linux 6.12). The kernel stores no reply
that overlaps a write, so it missed both the second link and each correction. The mount also protected the count for only 1 s after a lookup.

## Fix

The removal of one of several names of a file that is written here uses an alias, so the real count stays. The protection lasts while its thread is in `link`.
An alias for every `link` would make the kernel discard the source's dentry, which detaches a bind mount on it and marks its open descriptors as deleted.
A tester found that the removal did so even if the kernel then refused it. Such a call now gets no alias (`TestRefusedRemovalKeepsDentryOfWrittenFile`).

It is open for callers whose system call the mount cannot read. The lookup of an `unlink` then equals that of an `open`, which
[must not get an alias](hard-link-alias-loses-mapped-write.md), and no notification sets a link count.

## Cost

A read of `/proc` in each lookup of such a file. Its removal sends no `IN_ATTRIB`.

## Test

`TestLinkBesideWritesKeepsItsSource`, `TestStalledLinkKeepsItsSource`, `TestClaimLastsWhileItsThreadIsLinking`, `TestKnownBugInvisibleLinkLosesItsSource`.

## A link that has already found its source

It was known by reasoning, and a test then failed in every run: a `link` finds its source and stalls, another client adds a name, this mount removes that name beside
a writer, and the link resumes before the count is stored again. The lookup of a removal now marks every link of that file that is in progress. The permission check
of the new parent, the last request of such a link, fails with `ESTALE`, and the source of the kernel's retry gets an alias. A link that has already passed that check
runs before the removal gets its reply.

Failing the check of the source instead did not work: `may_linkat` ignores that error. That check also waited for 5 s for the child process, which needed the lock of
the root that the link held. It no longer waits. `TestLinkBesideRemovalOfRemoteLinkKeepsItsSource`.

## Outcome

Fixed in c6f58a9e: `TestInvisibleLinkBesideWritesKeepsItsSource`.
