# A cluster that was restored from a copy shows and overwrites later contents

## Found by

An independent tester of the operator's tools, a model.

## Symptom

Every daemon was restored from a copy of the stopped cluster. A file that had been rewritten since read as its later bytes, cut to the former
size. A job on a mount that had kept running wrote into a new, synced file, which had got the number of its own. The first release does the same.

## Cause

Unlike `load`, that restore keeps the ids of the cluster and the file system, and records nothing. The daemons cannot tell it from a restart.

## Open

An attempt refused a data directory whose [generation](restored-copy-shares-contents.md) is above that of the root. The tester's script
still showed both results, since the generation rises only some seconds after a write. It also refused 15 of 20 mounts that started together
on an intact cluster. Refusing each content file that is later than its committed time [failed too](restore-on-slower-clock.md).

A second attempt made a client fail for good once a partition answered with a lower index than before, at the same count of recoveries. It
passed the tester's script, but the overwrite returned when the mount was paused until 100 other mutations had followed the restore. It was
discarded: it helps only while the cluster is idle, and a false alarm would end every client. Telling the two logs apart needs a random id
per term in the log and in each response. The manual's procedure now includes the clients and the contents.

[A record of each commit](recovery-shows-later-contents.md) found the rewritten file, but not the overwrite.

## Cost

None.

## Test

`TestKnownBugRestoredClusterShowsLaterContents`, for the later bytes; `TestKnownBugRunningMountOverwritesRestoredCluster`.

## Outcome

Fixed in c6f58a9e, by immutable objects and generations: `TestRestoredClusterShowsItsOwnContents`, `TestRunningMountCannotChangeNewFileOfRestoredCluster`.
