# `fsck` does not notice missing contents

## Found by

An independent tester, a model.

## Symptom

After a content file is deleted from the data directory, `fsck` reports 0 problems.

## Cause

`fsck` checks only the servers' metadata. Neither it nor the servers know the data directory, which only mounts can reach.

## Fix

Open, and not attempted: it needs a new check that runs where the data directory is mounted. A read of such a file through a mount
fails with `EIO`.

## Cost

None.

## Test

`TestKnownBugFsckIgnoresMissingContents`
