# The busiest server with the whole load on one file system

## Problem

At the studio's peak on one file system, the busiest of 400 servers served 2.14 times the mean over 60 s, against a target of 2.
Under overload it was 4.6, and the busiest machines held the root partition. The run did not record which requests those were.

## A wrong first guess

Servers compared two open partitions by the partitions' own loads, so a server that leads two would get twice its share.
`TestPeakLoadIsSpreadAndFollowed` drives the real controller with the request rates of the peak, on 400 modelled servers. It has no
requests, and its own copy of the choice between two partitions. It stayed far below 2 either way, so placement was not the cause.

| Busiest server over the mean in 60 s, three runs | Load of the partition | Load of its leader |
|---|---|---|
| 40 file systems | 1.41, 1.42, 1.45 | 1.33, 1.32, 1.31 |
| Then one of them | 1.50, 1.36, 1.47 | 1.35, 1.36, 1.25 |
| Real servers in virtual time: 40, with 300 clients and 15,000 frames/s; one run, the second with the next change too | 1.21 | 1.14 |

The leader's load is a little better, and was kept.

## The cause

In the real run the ratio stayed near 1.9 for minutes while the balancer, which acts above 1.5, moved almost nothing. So the
managers did not see that load. Lease renewals belong to no partition, and are in no report.

Every path starts at the root, but a client rarely reads there, so its timer for the root's leader expires every 5 s. Each call
that found it expired sent its own renewal. A client has more calls in flight when the latency is higher, so overload multiplies them.

Now all calls share one renewal ([overload-amplification.md](overload-amplification.md)). With 400 real servers in virtual time,
a round trip of 10 ms, and 160 clients at the studio's 50 frames/s each:

| Renewals at the root's leader, over the mean load of a server | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Before | 0.66 | 0.54 | 0.45 |
| After | 0.13 | 0.12 | 0.14 |

Both the renewals and the mean grow with the client count, so this ratio carries over to 3,000. A fifth of these clients also look
names up in the root partition, which renews their timers; in the real run about one in fifty did. Adding 0.6 to 0.8 to a server that placement
had at 1.2 to 1.5 gives what was seen. No other kind of request stood out at that server: prepares, resolves and fetches were below 0.01.

A run with 3,000 clients at 2 frames/s each gave about 710 renewals/s at the root's leader, which is 0.15 of the mean at the peak.
The scaled runs cannot show the total ratio, which was 6 to 10 in them: they have too few directories per server, or their
directories outlive the run. The peak itself was not repeated, so the target is expected to be met, and not shown.

## A load that moves at once

In the model, an idle file system that gets the whole load has at least 380 of its 400 open partitions after 3 s. But the 3,000
directories of the first moment stay on the 50 partitions that were open. The busiest server had 14 to 18 times the mean in the
first second, and 2.1 to 2.3 over the first 60 s. I first concluded that only moving directories could help. That was wrong: 50
of 400 explain a factor of 8, not 16. A temporary patch split the busiest server's 60 s by origin (three runs):

| Requests to | In units of the mean |
|---|---|
| Directories of the first second. It got 113 to 124 of the first 3,000, against a mean of 60. | 1.10 to 1.12 |
| Directories of the next two seconds | 0.15 to 0.16 |
| Later directories | 0.55 to 0.65 |
| Prefilled directories | 0.34 to 0.35 |

There were three causes.

1. **All servers chose by the same stale loads.** The less loaded of two random partitions gives the least loaded one twice its
   share until the next report. A server counted its own recent directories, but not those of 49 others.
2. **The published load covered one second.** A server that had just carried the burst then got a full share of new directories.
3. **The balancer could give one server two of the 50 open partitions.**

The model did not count a server's own recent directories. It now uses the servers' code for that, with 50 servers placing,
which by itself changed nothing (second row). Each cell has three runs.

