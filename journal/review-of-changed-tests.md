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
| `TestDepthAddsNoServerRequest` | Renamed, and allows two requests per directory. | **Looser, not restorable.** It is the cost in `bugs/mount-misses-permission-checks.md`. 300 stats at depth 8 take 5,100 requests with or without the path cache, so the test no longer detects a mount without one. |
| `TestWarmCacheMakesEachCallOneRequest` | An uncached client repeats its first walk. | The cost of a fix. The counts are still exact. |
| `TestServerThatWasSlowIsNotProbedWithinItsLatency` | A fast response keeps the peak. | As strict; the old assertion required the bug. The failover limit is unchanged. |
| `TestRenameHasTheResultOfOneInstant` | Five scenarios run as root. | As strict again: the released test is [restored](bugs/forbidden-rename-gets-eacces.md). |
| `TestBurstStaysWithinTheMemoryLimit` | Layouts replace extended attributes. | Same sizes, concurrency and limit, and similar peaks. The case "large requests" missed three planted admission bugs, both before and after the change. The extended attributes have since been restored. |
| `TestPermissions` and the FIFO tests | One mode of the mount remains, and gives `EACCES`. | As strict. They fail without `default_permissions`. |
| `TestIncompatibleVersionsAreRefused` | The identity gets a valid checksum. | As strict. |
| `TestCountersStayLinearizableUnderRandomFaults` | Eight more seeds, with joint configurations. | Stricter; the first twelve are unchanged. |

The other changes are additions, or follow a changed signature.

## Verdicts by file

A second independent reviewer, also a model, read `git diff d5f92b9 -- FILE` for each file. These verdicts rest on reading; it planted no bugs.

| File | Change | Verdict |
|---|---|---|
| `.ci/run` | One comment. | As strict. |
| `internal/dashboard/browser_test.go` | `openPage` is extracted. Two new tests. | Stricter: CI fails without chromium instead of skipping. Timeouts and assertions are unchanged. |
| `internal/dashboard/dashboard_test.go` | `runDashboard` is extracted. The fake's servers can be down. | As strict. Only the new test sets `areServersDown`. |
| `internal/history/check_test.go`, `search_test.go` | `TestLateMutationExplainsOnlyACorrectHistory` moves to the latter, and uses absolute paths. | Stricter: the same three cases within 2,000 steps, and the lost create must be refuted among 60 concurrent lookups. |
| `internal/history/call.go`, `check.go`, `model.go`, `search.go`, `workload.go` | The history checker, above: 10,000,000 steps per subtree replace one minute and its retries. | As strict. Intervals, model rules and the workload are unchanged, and an undecided history still fails. |
| `internal/history/history_test.go`, `mount_linux_test.go`, `test/faultrunner/round.go`, `test/faults/world_test.go`, `test/mount/history_test.go`, `test/simulation/simulation_test.go` | `history.Check` has no timeout parameter. | As strict. No seed, fault, duration or assertion changes. |
| `internal/mount/systemcall_test.go` | The expected value has six arguments, `callWalk` and no `openFlags`. | As strict. It still compares the whole struct, which lost that field. The fuzz seeds are unchanged. |
| `internal/multiraft/cluster_test.go` | The option `mayHaveOldDisk`, and a call of `MarkVerified`. | As strict: both do nothing by default. Twelve seeds of the random faults have since been added that set it. |
| `internal/multiraft/membership_test.go`, `snapshot_test.go` | `MemberChange` literals name their fields. One new test. | As strict. |
| `internal/multiraft/simulation_test.go` | 20 seeds instead of 12, as above. | Stricter. Only seeds 12 to 19 use joint configurations. |
| `internal/router/router_test.go` | One assertion is inverted, as above. One new test. | As strict. The former probe is still required, after 10 s. The failover limit stays 1.5 s. |
| `test/harness/cluster.go` | A new cluster must leave version 1 before its test begins. | **Slightly narrower.** No limit or assertion changes, but its tests no longer meet version 1 by chance (3 of 150 starts, below). |
| `test/harness/mount.go` | The wait for the mount is extracted. Two new ways to start one. | Stricter: CI fails without FUSE. The new `StartMountInPIDNamespace` can still skip in CI. |
| `test/mount/coherence_test.go` | `TestEachDirectoryOfAPathAddsTwoServerRequests` replaces `TestDepthAddsNoServerRequest`. | **Looser**, as above: the limit on additional requests rises from 150 to 4,350. The margin is still 150, and a later reviewer's planted duplicate lookup fails it. |
| `test/mount/isolation_test.go` | The FIFO and sticky directory tests, above. Two new tests. | **Weaker** for sticky directories where the `fs.protected_*` settings are off. Otherwise as strict, though the permitted FIFO reader now opens through `/proc/self/fd`, not by name. CI fails without `fusermount3`. |
| `test/mount/metadata_test.go` | `TestPermissions` runs on one mount, not two. | As strict. All four subtests remain, and the other mode no longer exists. |
| `test/scale/virtual/growth_test.go` | `createWithSlowPathSetup` is extracted. One new expected failure. | As strict: 40 file systems, at least 160 servers, 200 paths per second, no abandoned group, under 10 s. An odd `-server-count` above 400 rounds the rate down, which is harder. |

