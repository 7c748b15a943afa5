# `fsck --link-orphans` skips an orphan that keeps changing

## Found by

An independent tester, a model.

## Symptom

Orphans remained after four runs under load. The test shows one cause; that run was not repeated. Each run also restores only one link
per inode.

## Cause

The link requires the change time of the cut, so that two repairs cannot add the same link twice. Any other change refuses it too, and
`fsck` reports the skip.

## Open

No fix was tried. A retry with the current change time would let concurrent repairs create more names than links, after which an unlink
deletes a named file. A count of repairs in the inode would change the format.

## Test

`TestKnownBugChangingOrphanIsNotLinked`.

## Outcome

Fixed in 229d1579: `TestChangingOrphanGetsEveryMissingName`.
