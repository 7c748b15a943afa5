# A copy of a data directory of the first release is refused on storage without creation times

## Found by

A developer, a model.

## Symptom

The mount of the restored file system needs `--adopt-data-dir`, although it has its own copy.

## Cause

Only [creation times](copy-of-first-release-refused.md) show that such a directory is a copy.

## Open

The first release records neither a path nor an inode number of its directory. What remains are change times, which `chown -R` of the
original renews in the same way. Accepting that would let two file systems overwrite each other's contents.

## Cost

None.

## Test

`TestKnownBugCopyWithoutCreationTimesIsRefused`

## Outcome

Mechanism replaced in c6f58a9e, by [immutable objects](../mount-on-immutable-objects.md): the check of creation times is deleted. A loaded file system of an earlier release needs the consent of the operator (`TestLoadedFileSystemNeedsConsent`).