## Defects in the new tests

- 3 of 150 new clusters of real processes still had cluster version 1 when their test began. `TestOneSidedOperationsAreRepairable` fails at that
  version, as does `TestZoneLossDuringAMoveLeavesEveryMajority` in virtual time. The harness and the latter test now wait for version 2.
- `TestOneSidedOperationsAreRepairable` needed root to enter `/lost+found`.

## Changes after `baa430b`

A third independent reviewer, also a model, read each changed or deleted test and helper. It planted no bugs.

| Test | Change | Verdict |
|---|---|---|
| Every test of a whole cluster | Leader leases are off by default. | **Narrower, partly restored.** No test in `test/faults` had leases any more. `TestFailoverStallWithLeaderLeases` runs its eight faults with them, under the same limits and history check. It and `TestKillOfAnyProcessCausesNoError` now enable them on real processes too. The other fault tests have none. |
| `TestSimulation` | Half of the seeds ran without leases, not a sixth. | **Changed seeds, restored.** Seeds 1 to 20 have their former draw, and the added seeds 21 to 28 run without leases. |
| `TestReadIntoMappingSurvivesOtherMappings` | It copied 512 KiB, where the expected failure had copied 4 MiB. | **Weaker, restored** to 4 MiB. It also compares every byte, and uses three kinds of read. |
| `TestFrames` | It runs with and without leases. | As strict with leases. **Looser for the default, not restorable:** a median read may take 3.2 round trips, not 1.1. It is the cost in `bugs/stopped-clock-extends-leases.md`. |
| `TestDeposedLeader*` | They enable leases. | As strict: that was the default, and the scenario needs it. |
| `TestThreeTimesTheCapacityCausesNoCollapse` | It waits for the other packages that start processes. | As strict in limits, timing and workload. It no longer meets their load. |
| `TestStalledMutationKeepsRetainedInodes` | Both cases must finish 4,200 mutations. | Stricter. |
| `loseMutations` in `test/e2e/recovery_repair_test.go` | It waits until the unchecked recovery is the only problem, not for `healthy`. | As strict. Two `fsck` assertions move ahead of the removals, which now wait for that check. |
| `dumpFrame` | The writer stops before the dump, and an idle mount stays. | **Slightly narrower**, with the same assertions. `TestRestoreNeitherShowsNorDestroysNewerContents` and `TestRestoreOverStoreOfFirstRelease` still dump beside a mount that has written. |
| `loadWithoutClaim` | Two tests remove the claim from the loaded root. | As strict. The first release writes no claim, so the old setup was wrong. |
| `TestSurplusNameRepairChecksItsConditions` | A link of a directory is now a repair, not `EINVAL`. | As strict: it checks that repair, and `EINVAL` for an rmdir of a file. |
| `TestMappedPagePastTheCopyLimitIsMerged` | It requires both writes instead of `EIO`. | Stricter. |
| `TestCountersStayLinearizableUnderRandomFaults` | Twelve more seeds. | Stricter; the first twenty are unchanged. |
| `TestDeferredWritebackKeepsLaterWrites` | The mapping changes one byte, not two. | As strict: the later write still overlaps it. |
| `TestCertificateRoles` | A client may call two forwarding methods. | As strict: the list is still exact, and a forwarded read of another file system must fail. |
| `test/harness/mount.go` | A mount's timeout starts at `Wait`. Most skips fail in CI. | As strict. |
| `TestKnownBugStallBoundIsMissedAtScale` | One create on five servers replaces a load on 100. | **Smaller**, with the same limit. The old test exceeded it without a fault. |
| `TestKnownBugRolledBackDataDirectory` | It keeps `owner.json` in the copy. | As strict, and a real rollback. It shows nothing if the generation rises in time. |

### Deleted expected failures

| Bug | Its test now | Verdict |
|---|---|---|
| A cut link to the leader | `TestClientReachesLeaderThroughFollower`, `TestClientThatStartsDuringACutWaitsForNoDial` | Fixed. |
| A deadlock across mounts | `TestDeadlockAcrossMountsIsDetected` | Fixed. The test needs root, and has no limit of 2 s. |
| A killed job with mapped writes | `TestJobWithMappedWritesEndsAfterKill` | Fixed up to 256 MiB. The test has no limit of 4 s. |
| A full disk cannot delete a replica | `TestFullDiskFreesTheCheckpointsOfRepairedReplicas` | Fixed. |
| A recreated replica votes | `TestRecreatedReplicaDoesNotVoteAfterASecondRestart` | Fixed. |
| A silent advertised address | `TestSilentAdvertiseAddressIsNotRegistered` | Fixed. |
| Slow checkpoints | `TestSlowCheckpointsDoNotDefeatTheLogBound` | Fixed, by refusing proposals. |
| Slow path setup | `TestSlowPathSetupAbandonsNoGroup` | Fixed, with the same workload. |
| Renames at the memory limit | `TestGrowthByRenamesIsBoundedAtTheMemoryLimit` | Bounded. The old test's single rename still succeeds. |
| A stopped clock extends a leader lease | `TestLeaderServesNoStaleReadAfterItsClockHasStopped` | Fixed for the default. It stays with `--disable-leader-leases=false`: `TestKnownBugStoppedClockExtendsLeaderLease`. |
| A failover delays directory changes and a filtered create | `TestRepeatedFailoversDoNotStarveChangeOfLeasedData` | **Only the starvation is fixed.** The two old tests allowed 2 s, and the wait is still 5 s, as `docs/limits.md` has stated since the first release. |
| A silent client loses a retained inode | `TestPausedMountKeepsUnlinkedFiles` | **Fixed only for mounts.** The old scenario, in the Go API, is unchanged; the first release's `UnlinkAndRetain` documents it. |
| A read into a mapping, a duplicate name after a recovery, slow commits in a cut | `TestReadIntoMappingSurvivesOtherMappings`, `TestRemovalsWaitForTheCheckAfterARecovery`, `TestCutWithSlowCommits` | The old scenarios are fixed. Each has a new expected failure for its remainder. |

