# One rule for deleting objects and stores

## Problem

Independent testers found a dozen ways to lose contents with exit code 0. Each kind of reference had its own guard in its own place, and each guard had a gap.

## Decisions

`deleteUnreferenced` in `internal/tool/gc` is the only function that deletes the objects of files. It checks the references, the history, the holds, the recoveries and the
owner, in that order, and deletes nothing after any error. `checkUnused` in `contents/storage` does the same for a store.

**The retention starts at a check.**

| Option | Result |
|---|---|
| Servers do not queue an object that a snapshot has | Each overwrite would scan the inode's undo rows in every snapshot, and the log's semantics would change. |
| Record the time of the last deletion of a snapshot, and restart every list there | With hourly snapshots and a retention of a day, nothing would ever be deleted. |
| Check before listing, and leave the queue alone during a hold | Servers refuse checks during a hold, so their memory would grow with its length. |
| Check before listing; mark the list; check unmarked lists later | Chosen. It also repairs the lists of earlier releases, whose collectors still read both kinds. |

It costs one more read for each 4,096 queued objects, and a second if a snapshot has some of them. Each list that is deleted costs one read of the root's partition. After
the upgrade and after a hold, the retention of the unmarked lists starts again. A dropped object relies on the end of its reference to queue it again, and the acknowledgement
can remove that entry, so the collector checks such objects once more afterwards.

**A hold is in the managers' record.** The first fix read the root's partition, which every hold reaches first. A tester showed that a recovery can lose it there and everywhere
else. Objects on the storage would outlast everything, but `dump` need not have the data directory. The copies in the partitions stay for collectors of 65ef5a25.

**A running append marks its objects.**

| Option | Result |
|---|---|
| A minimum age for every swept object | `--retention 0` would no longer free full storage, or lost contents after a load. |
| Keep the bytes until the buffer is full | A larger append would still be lost. |
| A pin object for each append | Two more requests, and a crash leaves it behind. |
| 16 fixed bits in the id | Chosen: no request. An id of an earlier release has them once in 65,536, and then only waits a day. |

**An adoption needs a token while the owner may exist.** A test for the marker of the owner's current claim would spare few restores, since a fresh copy has it too, and an owner in
another cluster cannot be asked.

**A bucket's writers answer a probe.** Heartbeat objects would add two requests to each check of each mount, and a copy would have fresh ones. A check before each commit
would add three to each file. The probe appears in the listing that each check already makes. So a mount pays one PUT at its start and one DELETE at its end, and only an
adoption after a crash or of a live copy waits.

## Planted omissions

`TestRandomOperationsKeepEverythingRestorable` runs 8 seeds of 150 steps in a directory, and `TestWithS3` a ninth in a bucket. Each reference was removed in turn.

| Omitted | Seeds that fail, of 8 |
|---|---|
| The extents of linked files | 8 |
| The trash | 5 |
| Files that are unlinked and open | 3 |
| Snapshots | 8 |
| The hold in later partitions | 5 |
| The retention | 8 |
| The check before a list | 6 |
| The spilled objects of a running writer | 5 |
| A running load | 8 |
| A loaded file system that has yet to adopt the store | 8 |
| The token while the owner exists | 1 |
| The objects of unissued inode numbers, which then remain | 4 |

With single random steps, no seed failed for the hold, the check before a list or the unissued numbers: each needs five to ten steps in one order. So the test also draws three
routines of an operator. Reading every object after each step took 63 s in a bucket; one listing per step, and one read per extent, take 12 s on a busy machine.
