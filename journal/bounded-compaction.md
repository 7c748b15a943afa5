# Bounds on the queue and on compaction

## Problem

An independent tester found that neither had one. Figures are from its scripts, on a busy machine.

| Workload | Before | After |
|---|---|---|
| 30 s of appends that alternate with writes of a header: time until the last is visible | 73 s | 3 s |
| 4,096 writes of 512 bytes, 64 KiB apart: allocated | 189 MiB | 2 MiB |
| 4,000 overwrites of 4 KiB in 128 MiB: bytes stored per byte written | 53 | 4 |
| 120 synced appends to a log that lacks an object: GET requests | About 14,000 | 164 |

## Decisions

**A writer waits while 16 small batches are queued.** A wait for the age of the oldest batch would stop every writer 3 s into an outage, although
the buffer has room. For the same reason the timer no longer seals a batch behind a commit that waits, so a slow writer fills one batch in an outage.
Large batches are bounded by the buffer alone, so on slow storage they still take longer than 3 s.

**Compaction has its own goroutine.** A commit waits for it only within 4,096 extents of the servers' limit. A writer can now change a range
during its rewrite. After such a refusal, the next rewrite waits until half as many bytes were committed, or until 100 ms pass without a commit.

**One extent for each 32 KiB of data, instead of each 256 KiB of size.** A write adds at most two extents, so it causes a rewrite of about 64 KiB at
most. A budget of written bytes was the other option, but a program that opens the file for each write would never earn one. The price is up to eight
times the extents in the servers' memory for a file that is overwritten at random, and as many more requests to read it. From 8 GiB on the limit is
that of the servers, so the rewrite for each write still grows with the size.

**Only runs without a hole are merged,** except near the servers' limit, where the alternative is `EFBIG` and the loss of the write. A gap below 4 KiB does not count as a
hole. At first it did, and a tester's 30,000 padded records then took 13 s to read from S3 instead of 0.07 s. `TestWriteIntoAHoleSurvivesItsCompaction` needs such a merge.

**A lost object counts as a hole.** A delay after a failure would not get past it. The mount remembers up to 4,096 of them.