## Further files, against `d5f92b9`

A fourth independent reviewer, also a model, read only the differences. The reviewer of the next section compared the looser files again, and updated
their rows. A verdict rests on reading unless it names a planted bug.

| File | Change | Verdict |
|---|---|---|
| `client/pathcache_test.go` | The first uncached stat expects 2 walks, not 1. | **Looser** by that walk, but still exact. The test fails on a planted duplicate lookup. |
| `internal/dump/dump_test.go` | One inode gets the 100 attributes from a load, not from `SetXattr`. | Restored, as strict. |
| `internal/manager/mutation_test.go` | The test of an interrupted recovery is removed. | As strict: `TestInterruptedRecoveryReportsItsEffect` asserts both messages. |
| `internal/server/deposed_test.go` | Two tests enable leases, and two run with and without. | Restored, as strict. |
| `test/e2e/backup_test.go`, `dev_test.go` | A chosen base port. | The same assertions. **Slightly narrower:** `TestDevReusesPortsThatTheKernelChose` shows that a restart after `--base-port 0` needs the same port, but not that it succeeds. |
| `test/e2e/daemon_test.go` | A longer expected message. | Stricter. |
| `test/e2e/memory_test.go` | Large requests set attributes again, 16 per file. Layouts are a third case. | Restored, with the same limit, size and concurrency. With a planted exemption of `SetXattr` from the limit, only the restored case fails, at 564 MiB. Without the growth budget and the bound on large requests, no case fails on 3 cores, including the unchanged one. |
| `test/e2e/upgrade_test.go` | The edited identity gets a valid checksum. | As strict. |
| `test/faults/disk_test.go` | Damaged checkpoints cost only their replicas. | As strict. It does not check that the other replicas stay. |
| `test/faults/failover_test.go` | It runs with and without leases. | Restored, as strict: the same limits, and leases with real processes too. |
| `test/faults/overload_test.go` | It runs alone. | **Looser**, with the same limits and workload. A planted client with no backoff, no record of latency and a `SilenceTimeout` of 10 ms failed 1 of 4 runs alone, and 3 of 4 beside CPU load. With only the first two bugs, it passed its one run alone. Not restored: its comment says that load can halve the throughput of correct code too, though that passed 4 of 4 runs beside load. |
| `test/mount/lifecycle_test.go`, `main_test.go` | Skips fail in CI. | Stricter. |
| `test/mount/renames_test.go` | One new test. No released line differs. | Restored, as strict. With `checkForbiddenRename` disabled as a planted bug, 4 of 9 scenarios fail. |
| `test/scale/virtual/frames_test.go` | It runs with and without leases. | **Looser by default:** 3.2 round trips, not 1.1. As strict with leases, which its overload test has again. |

## Changes after `0bcaa41`

An independent reviewer, a model, read each removed or altered line of a test or helper up to `2be697c`. It wrote only `TestWithPathCache`.
Files with only new tests are omitted. No planted bug was committed.

