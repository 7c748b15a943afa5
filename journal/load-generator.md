# The load generator

Every speed figure of the project comes from `rangefs bench`, so it has to be cheap, must not hide latency, and must
notice a wrong answer among hundreds of thousands of concurrent calls per second. All figures below were taken on a
32-core machine that other builds and tests loaded heavily (load average 30 to 47). They are indicative only.

## Checking answers without a history

Recording a history for a linearizability checker needs memory per call: 200 million calls in a 10-minute run. Checking
only files that nobody is changing is cheap, but is blind where bugs are most likely. Neither was built.

The workload has a useful property: one task owns each file's mutations, and they only move forward (absent, temporary,
sized, final, unlinked). So two bounds describe all that is known: the stage that was acknowledged or observed, and the
stage that was requested. A read is right if it shows a stage between the lower bound before the call and the upper bound
after it, and it then raises the lower bound, which also catches a later read that goes back in time. An unknown outcome
needs no special case: the bounds stay apart. Both bounds and the inode number fit in one atomic word. Names and sizes
are hashes of the seed and are not stored. With the churn queue, a live file costs 16 bytes without pointers.

Evidence: 27 faults planted in an in-memory model, each in a single call of a run, are each reported. Runs in which a
tenth of the calls fail as applied, not applied or applied late give no false alarm. On the real cluster there was none
with a killed server, or with a partition threshold of 100.

Some faults meet no read during the load, such as a lost create in the `create` workload. So every directory is listed
once more afterwards.

## What it costs

In a CPU profile of a closed loop with 3,000 clients (577 µs of client CPU per frame), package `bench` with the
allocations and library calls that it makes was 5.2%. System calls were 36%, and the path cache's `Resolve` 11%.

| Client processes on 16 cores, 1,000 clients, closed loop, alternating 4 s runs | Client CPU per frame, µs | Frames/s |
|---|---|---|
| 1 | 734, 730, 726 | 8,370, 7,224, 5,491 |
| 4 | 485, 494, 434 | 18,336, 10,185, 12,369 |

So the default is one process per 4 CPUs even when descriptors do not require it. Why one process is slower was not
profiled, and other counts were not measured. Neither was the gain of the workers' GC ballast. It later became one process per
CPU (`client-cpu.md`).

## Timers

A task's first call is timed from its scheduled start, so a late timer is charged to the cluster. Lateness over 1,000
Poisson arrivals with a mean interval of 1 ms, three alternating runs:

| Timer | Median, ms | p99, ms |
|---|---|---|
| Go runtime timer | 0.59, 0.66, 0.66 | 1.98, 3.78, 2.75 |
| timerfd in the network poller | 0.15, 0.19, 0.16 | 2.24, 3.14, 2.05 |

Half a millisecond matters against a target of 1.2 ms for one create, so the timerfd stays. It did not clearly change the
p99 on this loaded machine. Spinning was not tried, because it takes a core from the servers.

## Rank rotation

If a directory got its file system by Zipf when it was created, the load would follow a rotation only as directories
finish: 3,000 directories x 212 frames at 20,000 frames/s is 32 s, which would hide the hotspot that the rotation is meant
to cause. Replacing all directories at the rotation would add a burst of 3,000 mkdirs that the definition does not have.
Instead the active directories are divided evenly, and each task draws its file system first. The consequence is that
directories of a busy file system fill faster than those of an idle one.

A process with fewer clients than file systems keeps one directory per file system, and so more than one per client. The
report gives the count.

## Prefill in a closed loop

The prefill must be a quarter of what the run creates, which is unknown at `--rate 0`. A calibration measures the rate
first. With an eighth of the duration and a margin of 1.5, a 6 s run reached a ratio of only 0.237. It now takes a quarter
of the duration, at most 4 s, with a margin of 2. The report shows the ratio as a limit either way.

## Duplicate inode numbers across shards

The first plan was a run-length set in each report. That works within a machine, where the sets go through a pipe. But
shards write to the same partitions, so their numbers interleave and runs have length 1: by calculation, one of 20 shards
of a 90-million-file run needs about 3 MB at the entropy limit. Sampling would miss most duplicates.

The union of all shards has almost no gaps, though. A large report therefore has only the interval, the count and a hash
sum of each block of 8,192 numbers, and the merge compares them with those of the full interval. A synthetic report of
10 minutes that spans 100 million numbers has 353 KB. In a real run with a killed server, gaps left 9,722 of 113,324 numbers
undecided, so the check now also decides blocks with one missing number. The report counts what remains.
