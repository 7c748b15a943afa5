# An extension shows abandoned writes while another mount writes

## Found by

An independent tester of the mount, a model.

## Symptom

One mount had overwritten byte 0 without a commit. A second wrote past the size and was killed. A third extended the file, and read the second's
bytes instead of zeros. The first release does the same.

## Cause

[The erasure](bug-extension-shows-abandoned-writes.md) is skipped while any mount holds the dirty lock, since the bytes could be that mount's.

## Open

No fix was tried. A partial one needs two more locks. One, before each first write past the size, would show that no running mount owns those
bytes. One per writer would show a crash beside running writers; without it, [writes of the first release](bug-erased-writes-of-first-release.md)
would be erased again. If the running mount also writes past the size, the bytes cannot be separated without a record of each write.

A mistake there would erase acknowledged writes, whereas these bytes are of a `write` that succeeded. No time was left to test it.

## Cost

None.

## Test

`TestKnownBugExtensionBesideWriterShowsAbandonedWrites`
