# Review of the tests that changed since the first release

Reviewer: an independent reviewer, a model. It read each removed or altered assertion, limit, timing, workload and seed. No planted
bug was committed.

| Test | Change | Verdict |
|---|---|---|
| The history checker | A step limit and its own search replace porcupine and a timeout. | As strict. The model is unchanged, only a found order is accepted, and exhaustion is a violation. `TestSearchAgreesWithPorcupine` detects a planted relaxation of the real-time order. |
| `TestDiskFaultOfALeaderCausesNoError` | Damaged checkpoints cost a server its replicas, not its store. | As strict; the old result was the bug. It fails if the managers never replace them. |
| `TestRetryOfAnInterruptedRecoveryDoesNotDenyIt` | Replaced by `TestInterruptedRecoveryReportsItsEffect`. | Stricter: it interrupts a real recovery, and fails without the mark. |
| `TestSilentFollowerDoesNotDeposeAnIdleLeader` | The follower really loads. | Stricter: it fails with the fix reverted. |
| `TestWriterLearnsOfWritebackError` | The fake storage keeps its error per file. | As strict, by reading; the fake was wrong. |
| `TestStickyDirectoryProtectionsAreEnforced` | It compares with a local directory. | **Weaker, partly restored.** With the `fs.protected_*` settings off, it passed without `default_permissions`. It now requires that option. It sees a refusal only on a machine that has a setting on. |
| The dump tests | 100 large values on seven inodes, not one. | **Weaker, restored** by `TestInodeLargerThanAFrameIsLoadedAndDumped`, since the first release can have written such an inode. |
| `TestDepthAddsNoServerRequest` | Renamed, and allows two requests per directory. | **Looser, not restorable.** It is the cost in `bug-mount-misses-permission-checks.md`. 300 stats at depth 8 take 5,100 requests with or without the path cache, so the test no longer detects a mount without one. |
| `TestWarmCacheMakesEachCallOneRequest` | An uncached client repeats its first walk. | The cost of a fix. The counts are still exact. |
| `TestServerThatWasSlowIsNotProbedWithinItsLatency` | A fast response keeps the peak. | As strict; the old assertion required the bug. The failover limit is unchanged. |
| `TestRenameHasTheResultOfOneInstant` | Five scenarios run as root. | **Narrower.** The errnos are unchanged, but a caller without write permission can now get `EACCES` there, which the same journal file records. |
| `TestBurstStaysWithinTheMemoryLimit` | Layouts replace extended attributes. | Same sizes, concurrency and limit, and similar peaks. The case "large requests" missed three planted admission bugs, both before and after the change. |
| `TestPermissions` and the FIFO tests | One mode of the mount remains, and gives `EACCES`. | As strict. They fail without `default_permissions`. |
| `TestIncompatibleVersionsAreRefused` | The identity gets a valid checksum. | As strict. |
| `TestCountersStayLinearizableUnderRandomFaults` | Eight more seeds, with joint configurations. | Stricter; the first twelve are unchanged. |

The other changes are additions, or follow a changed signature.

## Defects in the new tests

- 3 of 150 new clusters of real processes still had cluster version 1 when their test began. `TestOneSidedOperationsAreRepairable` fails at that
  version, as does `TestZoneLossDuringAMoveLeavesEveryMajority` in virtual time. The harness and the latter test now wait for version 2.
- `TestOneSidedOperationsAreRepairable` needed root to enter `/lost+found`.