| File | Change | Verdict | Method |
|---|---|---|---|
| `test/mount/main_test.go`, `test/mount/pathcache_test.go` | Mounts have no path cache by default. | **Narrower, partly restored.** 13 tests of paths, renames and permissions all passed with a client that ignores revoked keys. `TestWithPathCache` repeats them with the cache, and three then fail. Most other mount tests, and the file commands, run without it. | Planted bug |
| `test/mount/history_test.go` | It runs with and without the path cache. | Stricter. | Reading |
| `internal/testcluster/cluster.go` | `Dial` enables the path cache. | As strict. Its tests keep their former client, so few of them cover the new default. | Reading |
| `test/harness/cluster.go` | `Dial` enables the path cache. | As strict. | Reading |
| `test/faults/world_test.go` | Its clients enable the path cache. | As strict. | Reading |
| `internal/bench/cluster.go` | Its clients enable the path cache. | As strict. No limit on throughput is checked for the new default. | Reading |
| `test/scale/probe/main.go` | Its clients enable the path cache. | As strict. | Reading |
| `test/faultrunner/run.go` | Four clients keep the path cache, and a fifth has none. | As strict, with one more client. | Reading |
| `test/simulation/world_test.go` | Every second block of 40 seeds has no path cache. | Stricter: the 28 default seeds are unchanged, and 61 to 68 are added. | Reading |
| `test/faults/failover_test.go` | Real processes run with leases, and without the path cache. | Stricter. | Reading |
| `test/e2e/memory_test.go` | Extended attributes again. | Stricter; see above. | Planted bug |
| `test/mount/renames_test.go` | Every scenario is unprivileged again. | Stricter; see above. | Planted bug |
| `internal/dump/dump_test.go` | One large inode again. | Stricter. | Reading |
| `internal/dump/largeinode_test.go` | Two helpers are extracted. | As strict. | Reading |
| `internal/server/deposed_test.go` | Two tests also run with leases. | Stricter. | Reading |
| `test/scale/virtual/frames_test.go` | The overload test also runs with leases. | Stricter. | Reading |
| `client/namegrowth_test.go` | The expected failure of moves is an ordinary test. | Stricter: all 100 must succeed. | Reading |
| `client/recoveredlog_test.go` | The recovery at version 1 is an ordinary test. | As strict: it must be refused, and the removal must wait after the upgrade. | Reading |
| `internal/btree/knownbug_test.go` | Deleted for `TestDumpHoldsNoDeletedPagesAtTheMemoryLimit`. | **A weaker property.** Deletions during a dump still add memory. The server must free it at 99% of its limit. | Reading |
| `internal/contents/restore_record_test.go` | A changed signature. | As strict. | Reading |
| `internal/manager/discarded_replicas_test.go` | A helper is split. | As strict. | Reading |
| `internal/manager/known_recovery_bugs_test.go` | The two isolated servers keep their link. | As strict. `TestCutOffDiscardedReplicasDoNotServe` has the former scenario. | Reading |
| `internal/manager/stall_test.go` | The refusing server is an ordinary test. | Stricter: it must be both named and repaired. | Reading |
| `internal/mount/cleanpages_test.go` | The expected failure has interleaved changes. | As strict. `TestPageWithoutACopyIsMergedAtOneBoundary` has the former kind. | Reading |
| `internal/mount/threads_test.go` | A changed signature. | As strict. | Reading |
| `internal/server/suspension_test.go` | Two expected failures have new slugs. | As strict. | Reading |
| `test/e2e/recovery_repair_test.go` | The move below itself must fail. | Stricter. `TestCycleIsRepaired` keeps the repair of a cycle. | Reading |
| `test/mount/contents_knownbugs_test.go` | `TestRollbackAfterCrashShowsNoFormerContents` replaces the rollback. | **Another result:** it requires `EIO`, not the bytes that the rollback destroyed. It has three kinds of change, and no early return. | Reading |
| `test/mount/expired_test.go` | One more file, and extended attributes. | Stricter. | Reading |
| `test/mount/fsck_test.go` | Missing contents are an ordinary test. | Stricter. | Reading |
| `test/mount/kernelbugs_test.go` | The stalled link moves, and one expected failure is split. | As strict. `TestStalledLinkKeepsItsSource` has the same steps, but needs root. `TestSeekFindsHolesAndSkipsNoData` has `SEEK_DATA`. | Reading |
| `test/mount/kernelsize_test.go` | Three expected failures are ordinary tests. | As strict for the lock and `touch`. The asynchronous fault now follows a truncation. Its former setup, with one more `fgetxattr`, is **still an expected failure**. | Reading |
| `test/mount/knownbug_import_test.go` | Two expected failures are ordinary tests in `firstreleasestore_test.go`. | As strict, except that the copy first waits for the storage's clock to advance. | Reading |
| `test/mount/knownbug_restore_test.go` | Three expected failures are ordinary tests. | As strict: `TestUnansweredDumpToleratesClockSkew`, `TestCopyAcrossDumpShowsNoFormerContents`, `TestUnmountedDumpAfterRootResetFindsItsStore`. The second stops its mount before the copy. | Reading |
| `test/mount/lostpartition_test.go` | The expected failure uses `..`. | Stricter: its former path must succeed. | Reading |
| `test/mount/mappedexit_test.go` | `TestDeferredWritebackIsMergedWithOtherMounts` replaces the disjoint write. | **Narrower.** The same bytes, but from a current mount. The former direct write, as from a mount of the first release, [still gives `EIO`](bugs/disjoint-write-discards-deferred-pages.md), and has no expected failure. | Reading |
| `test/mount/mappings_test.go` | It writes the second page. | Stricter: the first is not hashed. | Reading |
| `test/mount/modechange_test.go` | No former mode is allowed, on two kinds of mount. | Stricter. | Reading |
| `test/mount/reclaim_test.go` | A new slug. | As strict. | Reading |
| `test/mount/restore_test.go` | The first release writes after the first claim, not before. | As strict: it asserts that the store id fails that release's check until then, with a copy of the check. | Reading |
| `test/mount/restoreunclaimed_test.go` | The same. An expected failure is the case `samesize`. | As strict; that case requires `EIO`. | Reading |
| `test/mount/restoretimes_test.go` | The helper passes a new option. | As strict. | Reading |
| `test/mount/seekdir_test.go` | The exact entry replaces `ESTALE`. | Stricter. | Reading |
| `test/mount/shutdown_test.go` | A helper is extracted. | As strict. | Reading |
| `test/mount/sizes_test.go` | A helper is extracted. | As strict. | Reading |
| `test/mount/writeback_test.go` | The fake storage has more hooks, and is detached lazily. | The same assertions, but its cleanup no longer fails on a file that is still open. | Reading |
| `internal/server/rollback_test.go` | `rollBackBeforeCreation` waits 2.5 s of virtual time, not 2 s. | **Changed timing**, with the same assertions. It leaves fewer witnesses of the rollback, but no longer covers a creation at a heartbeat of the following managers. The former timing was not rerun. | Reading |