| Attempt | First 60 s | First second | 40 file systems, steady |
|---|---|---|---|
| Before | 2.17, 2.24, 2.21 | 14.6 to 15.7 | 1.34 to 1.35 |
| The model counts a server's own directories | 2.17, 2.21, 2.18 | 15.0 to 16.0 | 1.29 to 1.37 |
| Choose between the two at random, weighted by the inverse load | 2.11, 1.96, 2.00 | 11.2 to 14.9 | 1.36 to 1.38 |
| By its square | 2.07, 2.08, 2.09 | 13.4 to 14.0 | 1.34 to 1.36 |
| By its fourth power | 2.15, 2.13, 2.14 | 14.5 to 15.5 | 1.34 to 1.38 |
| Count each own directory 5 times | 2.14, 2.15, 2.15 | 13.8 to 15.6 | 1.30 to 1.37 |
| 20 times | 2.06, 2.06, 2.01 | 11.7 to 13.3 | 1.29 to 1.33 |
| 50 times | 1.93, 1.90, 1.94 | 10.6 to 11.5 | 1.31 to 1.37 |
| Publish the leader's average load over about 10 s | 1.95, 2.04, 2.01 | 14.7 to 14.8 | 1.19 to 1.23 |
| The mean of that and the last second | 1.92, 2.09, 2.22 | 14.4 to 18.4 | 1.23 to 1.28 |
| The higher of the two | 2.03, 1.99, 2.03 | 15.0 to 15.5 | 1.19 to 1.26 |
| 20 times, and the average | 1.75, 1.60, 1.69 | 9.7 to 10.6 | 1.19 to 1.21 |
| 20 times, and the higher | 1.73, 1.75, 1.72 | 10.9 to 12.2 | 1.21 to 1.24 |
| Once per open partition, at most 32 times, and the higher; 45 runs | 42 at 1.61 to 1.78; 1.89, 2.01, 2.48 | up to 19.9 | 1.16 to 1.31 |
| **That, and distinct leaders; 72 runs** | **1.63 to 1.85** | 10.0 to 12.9 | 1.17 to 1.27 |

The higher of the two loads was chosen over the average because it shows a rise at once. The run with 2.22 had a server with two
open partitions, which suggested the third cause; the outliers of the 45 were not examined, and none appeared after the fix. The
balancer keeps leaders distinct only where there are four servers per open partition, so a small cluster loses no transfer.

The multiplier is too high if one server places all directories. Its choice then tends to round robin: with 20 times and the mean
of both loads, the steady ratio on one file system was 1.31 to 1.41 in place of 1.15 to 1.24.

Real servers showed no cost. The benchmark makes its first directories before its load, so it does not show the gain either.

| Busiest server over the mean | Before | After |
|---|---|---|
| 12 processes, 192 clients, 2,000 frames/s for 20 s, 40 file systems | 1.25, 1.28, 1.21 | 1.16, 1.24, 1.18 |
| The same on one file system | 1.48, 1.44, 1.44 | 1.50, 1.44, 1.41 |
| Virtual time: 40 servers, 300 clients, 15,000 frames/s for 60 s | 1.11 | 1.13 |

For the first seconds, the 50 leaders still get about ten times the mean, and the model lets them serve it. Real ones would queue.
Only more open partitions in an idle file system lower that ([creation-pacing.md](creation-pacing.md) has their cost), and
`--open-partitions` provides them before a known burst. Directories now [wait for them](cold-start.md).

## Toward 1.5: three choices, and small partitions

The same model, with the ranks rotating and the [factor 2](open-partition-count.md). Three runs each, over the last 60 of 84 s.

| Choice of a new directory's partition | One file system | 40 file systems |
|---|---|---|
| The less loaded of two | 1.26 to 1.30 | 1.25 to 1.30 |
| Of two, by the last second only | 1.34 to 1.41 | 1.33 to 1.51 |
| Of two, by the mean of the last second and the average | 1.23 to 1.25 | 1.24 to 1.30 |
| **The least loaded of three** | 1.17 to 1.18 | 1.18 to 1.22 |
| Of three, by that mean | 1.16 to 1.17 | 1.27 to 1.34 |

No variant moved the ratio over 5 s on one file system from 1.5 to 1.6, or that of the first 20 s after an idle start from about 3. A server then has about seven active
directories, whose loads are unknown when they are placed, and one busy partition, so no transfer helps. The 2.08 of the 5 s run in virtual time
([checked-paths.md](checked-paths.md)) is such a figure, and was not repeated. In a real run of 20 s on 400 servers, which gave 1.54, the busiest servers had their excess in the first 6 s.

