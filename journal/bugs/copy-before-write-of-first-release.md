# A copy that lacks writes of the first release is accepted

## Found by

An independent tester of the operator's tools, a model.

## Symptom

A mount of the first release wrote between the copy and the dump. The restored file had its former bytes, padded with zeros.

## Cause

Such a mount raises no [generation](restore-over-earlier-copy.md), and commits no [time](rolled-back-data-directory.md).

## Open

The copy precedes the write, so only the dump could show it. There it is a new size and modification time, as after `touch` or an extension
through the Go API, for which those same bytes are right. The test builds its dump with `touch`. Refusing each file whose inode changed
after the last claim would refuse those too.

An experiment with the released mount confirmed that. After a copy, one file was overwritten and another truncated to its own size. Both had
the same size, a new modification time equal to the change time, and the same bytes in the copy, which were right only for the second.
Servers at cluster version 2 can [mark such a commit](restore-refuses-commits-of-first-release.md), but it has no time of the storage, so
the mark does not show whether a copy precedes it.

## Cost

None.

## Test

`TestKnownBugCopyBeforeWriteOfFirstReleaseIsAccepted`

## Outcome

Mechanism replaced in c6f58a9e, by [immutable objects](../mount-on-immutable-objects.md): no content file is written any more, and [an upgrade](../contents-upgrade.md) excludes the mounts of earlier releases (`TestUpgradeExcludesTheMountsOfTheRelease`).