## Changes after `59348c03`

An independent reviewer, a model, read each removed or altered line of a test up to `1c6539d9`. It had written none of them. Files with only new tests or changed signatures are omitted.
No planted bug was committed.

| Test | Change | Verdict | Method |
|---|---|---|---|
| `TestRequestsOfEachWriterGrowSlowerThanTheCountOfWriters` | 32 and 128 writers replace 8 and 32, and the known issue is removed. | **Narrower, restored.** It fails without the backoff, and with one of at most 30 ms. It has 8 and 32 again, with the same limit, on means that are no longer rounded down. **The bug is only partly fixed**; see below. | Planted bugs |
| `TestQuotaRefusesNothingThatALostPartitionHasMadeSpaceFor` | The create precedes the outage, and the growth may wait for its end. | **Weaker, partly restored.** The create, and a growth that fits beside the unreported bytes, must succeed within 1 s during the outage. The former growth times out, and is an expected failure. | Runs |
| `TestFailedCheckDropsOnlyThePlaceholderOfAByteLimit` | Deleted with its code. | **Weaker.** The bug that it guarded against is back, and is an expected failure. The quota tests also passed when a failed check admitted the call, and when it applied the stored flags. `TestFailedQuotaCheckDecidesNoCall` fails for both. | Planted bugs |
| `TestKnownBugQuotaStaysReachedWhileItsPartitionIsLost` | An ordinary test, in which the partition returns after 20 s. | It forbids `EDQUOT`, but allows a wait. Its new remainder, `TestKnownBugMovesStarveACallAtTheQuota`, showed its bug in 32 of 50 runs. | Runs |
| `TestOverloadRefusesOnlyBeyondTheFairShareOrAfterALongDelay`, `TestOnlyRequestsOfClientsAreShed` | Deleted with the shedding. | **Weaker, restored.** With a read delay that is always zero, which disables the scheduler's throttle, all tests of `rpc` and `scheduling` passed. `TestFloodRaisesTheReadDelayAndStarvesNoLightClient` fails. `TestLightClientPassesAFloodWhileSocketsAreLate` has the light client. No test of either package covers the server's step between them. The managers have lost the shedding, and no test overloads them. | Planted bug |
| The same two | The shedding has returned for requests that state no timeout. | `TestRequestIsReadTooLateOnlyBeyondTheFairShareOrAfterALongDelay` has the first one's flood, without its light client. The second is restored with its former cases. | Reading |
| `TestWriteAtTheEndReplacesNoBytesOfAnotherClient` | `TryWriteAt` depends on its range, not on a count of changes. | Stricter: both refusals stay, beside a zero byte and a partial overlap. | Reading |
| `TestQueueIsBoundedInLengthAndDelay` | It states a timeout of 1 s. | The same limits for that timeout. The bound of 500 ms now holds only for a request that states none. | Reading |
| The scheduler's fixture and tests of age | Requests state 10 s, and ages exceed `maxFreshAge`. | As strict for old calls. Fresh clients have their own turns and test. | Reading |
| `TestRefusedCallKeepsItsPosition` | An ordinary test, whose retry states its age. | As strict, with `TestRetryAfterABacklogStatesTheAgeOfItsCall` for the client's part. | Reading |
| `TestQueuedHandshakeIsNotRepeatedAtOtherReplicas` | The listeners send notices instead of closing after 3 s. | Stricter for current servers. **Narrower:** servers of 65ef5a25 send no notice, so the former scenario has no test. | Reading |
| `TestHandshakeOfAnEarlierReleaseIsShedBeforeItsDialTimeout`, `TestEvictionClosesNoHandshake` | A dialer without ALPN; five dialers. | As strict; stricter. | Reading |
| `test/mount` | It runs in shards. | As strict; see below. | Planted faults |
| `TestThreeTimesTheCapacityCausesNoCollapse` | It has its own package. | The same limits, seed and 4,096 frames in progress. It still runs alone. | Reading |
| `TestOverloadMissesTheLimitsWithoutFailing` | The rate follows the generator's higher bound. | As strict: an excess of 1,000 for 976, with the same tolerance. | Reading |
| `TestChangesThatDoNotConflictDoNotRefuseEachOther` | One round trip replaces one request. | As strict for a refusal, which costs a second round trip. It would miss a parallel request. | Reading |
| `TestFailedWriteAtTheEndLosesNoWriteOfAnotherFile`, half of `TestWriteAtTheEndReplacesNoBytesOfAnotherClient` | Deleted with `File.WriteAtEnd`. | They required the loss that `TestInvisibleAppendSurvivesALaterAppendOfAnotherMount` now forbids. | Reading |
| `TestMostlyUnreferencedObjectIsRewritten`, `TestReadHasOneVersionOfAFileWithSeveralPagesOfExtents` | The size includes the trailer; the reader opens read-only. | As strict. | Reading |
| The expected failures of abandoned writes, reused objects and `access(2)` | Ordinary tests. | Stricter. Each has its former scenario or a longer one. | Reading |
| `TestKnownBugInvisibleRenameIsSkipped` | It pauses the mount. | Stricter: its former scenario must pass, except for a rename of over 1 s. | Reading |
| `TestRenameOf32BitProgramIsNotSkipped` | A helper is extracted. | Stricter: the program must print nothing. | Reading |

