# A job that starts on an idle file system

## Problem

The count of open partitions [follows the load](open-partition-count.md), but a job creates its directories before its load shows, and directories never move.
They all went to the partitions of the idle file system: 8 on 48 servers, and 50 on 400. On 48 servers, the busiest had 4.1, 4.2, 3.5, 2.6, 2.1 and 1.3 times the
mean in successive 10 s. With 48 partitions open from the start it still had 2.2, 2.0 and 1.6.

## Options

| Option | Verdict |
|---|---|
| More open partitions when idle | Not built: one per server is 16,000 groups for 40 file systems. |
| Count the clients that open the file system | Not built. Render nodes keep every file system mounted, so a job opens nothing. And when 3,000 clients open 40 file systems in the same order, each in turn has most of the opens. |
| Count new directories | Not built: one `rsync` would create a group on every server. |
| Count the clients that create directories, and let nothing wait | Not built. The directories of a job that starts at once are placed within a few round trips, and a group takes tens of them. |
| The same, and those directories wait for the partitions | Chosen. |
| The chosen partition refuses a directory above its share | Not built. It alone has the exact count, but needs a new refusal in the prepare, and an escape when the share is underestimated. |

## Design

1. Each server counts the distinct clients that have asked it for a new directory in the last 2 s, and reports four or more in its heartbeats.
2. The managers expect 100 requests/s of each such client. A file system's demand is the higher of that and its measured load, and the formula of the count applies to the
   demand. So the shares still add up to one, and jobs that start in all file systems open nothing. A *burst* begins when the demand needs twice as many partitions as the
   load, and ends 5 s after it has last needed more. There is none below 16 servers, under memory pressure, or below cluster version 4.
3. If over a quarter of the partitions is missing, the open list says so, and the servers refuse `mkdir` with a retryable error until all but a sixteenth serve, or for 3 s.
   After such a timeout nothing waits for 30 s. Surplus partitions of an earlier job are reopened in the reply to the heartbeat.
4. A server cannot wait for its next periodic heartbeat. When its count reaches a threshold and has doubled since the last one, it sends one at once, and directories wait
   for the reply, for at most 250 ms. The threshold rises with the file system's load, so a running job does not reach it. Silent managers cost that wait once.
5. In a burst no directory stays with its parent, loads below the expected mean are published as equal, and each parent's partition places by round robin.

The wait is a refusal and not a queue, so it needs no state on the server, and clients of every release repeat it. A `mkdir` that fails with `EEXIST` does not wait.

## Why enough partitions were not enough

By the code, the benchmark's first directories were placed in two bad ways. The [first two subdirectories](directory-placement.md) stay with their parent, which is about half of a shot's leaves.
And all servers compared the same loads, which were noise, so the lowest of three drew up to three times its share. Step 5 removes both; their gains were not measured apart.
What remained was a random choice, with 7.5 directories per server.

`TestJobOnIdleFileSystemSpreadsItsDirectories` has mounted nodes create one directory each, with no load that could guide the choice. Directories of the busiest leader over the mean,
in virtual time with a round trip of 6 ms:

| Servers; nodes | Variant | One parent, at once | A parent per 8 nodes, at once | The same, over 2 s | Runs |
|---|---|---|---|---|---|
| 48; 360 | Before | 8.27 | 6.40 | 6.40 | 1 |
| | Least loaded of three | 1.47 to 1.60 | 1.47 to 1.87 | 1.47 to 2.27 | 8 |
| | Round robin, one step per plan | 1.47 to 2.40 | 1.47 to 1.60 | 1.47 to 2.27 | 8 |
| | **Round robin, one step per request** | 1.47 | 1.20 to 1.73 | 1.47 to 2.40 | 20 |
| 400; 3,000 | Least loaded of three | 1.73 | 2.53 | 3.07 | 1 |
| | Round robin, one step per plan | 2.40 | 2.00 | 2.27 | 1 |
| | **Round robin, one step per request** | 1.47 | 1.87 | 2.00 | 1 |

A repeated `mkdir` is planned twice, so the first round robin used every second partition. The longest `mkdir` took 0.2 to 0.35 s on 48 servers, against 0.1 before, and 0.45 s on 400. It took 0.34 s with
all managers down, and 2.8 s when the servers of the new groups had just lost power.

## The benchmark

`rangefs bench --local --server-count 48 --file-systems 1 --clients 480 --rate 3000 --duration 90s`, on 32 cores with a load average of 120 to 200 from other work. No run had an error.

| Build | Busiest server over the mean, in successive 10 s | Worst 60 s |
|---|---|---|
| Least loaded of three; a run of 60 s | 1.93, 1.35, 1.47, 1.39, 1.56, 1.40 | 1.21 |
| Round robin | 2.14, 1.59, 1.39, 1.39, 1.47, 1.58, 1.59, 1.42, 1.36 | 1.35 |
| | 1.51, 1.40, 1.31, 1.72, 1.57, 1.52, 1.55, 1.29, 1.36 | 1.39 |
| | 1.46, 1.44, 1.42, 1.50, 1.36, 1.33, 1.30, 1.30, 1.51 | 1.18 |

The 2.14 was not examined. In 4 of 15 short runs on that machine, one server led two partitions and another none. The managers had chosen distinct leaders in the three of them that logged the choice, and
each had an election, so I attribute it to starved processes. In virtual time the root's leader had 0.9 to 1.05 times the mean, so the root and the upper directories needed no change.

The studio's ratios on 64 servers, in virtual time (`TestFrames -server-count 64 -client-count 480 -duration 10s -service-time 100us`), one run each at 24,000 frames/s:

| | Busiest server over the mean | Stat p99; create p99, in round trips |
|---|---|---|
| Before | 1.65 | 27.3; 28.0 |
| After | 1.33 | 2.7; 6.3 |

## The cost on 40 file systems

At first they ended with more groups. No burst had begun: the first file system whose prefill was reported seemed to have most of the cluster's load. A load's share now includes
what the other file systems expect.

| | Without the change | First version | Final |
|---|---|---|---|
| Groups on 400 servers, in virtual time | 2,000 | 2,182; 2,061 | 2,000 |
| Groups on 48 processes, 800 frames/s for 20 s | 413, 426, 414 | 428, 438, 425 | 417, 408, 412 |
| There: Raft messages, thousands | 241, 242, 246 | 250, 242, 233 | 247, 240, 232 |
| There: server µs per frame, on five busy cores | 4,421; 4,680; 4,527 | 4,767; 4,573; 4,489 | 4,640; 4,513; 4,657 |
| There: busiest server over the mean, with 12 directories per file system | 2.23, 2.25, 2.06 | 2.47, 2.92, 2.31 | 2.65, 1.67, 2.11 |

A burst spreads the upper directories too, so its paths cross more partitions, and the loss of one partition takes more of them. On one file system of 48 servers, a frame took 0.035 reports of usage
instead of 0.019 with `--open-partitions 48`, and 0.011 registrations of edges instead of 0.005. Groups are never deleted, so each file system in which a large job has started alone keeps one per server, as it did after that job's load.
