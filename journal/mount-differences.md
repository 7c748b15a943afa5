# Where a mount differs from a local disk

A difference may remain only if no request reaches the mount, or if two calls that need different answers send the same request.
This page has that argument for each row of docs/mount.md, and the test in `test/mount` that pins it. `bugs/` has the attempts. A caller
is *invisible* if the mount cannot read its system call.

## No request reaches the mount

| Difference | Why | Test |
|---|---|---|
| The offset after an append | The kernel adds the count to its own size, the reply to WRITE has only a count, and `SEEK_CUR` sends nothing. | `KnownBugOffsetAfterAppend` |
| Zeros in `sendfile` and mappings | The cache pads the last page, and the kernel's size then grows. A cache hit sends nothing, so the mount can neither order nor fail it. | `KnownBugMappingReturnsPadding`, `KnownBugSendfileBesideSizeChanges`, `SendfileOfTruncatedLogGetsNoPadding` |
| `flock` of a directory, `inotify` | `fuse_dir_operations` has no `flock`, and notifications are the kernel's own. | `KnownBugDirectoryFlockCoversOneMount` |
| `getcwd` after a move | It reads only dentries. | `KnownBugMovedDirectoryKeepsFormerPath` |
| `..` after a move that the mount cannot follow | The kernel takes the dentry's parent. The permission checks before and after it do reach the mount, which refuses them with `ESTALE`. `O_PATH` makes no check after it, so there the mount relies on the text of the path. | `DotDotDoesNotReachFormerParent` |
| `fchmod` after a `chown` | `setattr_prepare` refuses it before any request. | `KnownBugFchmodUsesFormerOwner` |
| A former ACL | The kernel answers `fgetxattr` from its cache. See [the attempt](bugs/fgetxattr-returns-former-acl.md). | `KnownBugFgetxattrReturnsFormerACL` |
| "(deleted)" for a new file | A concurrent lookup discards the negative dentry of the create. See [the entry](bugs/created-file-shows-as-deleted.md). | `KnownBugCreatedFileLosesItsPath` |
| A store of a page's former value | It changes no byte. See [the design](mount-page-coherence.md). | `KnownBugStoreOfFormerValueIsLost` |
| An exiting process | The kernel discards its signals, so no INTERRUPT is sent. | `ExitingJobWaitsForItsCommit` |
| A mount that is killed with its watchdog | No process is left to receive one. | `KnownBugMountKilledWithWatchdogHangs` |
| WAL mode on two mounts | Stores to a mapping send nothing. The lock that precedes them is refused. | `SQLiteIndexIsLockedByOneMount` |
| A read into a mapping | The `mmap` of a direct handle drops the pinned pages without a request. The mount repairs that through the caller's buffer, whose address only the system call shows. | `KnownBugInvisibleReadIntoMappingLosesPages` |
| A caller that does not run after SETATTR or LINK | The kernel adopts the size in the reply when that caller runs, and no request confirms it. Any finite wait can be too short, and an infinite one hangs, so a GETATTR can fail. | `LockKeepsSizeBesideStarvedInvisibleTruncation` |
| `syncfs` | The kernel sends SYNCFS only for virtiofs and `fuseblk`, until it offers `FUSE_HAS_SYNCFS`. | `KnownBugSyncfsCommitsNothing` |

## Two calls send the same request

| Difference | The two calls | Test |
|---|---|---|
| A lock outlives `close` | The last `close` and that of a duplicate send the same FLUSH. RELEASE follows in the background. | `KnownBugFlockOutlivesClose` |
| `getcwd` after a rename beside a lookup | A revalidation of the former name that the mount reads after its reply to RENAME equals a new lookup, which must get `ENOENT`. The kernel then invalidates the dentry, which has moved. Holding the reply for lookups in progress would only narrow that. | `KnownBugRenamedDirectoryLosesItsPath` |
| A `stat` waits for an ancestor | `stat` of a directory, which must wait, and the permission check of a path through it send the same GETATTR. The text of the path tells them apart unless it has `..` or an absolute link. | `StatThroughDotDotWaitsForTransactionOfAncestor` |
| A rewritten path | `stat("a")`, whose buffer then changes to `a/b`, and `stat("a/b")`. The first must wait for a transaction of `a`, and the second must not. | `KnownBugRewrittenPathGivesFormerTimes` |
| An invisible write at the end | `pwrite` and `RWF_APPEND` send the same WRITE. Where they would differ by replacing another mount's bytes, both get an error. After a truncation they differ too, but no notification lowers the kernel's size, so an error would repeat forever for `pwrite`. | `InvisibleOverwriteOfOtherAppendIsInterruptedOnce`, `InvisibleAppendSurvivesALaterAppendOfAnotherMount`, `KnownBugInvisibleAppendMissesTruncation` |
| An invisible `ftruncate` | It and the kernel's truncation after a failed asynchronous write send the same SETATTR. Both get an error, which the kernel ignores. | `InvisibleTruncationToFormerSizeIsInterruptedOnce` |
| An invisible read of over 1 MiB | Its second READ equals the first of the next call. | `KnownBugInvisibleLargeReadMixesVersions` |
| An invisible append of over 256 vectors | Its first WRITE equals that of an append of 256. | `InvisibleVectorAppendIsWhole`, `KnownBugInvisibleVectorAppendIsSplit` |
| A stalled mapping beside another | A neighbour that stores one byte, and a retry that also stores unchanged values beside it. See [the design](late-write-backs.md). | `KnownBugStalledMappingIsConfusedWithItsRetry` |
| The late write-back of an invisible job | A store that precedes another mount's write, and one that follows it. | `KnownBugUnnoticedExitOverwritesRetry` |
| An invisible `rename` | Its two lookups equal those of two other calls, and the kernel decides from them. | `KnownBugInvisibleRenameFailsForFormerState`, `KnownBugInvisibleRenameIsSkipped` |
| An invisible change of a replaced name | A change by path, which may go to the replacement, and one by descriptor, which must not. | `InvisibleCallOnReplacedNameIsStaleOnlyForChanges`, `KnownBugInvisibleCallOnReplacedNameIsStale` |
| An invisible `..` | Two GETATTRs of one path, and two of separate calls. | `KnownBugInvisibleDotDotReachesFormerParent` |
| An invisible `chown(-1, -1)` | The kernel sends the same empty SETATTR before a write. Without a writable handle there is no write, so the call is refused. | `KnownBugInvisibleEmptyChownSucceeds` |
| An invisible `setxattr` stalls | A `stat`, which must wait for the inode's lock, and a permission check under that lock send the same GETATTR. | `InvisibleSetxattrAfterOtherAppendEnds` |
| An invisible `access` with `noacl` | Its GETATTR equals that of a `stat`. | `KnownBugInvisibleAccessIgnoresACLWithNoACL` |
| An invisible deadlock | `F_SETLKW`, which must fail, and `F_OFD_SETLKW`, which must wait, send the same SETLKW. | `KnownBugInvisibleDeadlockIsNotDetected` |
| Any signal interrupts | INTERRUPT names no signal. | `AnySignalInterruptsInvisibleCallInOutage` |

The tests with the prefix `KnownBug` run the scenario and report the wrong answer. Those of a race accept either outcome.