### Writers of one range

In virtual time. Each cell has the requests of one writer.

| Round trip | 8 writers | 16 | 32 | 64 | 128 | 512 |
|---|---|---|---|---|---|---|
| 20 ms | 6 to 8 | | 11 to 13 | | 18 to 19 | 37 |
| 20 ms, without the backoff | | | 46 | | 189 | |
| 400 ms | | 14 to 15 | | 44 to 46 | | |

The last row exceeds the test's limit of twice the requests for four times the writers. At 20 ms, 64 writers take 143 to 174 round trips. Each of the two is now an expected failure and a known issue.

### Shards

Each of the 361 tests of `test/mount` was changed to print its name and skip. With `GOMAXPROCS` of 4, 8, 12, 16 and 32, which give one to four shards, the names equalled those of the source,
each once. A failure, a panic, `SIGKILL`, `os.Exit(0)` and a timeout in each of four shards made the binary exit with 1, and a panic failed `go test`. `TestShardsRunEachTestOnceAndReportEachFault`
keeps the check of the names and of the first three faults.

### Races and repetitions

The changed packages of the client, the transport, access, replication, the server, the manager and the state machines ran under the race detector, with `GOMAXPROCS=1`. It found
[one race](bugs/claim-reads-steps-of-other-mutations.md). Each new test passed 50 times, or 20 times in `test/mount`, `test/e2e` and for the last two of `rpc`, on a machine with a load of 60 to 200 on 32 cores.

## Changes after `1bb32ed` that a review of the records questioned

An independent reviewer, a model, which had written none of these tests.

| Test | Change | Verdict | Method |
|---|---|---|---|
| `TestDumpWithUnevenCommitsIsOneCut` | It became an expected failure that accepted any timeout of a rename. | As strict again since da9591ea, which fixed that bug: every failed rename fails it. | Reading |
| `TestLongQueuesDoNotMultiplyRequests` | It allows 32 requests per completed frame. The known bug was defined as over 26. | **Looser, not restorable.** Unfinished frames count too, and 30 runs gave 27.3 to 29.5. The direct measure is its second limit: under 6% of the mutations are repeated. | Runs |
| The overload test of `rpc` | Loosened, tightened, and later deleted with the shedding. | Restored before this review; see `TestFloodRaisesTheReadDelayAndStarvesNoLightClient` above. | Reading |
| `test/mount/differences_test.go` | Ordinary tests asserted or accepted wrong answers. | **Weaker, restored.** Six are expected failures in `knowndifferences_test.go`, beside a new one for 1,024 vectors. The README lists the wrong answers. The remaining tests assert a wait, or an error without an effect. | Runs |
| The five tests of fa802fc4 | Expected failures became ordinary tests without a fix. | **Not fixed, and not restored.** Each asserts an error or a bounded cost that docs/limits.md states. None asserts a loss or a wrong answer. | Reading |
| The fixtures of `contents`, `gc` and `partition`, the S3 fixture of the mount, `TestMountsEqualAModelUnderFaults` | They turned the trash off. | **Narrower, restored.** Eight tests of removals without a trash turn it off themselves, and the others that need a deletion purge it. The default found no bug. | Runs |
| `TestExtentsEqualAnArrayOfBytes` | The record of a failure was deleted. | It hid no bug. With the trash it fails at the same line, since the objects of a file in the trash are no garbage. It now draws either setting, and purges. | Runs |
| `bench` | It turns the trash off without `--trash`. | **Narrower, unchanged.** docs/benchmark.md says so, and a change would outdate every figure. | Reading |
| `TestInvisibleCallsAfterRemoteChangesEqualTmpfs`, `TestNoCallIsStaleWhileAnAncestorIsReplaced` | Two kinds of change instead of seven; 50 replacements instead of 100. | **Narrower, restored.** Both pass. | Runs |
| `FuzzReadHello` | It no longer compared the version with its input. | **Weaker, restored** for a hello that has a version, and its seed has one. The former comparison was wrong for a hello without it. | Runs |
| `TestExistingClusterIsCheckedWithoutFaults` | It runs for 8 s instead of 1 s. | As strict: it has the same assertions, and injects no fault. | Reading |
| `TestIncompleteSnapshotIsNotDumped` | It avoids the root's partition. | As strict. The root's share has the snapshot's name, so its deletion is another case. | Reading |
| The expected failures | Most passed with either outcome. | **Partly restored.** The overflow of inode numbers, the padding of a mapping, the store of a former value, and those in virtual time that showed their bug in every run now use `RequireFailure`. The others depend on a race, or on the kernel's version. `TestKnownBugMountKilledWithWatchdogHangs` and `TestKnownBugStalledInvisibleOpenReachesFormerFile` showed their bug in none of eight runs. | Runs |

