# `fsck` exited with 0 for contents that it had not read

Independent testers found it. It approved a copy without any object after the root's partition had restarted empty, and during an unchecked recovery. It missed a damaged file that moved
or was removed while it ran, and the content files that only a snapshot had. For a data directory that it could not open, it only warned.

**Cause.** It took a missing store id for a file system without contents, skipped an unchecked one silently, and found files by a walk after the cut.

**Fix.** All extents come from the cut, packed to about 25 bytes each, which also saves one request per file. A walk only finds the paths of damaged files. Objects without a store id,
an unchecked recovery and an unreachable data directory give exit code 1. `--link-orphans --data-dir` restores the id. Until then `dump` and `gc` are refused, and so is the
creation of a new store, which would hide the former one. A replica that is down remains a warning: the cut is complete without it.

**Tests.** `TestLostStoreIDFailsChecksUntilItIsRestored`, `TestUncheckedRecoveryFailsTheCheck`, `TestFsckReadsFilesThatMoveAfterTheCut`, `TestFsckReadsTheContentFilesOfSnapshots`,
`TestFsckSaysThatUnreachableContentsAreUnchecked`.
