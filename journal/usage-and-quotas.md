# Recursive usage and quotas

## Problem

Nothing capped a sequence's bytes, and finding who fills a show was a walk. Updating the ancestors in each create would make it a transaction
that ends at the root, so totals must travel asynchronously. The budget was 5% of a frame's CPU.

## Which directory a file counts in

| Option | Result |
|---|---|
| The unused parent field of the attributes | Not built. Released clients decode that field of a file as its device number, device files need it, and each reply would grow by 6 bytes. |
| A table from inode to directory, stored as a distance | Chosen. A change of the size costs one more lookup. |
| Charge a file with several links to the root | Not built: `ln a b; rm b` would escape any quota, and `link` then `unlink` is a common way to publish a file. |
| Rows for the further links, only while there are several | Chosen. The charge moves to a directory that still has a name. |

## Reports

They are absolute, so a retry or a failover is harmless. What must be excluded is a late report that overwrites a newer one.

| Option | Result |
|---|---|
| A row per subdirectory that lives and dies with its dentry; a report without a row is ignored | Not built. A rename within a directory sets the new dentry before it deletes the old, so rows need counts. A report can also arrive while the dentry is still an intent. |
| A version in each row | Not built: the row of a moved or removed child must then stay forever. |
| The child reports zero to its former parent; the recipient keeps the highest sequence of each sending partition | Chosen. There are no tombstones, and dentries are not involved. |

After a move, the former parent hears first and passes the report on at the next tick. The new parent hears 2 s later. At first it heard in the next round, which failed 8 of 30 runs: the moved directory's own partition can be on the former path, and then starts that round at once. Without that order, a common ancestor
counts the tree twice for some seconds, and refuses frames. A partition that stalls on the former path can still cause that.

A report costs a commit at its recipient. With 1,000 clients at 4,500 frames/s, one round per second would have been about 2,500 commits/s by count, so a
partition whose files keep changing reports every 8 s unless it knows of a quota that is near. Three alternating runs on 32 cores, server µs per frame:

| | Without usage | With it |
|---|---|---|
| Saturated, 3 servers | 467, 474, 492 | 447, 485, 492 |
| 12 servers at 4,500 frames/s | 1,632, 1,655, 1,709 | 1,611, 1,648, 1,720 |

The difference is within the range of either. By itself, on a loaded machine, a replica applies a create in 3.4 to 3.6 µs instead of 2.2 to 2.7, and a
change of the size in 2.3 to 3.0 instead of 1.7 to 2.0: about 5 µs per frame on three replicas. Keeping the change's sequence in the row of the usage would save one of the three
added tree updates, and was not built. The cost with a quota that is near was not measured.

## Enforcement

| Option | Result |
|---|---|
| Push a reached limit down to every directory | Not built: each crossing of the limit would cost the size of the tree. |
| The reply carries the remaining amount, and a refusal triggers a report | Not built: after space is freed, the first call in each idle directory would still fail, however much later. |
| The reply carries flags, and a directory at a reached limit keeps asking | Chosen. A query needs no commit. |

In virtual time, a writer three partitions below a quota continued for 2.6 s after it was reached. A directory keeps its flag for a near quota until its next report, so after a
quota is removed, its partition can keep the 1 s interval.

## Who reports often

At first the reply to a report also said that a quota above was near, and that partition then reported every second. But a busy partition heard that only at its next report, 8 s later. An independent tester saw
`EDQUOT` after 5.5 to 8 s across one partition boundary, and our benchmark an overshoot of 5.0, 7.2 and 11.1 s across 1, 3 and 7.

| Option | Result |
|---|---|
| Busy partitions ask without a commit each second | Not built. File systems without a quota would pay too. |
| A new directory inherits the flag | Not built. It misses a quota that is set on an existing tree. |
| The quota's leader tells every partition, each 8 s | Chosen. A leader that has just received a notice sends none, so a file system has one sender. It needs no replicated state, and replaced a table. |

## Sums beyond 64 bits

Four sparse files of 2^62 bytes wrapped a total to zero, which opened its quota. A cap on each file's charge only raises the count of files that this takes. So a directory's own sum has 128 bits, and everything that reads
it, reports included, stops at 2^64 - 1.

## Refusals

A total can be too high for some seconds, so a quota [confirms it](bugs/moved-file-counts-twice.md) before it refuses.

## Claims beside renames

A scan reads a dentry in one partition, and claims its inode later in another. [A rename or an unlink can come in between](bugs/recount-charges-former-directory.md).

| Option | Result |
|---|---|
| List the page again after its claims, and withdraw those that are gone | Not built. It misses a file that has moved away and back, and the withdrawal has the same race. |
| Stamp each charge with its last rename | Not built. Every renamed frame would pay four bytes. |
| Compare the change time | Not built. A file that is being written would never be claimed. |
| The condition of calls by path, on every claim | Not built. Each page would take two commits, and would overflow the table of watched names. |
| That condition, only on a claim that contradicts the tables | Chosen. A recount of right tables and the first name of a loaded file need no second request. |

## What `fsck` checks

At first it checked only that each total is the sum of its charges and stored reports, since a cut has reports in flight. But a report in flight always has a change row at its sender. So it now
compares every other stored report with its sender, unless a partition is still scanning. `quota recount` has them sent again.

## Not built

`quota recount` does not
correct a charge that a recovery has left in another directory than the file's name; the file's next rename does.

## The cost of a frame

A build without usage against one with usage and a snapshot, three alternating runs of 10 s, server µs per frame. The host withheld up to a third of the CPU time, so these neither meet nor miss the budget of 5%.

| | Neither | Usage and a snapshot | Usage and a near quota |
|---|---|---|---|
| Saturated, 3 servers | 565, 696, 546 | 522, 620, 583 | |
| 12 servers at 4,500 frames/s | 1,652, 1,906, 1,822 | 2,008, 1,795, 1,933 | 1,860, 1,605, 1,986 |

With the notices, one run of `BenchmarkQuotaOvershoot` on a loaded machine gave an overshoot of 0, 1.0, 3.7 and 9.6 s across 0, 1, 3 and 7 partition boundaries.

The same comparison on a quiet host, at commit 250cf7eb with runs of 8 s, met the budget. The first pair of runs was the noisiest.

| Server µs per frame | Without usage | With usage and a snapshot | Near a quota |
|---|---|---|---|
| Saturated | 516, 460, 463 | 529, 462, 447 | |
| The studio's load | 1,532, 1,428, 1,364 | 1,584, 1,374, 1,450 | 1,612, 1,505, 1,490 |

A near quota, which shortens the interval of the reports, costs about 4% more at the studio's load.