### The tests that the switch to objects deleted

c6f58a9e deleted 143 tests whose names did not return. The reviewer read those whose subject could still exist, and judged the others by their names and their entries in `bugs/`.
Each deleted expected failure has its outcome in its entry. No restored test found a bug.

| Deleted tests | Verdict |
|---|---|
| `RollbackAfterCrashShowsNoFormerContents`, `RollbackOfOpenFileIsDetected` | **Restored.** A write to such a file now succeeds, since it reads no object. The lost bytes still give `EIO`. |
| `RootAtXattrLimitCanBeMountedAndRestored`, `RootAtXattrNameLimitCanBeMountedAndRestored` | **Restored** as one test. |
| `RestoresXattrIsNeitherListedNorWritable` | **Restored** as `TestStoreXattrsAreNeitherListedNorWritable`. |
| `APIExtensionKeepsWritesOfRunningMount` | **Restored.** The writer syncs, since its writes are now buffered. |
| `CloseReleasesLocksOfInheritedDescriptor` | **Restored** in `lockfile`. It fails without the unlock. |
| `ReclaimerWaitsForMissingStorage` | **Restored** as `TestGarbageOutlastsAnAbsentDataDirectory`. |
| The first scenario of `InvisibleFaultAfterCapabilityReadKeepsOtherWrites`, whose name stayed | **Restored** as `TestInvisibleFaultAfterCapabilityReadWithBufferKeepsOtherWrites`. Its later `ftruncate` now gets `EINTR` once. |
| `PausedMountKeepsUnlinkedFiles` | **A weaker promise, not restorable.** After 90 s of a pause, such a file could still be changed. Now each change gives `ESTALE`, as docs/mount.md says. |
| `PartialWriteReportsItsCount`, `FailedTruncationLeavesNoFormerBytes` | Another result: a write is buffered, and a truncation needs no storage. `TestFullStorageFailsCloseAndKeepsTheFile`, `TestInterruptedTruncationLeavesNoFormerBytes`. |
| `DeferredWritebackKeepsLaterWrites`, `DeferredWritebackSurvivesAllocation` | Cases of `TestDeferredWritebackIsMergedWithOtherMounts`. |
| `SizeChangeDoesNotHideLostContentFile` | In `TestDamagedObjectFailsRead`. The truncation succeeds, and the read fails. |
| `SizeExtensionHidesWritesOfKilledMount`, `APIExtensionHidesAbandonedWrites` | Cases of `TestExtensionShowsNoWritesOfKilledMount`. |
| The fences of size commits, `StoredWriteReportsUnknownOutcome`, `FsyncCoversFirstWriteOfOtherMount` | `TestChangeInTransitDoesNotUndoTheRetry`, `TestSynchronousWriteReportsUnknownOutcome`, `TestPowerLossAtEachStepOfAnUploadLosesNothing`. |
| The ownership, copies and ids of a store; `fsck` of contents; `ShutdownWaitsForSlowSync`; `StoppedMountDoesNotBlockReclamation` | The tests of `contents/storage`, `datadirectory_test.go` and `fsck_test.go`, `TestTerminationWaitsForSlowUpload`, `TestStoppedCollectorsAreReplaced`. |
| The times and clocks of content files, writes beside a mount of the first release, the size lock, the change log, pins, and leftover content files | Their subject is deleted. |

Another 115 names of `1bb32ed` are gone. By their names, most tested leases or name filters, or were expected failures. Their bodies were not read.

## Changes after `ffc79002`

An independent reviewer, a model, which had written none of these tests. It read each hunk that removes or alters a line. The verdicts are by reading, unless they name runs.