**Read-hot partitions.** Followers now report the reads that they answer, which count toward their servers' loads. That alone moved nothing: the balancer subtracted its margin
for noise, a tenth of the mean load, from each candidate's load, so a hot server could shed no partition smaller than that. The margin now applies to the difference between
the two servers. `TestOtherLeadersLeaveTheServersOfAReadHotPartition` had 50 of 60 leaders left after a minute before, and now has 8 to 19.

## A wrong guess: parents that are made while a file system is new

On 400 real servers after these changes, the busiest had 1.41 times the mean over ten minutes on 40 file systems, but 4.12 over 25 s on one new file system. That server answered
0.16 lookups per frame and no writes, which fits one partition that holds all parents of the frames' directories.

The likely cause, from the code and not reproduced: only the call that creates a file system waits for its open partitions. The other load generators get `EEXIST` at once,
open it as soon as the root serves, and make their parents while no other partition is open. Directories never move afterwards. An open could share that wait, which would
also have to be long enough for 50 new groups. Why the followers did not take those lookups is unknown.

The metrics of that run refute it. The file system had its 50 partitions 3.5 s before the clients began, and the server's lookups came in bursts: 2,000 to 40,000 per second.
Nor did it reproduce: when 40 clients raced to create and fill a file system on 160 servers in virtual time, their parents were on 18 or 19 of its 20 partitions, since the first partitions open together with the root.

## The cause: a slow grantor got the walks of all clients

That server also got 300 to 1,800 requests per second from other partitions, which fits registrations of edges, and it proposed only 6 to 36 entries per second: its machine had
half of its CPU time stolen. Two rules then multiplied its load.

1. A holder refused every request once a registration was 350 ms old, so that clients would walk instead of waiting for a slow disk. But a walk starts at the grantor. If its
   processor or its network is slow, the walks take as long as the registration, and slow it further.
2. That refusal named the pending edge as failed, so the client dropped its hint. Until a lookup at the slow grantor had restored it, all calls of that client went there, also those
   whose holders had copies. That explains 500,000 lookups for at most 60,000 refusals.

A new file system is worst because every holder registers the top edges at once. `TestFrames -server-count 32 -client-count 160 -duration 10s -root-delay D` reproduces it, with a
delay on each link of the root's leader. One run each, at 8,000 frames/s:

| | D = 100 ms: directory lookups at the root's leader; busiest server, both over the mean load | D = 250 ms: the same | D = 250 ms: frames/s; requests per frame |
|---|---|---|---|
| Before | 1.33; 2.37 | 2.96; 3.75 | 5,498; 16.1 |
| Clients walk only if a read at the grantor is 8 times as fast as the registration | 0.13; 1.44 | 1.78; 2.56 | 7,046; 14.9 |
| A pending registration fails no edge | 0.19; 1.86 | 0.49; 1.60 | 7,251; 15.0 |
| **Both** | 0.03; 1.69 | 0.29; 1.83 | 7,593; 14.2 |

Without a delay the busiest server had 1.42, and 1.8 in a run of 6 s, so the ratios of the last row are within the noise of the placement. The read that measures the grantor starts only
when a registration is 350 ms old, so a healthy cluster sends none. A request still waits for at most 700 ms, so a call walks after 1.4 s in any case.

| Rejected | Reason |
|---|---|
| A longer fixed wait | A slow disk would delay every cold path by that much. |
| The holder checks the edges by a shared read at the grantor | It saves the walks in both cases, but is a second way to check a path, which is not at one instant. |

**That change lengthened the stall of a zone's loss.** `TestZoneIsCutOffAndReturns` exceeded its 1.5 s in 2 of 41 runs, and in none of 40 without it. A new holder has no copies, and its registration waited 250 ms for the
grantor's former leader in the same zone. The refusal after 350 ms had passed that search to the client, which waits only 50 ms once it has met a silent server. For one second after its election a holder now does the same.

| Longest call in that test, s | Median | Maximum | Runs |
|---|---|---|---|
| Before both changes | 1.06 | 1.35 | 40 |
| With the wait for a slow grantor | 1.06 | 1.54 | 41 |
| **And the shorter silence timeout** | 0.86 | 1.12 | 100 |
