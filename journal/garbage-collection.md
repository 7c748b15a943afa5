# Collecting objects, and who may

## Problem

With immutable objects, every overwrite and deletion leaves garbage: at the peak about 13 billion objects per day of retention. A collector
that errs deletes live data. It runs inside thousands of mounts, any of which can pause for any time, on file systems with thousands of partitions.

## Decisions

**Retention lives on the storage.** A partition only queues an object until a collector has written it to a synced list, 16 bytes per entry.
The leader's time is in the list's name, so finding what is due reads no list. The second clock is the modification time of a new empty
object. The collector's own clock only paces its rounds.

**Safety needs no exclusion.** Each deletion follows a check of the references and then one of the owner record. An unreferenced object stays so,
except after a recovery or a load, so a collector can pause anywhere, and two can work on one partition.

**A history id replaces three special cases.** A recovery, a load and an adoption each make metadata older than the storage. The first plan
had a flag in the root's attribute for loads, the managers' recovery version for recoveries, and the owner's sequence in list names. That needed
`load` to write an attribute after the file system was visible, which had already changed the root's change time and could be interrupted. One random
value in the partition's state, replaced by the log entry itself, serves all three: lists of another history are discarded, and a sweep needs consent.

**A sweep only starts the retention.** An unreferenced object may be one that a recent dump names, and the sweep cannot tell it from an abandoned
upload. It checks twice: the first check drops the referenced objects, so that memory and replaced epochs follow the garbage and not the store, and a
sweep of billions of objects does not make every writer upload again at each batch.

**A retention of 0 writes no list,** since the usual reason for it is full storage. Opening a store tolerates `ENOSPC` for the same reason.

## Sharing the partitions

With M mounts and P partitions, per round. These are counts on paper; only the last was built.

| Option | Cost | Why not |
|---|---|---|
| Every mount visits every partition | M × P reads | |
| One lock for the store, as before | P reads | One machine makes all deletions. |
| Heartbeat objects and rendezvous hashing | M² listed entries | An idle store is written all the time, so backups meet vanishing files. |
| One lock per partition | M × P lock calls to find a free one | A stopped holder keeps it for ever. |
| A ring of slots | M + P lock calls, about 1.2 P + M/36 visits | Chosen. |

A collector locks one random slot, and visits the partitions up to the next locked slot. With probability 1/6 it continues past that one, and one without a
slot takes a random share in one round of 36. That covers stopped holders with no timer or heartbeat. A test with 40 collectors and 12 partitions
requires fewer than 2 P visits per round. One partition has one collector, with 32 concurrent deletions.

With 204,800 empty objects on tmpfs, an in-process cluster without network delay and 3 cores, three runs gave per second: 159,000 to 187,000 entries moved to lists,
112,000 to 163,000 objects checked and deleted, and 31,000 to 36,000 swept. That bounds the collector's own cost. NFS was not measured.

## The owner, and stale copies

A stale copy can no longer give wrong bytes, only `EIO`. It is still refused, since mounts on two copies would each write objects that the other lacks.
The former layer rewrote `owner.json` under a lock every 3 s of writing. Now a writer creates an empty marker when it starts, and the last one when it ends,
and publishes the marker's name in the root. Nothing is rewritten, and there is no lock to wait for. The price: a rollback to a state since the last start is not
refused, and shows as `EIO` for the missing objects.

A check of the owner before each commit was rejected. What a former owner writes after an adoption is as lost as what it wrote between the dump and the adoption,
so an exact fence gains nothing. Deletions do check, after the listing: a new owner creates its objects after its record.

A read-only mount of a loaded file system may use the original's directory, which the former layer had to refuse.

## Open

A cluster that is restored from a copy of its own disks keeps its history ids, since no log entry marks that. References still protect what it names, but a sweep takes the
contents of later files without `--delete-lost-contents`. Markers with a later generation would reveal only some such restores.

## Planted omissions

Each of 29 rules was removed in turn, and the tests of `internal/tool/gc` and `contents/storage` were run. 27 omissions failed a test at once. The two
others were guards that a second one had hidden, and got the tests that are marked *.

| Omitted | A test that fails |
|---|---|
| The queue entry at the last reference | `TestNoObjectRemainsAfterItsLastReference` |
| The list before the acknowledgement; the objects' deletion before the list's | `TestCrashAtEachStepLosesNoEntry` |
| The second check; keeping the objects of other partitions | `TestListedObjectThatIsReferencedIsKept` |
| The leader's clock; the storage's clock | `TestRetentionNeedsBothClocks` |
| The new upload epoch; in the inode's partition; the servers' check of it | `TestSweepBesideAWriterPausedAtEachStep` |
| A removed inode as a reference | `TestSweepKeepsEachKindOfReference` |
| The retention after a sweep | `TestDumpWithoutAHoldRestoresWithinTheRetention` |
| The owner's check before a deletion | `TestFormerOwnerDeletesNothing` |
| The owner's check after a listing | `TestSweepKeepsTheObjectsOfANewOwner` |
| Discarding earlier lists | `TestListsOfTheFormerOwnerAreDiscarded` |
| The history's check during a sweep | `TestSweepEndsAtANewHistory` |
| `--delete-lost-contents` | `TestSweepAfterALoadNeedsConsent` |
| Stopping in all partitions at an unchecked recovery | `TestUncheckedRecoveryOfOnePartitionStopsDeletionsInAll` * |
| The hold; in every partition | `TestWritersAndABackupBesideCollectorsAndFaults` |
| The hold in a new partition | `TestHoldCoversAPartitionThatIsAddedBeforeTheCut` |
| The servers' check of holds | `TestHoldStopsASweepThatHasStarted` * |
| The queue of deleted inodes; leaving other data layers' entries | `TestQueueOfDeletedInodesIsCollected` |
| Keeping an incomplete list | `TestIncompleteListIsLeftToItsWriter` |
| The slots | `TestManyCollectorsShareThePartitions` |
| Rounds without a slot | `TestStoppedCollectorsAreReplaced` |
| A new history at an adoption | `TestInterruptedAdoptionIsCompleted` |
| The marker | `TestCopyBesideAWriterIsRefused` |

## A restore of the daemons' disks

That case under "Open" is fixed. No disk can show such a restore, but it needs all managers to stop. So they keep a random id in memory, which each leader passes
to the others. It survives failovers and rolling restarts, and no cold start. The store has an empty object for the id at its creation, and for that of
each sweep with `--delete-lost-contents`. Any other id refuses a sweep. The price is one needless refusal after a power loss of the site.

| Other option | Why not |
|---|---|
| Markers of a later generation | They miss a mount that ran across both the copy and the restore. |
| Mark each object after its commit, and sweep only unmarked ones | One more storage operation per file, and a bucket has no such mark. |
| Compare the uptime of the daemons with the objects' ages | Clocks would decide, and a rolling restart would refuse too. |

`TestSweepNeedsConsentOnlyAfterAColdStart`, `TestRestoredClusterShowsItsOwnContents`.
