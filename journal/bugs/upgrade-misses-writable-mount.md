# `fs upgrade-contents` missed a writable mount of d5f92b9

An independent tester found it. The upgrade ran just after one of two such mounts had ended. The other's fsynced appends then read as zeros.

**Cause.** Only one of those mounts holds `reclaim.lock`, and the others try it every 2 s. The servers took the missed mount's commit for an extension by a hole.

**Fix.** The lock must also be free 3 s later, which the upgrade now takes longer. From cluster version 4, a commit with a field that only a data layer with its own
storage sets fails with `EROFS` on a file whose extents the servers track. That also covers a mount that is paused during the upgrade.

**Tests.** `TestMountThatTakesTheReclaimLockLateIsFound`, `TestCommitOfAMissedMountIsRefused`.
