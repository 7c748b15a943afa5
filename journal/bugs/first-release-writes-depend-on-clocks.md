# A restore depends on clocks for the writes of mounts of the first release

## Found by

A developer, a model.

## Symptom

No newer mount responds to `dump`, whose clock is ahead of the storage's. A file that is rewritten within that difference shows its later
bytes in the restore.

## Cause

Such a mount neither responds to `dump` nor [records a time](unanswered-dump-depends-on-clocks.md) of the storage in the metadata.

## Open

A write one minute after the dump on storage that is two minutes behind leaves the same dump and the same content file as a write one minute
before it on storage with the right time. The inode's modification time cannot tell them apart: it is by a third clock, and `utimensat`
sets it. Refusing both would refuse every file of such a restore. One running mount of this release ends the dependence.

## Cost

None.

## Test

`TestKnownBugFirstReleaseWritesDependOnClocks`

## Outcome

Mechanism replaced in c6f58a9e, by [immutable objects](../mount-on-immutable-objects.md): no content file is written any more, and [an upgrade](../contents-upgrade.md) excludes the mounts of earlier releases (`TestUpgradeExcludesTheMountsOfTheRelease`).