| Test | Change | Verdict |
|---|---|---|
| `FullFollowerStopsCreates`, `VoterWithoutMemoryStopsItsGroup`, `FullServersEndADump` | Expected failures became ordinary tests, or were deleted. Only a dump whose cut keeps no page was fixed. | **Weaker, restored** as expected failures and known issues. [The argument](memory-accounting.md#what-the-limit-still-refuses) assumes the present design, and names others that were not built. The ordinary tests stay. |
| `TestCallThatOnlyALostPartitionCanDecideWaitsForIt` | An expected failure became an assertion of the wait, without a fix. | Accepted. [The proof](quota-refusals.md#a-wait-that-no-design-avoids) holds for any design in which making room waits for no other partition, and the test runs both of its histories. |
| `TestFullServerKeepsTheLatestRemovals`, `TestLackOfMemoryOnAFollowerPurgesTheOldestTrash`, `TestPurgeKeepsUpWithConcurrentRemovals` | An empty trash is required at 100% of the limit instead of 92%. | As strict: the former result was the bug, and 92% has a new bound. A trash that is shorter than its retention is no longer a known issue. Its only alternative is to refuse removals, or a trash on disk. |
| `TestDumpFailsAtTheMemoryLimit`, `TestDumpHoldsNoDeletedPagesAtTheMemoryLimit` | Their cuts keep pages. | As strict. The assertions are unchanged. |
| `TestMemorySoak`, which CI skips | Six servers in cgroups, the loss of a zone, and samples throughout each event. | Stricter. Its bound no longer comes from the budget that the server reports. |
| `KnownBugInvisibleAppendStarvesBesideAppends` | Replaced by `TestRepeatedWriteAtTheEndSucceedsBesideAppends`. | **Narrower, unchanged.** It needs no mount, so no test repeats the system call beside a busy appender. The former test made each attempt wait for another append, which no turn can serve. |
| The tests of stalled and late write-backs, in `contents` and `test/mount` | Another client's `write` supersedes only its own bytes. | As strict. Each new result is that of a local disk, and a retry that writes or maps the whole record still wins. Two expected failures have what remains. |
| `TestAppendAppliesOnceAfterAnOutage`, `TestOpenChecksThePermissionsAndTheType`, `TestCallsOnStalledStorageTimeOut` | Success replaces `EIO`, `EEXIST` and a timeout of `statfs`. | Stricter; the former results were the bugs. `TestUnmountNeedsNoStorage` has the `statfs`. |
| `TestMovesStarveNoCallAtTheQuota` | Three creates in the same 3 s, each of which may succeed. | Stricter. The former test ignored the result. |
| `TestCoordinatorThatCannotCommitRefusesTransactions` | Stalled instead of full disks, and 32 calls instead of one. | Stricter in its calls. `TestLeaderRefusesWhileItsFollowersCannotWrite` has full disks, for a single partition. |
| `TestLeaderRefusesWhileARebootedFollowerAwaitsTheOther`, `TestStatusSuggestsNoRecoveryForServersThatAreCutOffFromTheManagers` | One more link is cut. | As strict. Their preconditions were bugs that are fixed. |
| `runCallers` in `client` | A timeout of 24 h instead of 1 h. | As strict: the bounds on the rate and the longest call are unchanged. |
| The other expected failures that became strict; `TestRevocationCancelsAPendingCopy`, `TestJobEndsOnlyWithoutRequests`, `TestLargeAppendsCompleteBesideALostPartition` | The same or larger scenarios. | Stricter. |
| `TestOwnMergeAddsNoConflictToALaterWriteBack`, and the truncation in `TestWriteBackReplacesOnlyChangesThatPrecedeTheEndOfItsJob` | Their job now fails. | **Narrower, restored** as `TestKnownBugLateWriteBackOverwritesAWriteOfFormerValues`: a successful job no longer yields to such a write, which no known issue said. It is a [cost of a fix](bugs/ended-job-drops-other-stores.md#cost). |
| `TestEndOfAJobWithoutAStallDoesNotAffectItsNeighbour` | A write-back beside a running job commits in full. | The other cost of that fix, which the README lists. The former result lost a running job's store. |
| The simulation, and `drawGroupACL` | New kinds of fault and of ACL, so each seed draws other cases. | Broader. No seed was removed. |
| The fixtures with the default trash; the expected failures with `RequireFailure` | See the previous section. | Stricter. Those of the mount that make a single attempt also passed with a delay of 1.2 s before each step, so load should not hide their bugs. |

### Tests that failed now and then

| Test | Cause | Change |
|---|---|---|
| `TestFullFollowerStopsCreatesUntilAServerHasRoom`, in about 1 of 100 runs | A create succeeded up to 0.4 ms before the managers had the leader's report of the new members. | It lists the members 10 ms later, in virtual time. |
| `TestContentionDoesNotHalveTheRateOfAnyKindOfMutation`, in 5% of the runs: the replacements of a file or a link with round trips of 50 ms | The bound on the longest call fell as the rate rose. Calls that join an older transaction raise the rate without delaying anybody, so a call of 3.6 s failed a run at 14 calls/s, and one of 5.2 s passed at 8 calls/s. A trace of a failed run had no starvation: the last of the first 16 calls ended with the eighth transaction. | **Looser in one bound, stricter in the other**, for those two of 28 cases. The longest call is below one uncontended call of each caller, about 9 s instead of 3.4 to 7.4 s. The rate exceeds twice that of one caller, instead of half. In 1,200 runs, the extremes were 0.63 of the first bound and 2.9 times that rate. It fails 20 of 20 runs without the joining, which the former bounds accepted. If a retry loses its age, it does not end within 40 s. The reviewer made this change itself. |
