# The whole sequence on 1,000 machines

## Questions

No run on 1,000 machines has finished, and the present design has run on at most 303. One machine cannot answer these: it holds about 400 idle servers and 16 loaded ones, and its
network has no cost per packet and no delay at the first packet to a peer.

1. Does the whole sequence finish without an error or a wrong answer: start-up, 40 new file systems, load from 3,000 TLS clients, a growth storm, the loss of 5% of the machines under load,
   repair and `fsck`? How long does each step take?
2. Do listings of large directories [still time out](bugs/window-starves-listings.md) on machines whose threads wait for a CPU?
3. Does the root's leader [still become a hot spot](root-hot-spot.md) of a new file system, here one that the clients create while they start?

A rehearsal on 33 machines comes first. It checks the scripts, and finds the rate that a one-core server and a one-core client machine carry.

## Only 500 machines were available

The request for 1,000 machines was refused: the pool allowed at most 500. **Question 1 therefore stays open at 1,000.** 500 can answer it at that size, which is above the 256 from which this network
delays first packets, and can answer 2 and 3. The run is half as expensive, so it also asks:

4. How long do the loss and the return of a zone stall calls, now that [split votes](split-votes.md) are rarer?

The first run failed: [root partitions collapsed](bugs/root-partition-collapses.md). A second asks whether the fixes end that on the same kind of machines, and the four questions again. One machine can model a server's
queue, but not 3,000 TLS clients whose packets saturate it.

## Method

| | |
|---|---|
| Servers | 350 virtual machines with one core and 4 GiB, in five zones, with default settings |
| Clients | 3,000 on 145 machines, all but one with one core. One more machine ran 16 clients at 500 frames/s with `--large-directory-interval 2`. |
| Managers, observer | Three machines and one, with four cores |
| Network | Mutual TLS and CUBIC, through user-space tunnels that use the machines' CPUs |
| Order | Start-up, 40 file systems, one new file system for 40 s, then 40 for 240 s: the storm at second 20, a zone cut from 66 to 91, the loss of 25 machines of one zone at about 132, and `fsck` |

In the rehearsal, 20 such servers and 8 client machines were saturated at 200 and 500 frames/s each. I chose 46,000, which is 131 and 317, and expected it to leave room. It did not: with more peers, fewer messages share a
packet, and a frame cost a server 2.1 ms instead of 1.25, and a client 1.0 instead of 0.5. So the faults hit a saturated cluster, and their stalls say little. A lower rate would have answered question 4. I kept it in the second run for the comparison.

## Results

| | ce8d0899 | adac6c14 |
|---|---|---|
| One new file system at 46,000 frames/s | About 1,500 creates/s; no shard had finished 50 s after the end | 17,901 frames/s, and 34,258 in the last 10 s; 49,829 timeouts |
| The same at 20,000, last, on 325 servers | Not run | 20,284; no error; longest call 38 s |
| 40 file systems: frames/s; timeouts | 21,562; 529,869 | 37,537; 4,173 |
| Busiest server over the mean | 11 | 1.91 |
| The large directories: errors; longest listing | 5,800; 31 s | 0; 4.6 s |
| Storm: partitions; last successor | 994; 1.5 s | 1,005; 2.3 s |
| `fsck`: inodes; time; problems | 8.6 million; 11 s; 0 | 11.2 million; 8 s; 0 |
| Wrong answers | 0 in the run on 40 file systems; the other has no report | 0 |

The second build also has half an hour of other changes, among them the spreading of a client's first reads over the root's replicas, and it ran on other machines. Its other figures are [below](#the-second-run-in-full).

1. Every step finishes on 500 machines, but not without errors at this rate. Nothing has run on 1,000.
2. Large listings no longer starve: 51,988 had no error on servers whose threads waited for a CPU eight times as long as they ran.
3. The root is still the first limit of a starting job, now through [connections](bugs/root-partition-collapses.md#open) and not lookups. At 20,000 frames/s the busiest server had 4.2, 3.2, 2.7, 2.1 and 1.8 times the mean in successive 10 s.
4. Not answered. The cut stalled the zone's partitions for 1.1 s at the median, 2.1 s at 90% and 3.4 s at most; other partitions had calls of up to 2.0 s then, and of 7 s during the cut.

Memory grew throughout, from 58 to 94 GB, but so did the connections and the partitions, and the churn lasted only 80 s.

Starting 500 machines took five minutes. All three clusters took 265 core-hours.

## The second run in full

Commit adac6c14, with 350 one-core servers and 3,000 TLS clients. 46,000 frames/s is about what these machines can carry: the clients' machines were 3% idle and the servers' 9%, of which rangefs used a quarter.

| | 40 file systems, 240 s, with the faults below | One new file system, 40 s | Another, on 325 servers, 50 s |
|---|---|---|---|
| Frames/s, offered; completed | 46,000; 37,537 | 46,000; 17,901 | 20,000; 20,284 |
| Calls that timed out (goal: 0) | 4,173 of 114 million, **missed**; none in the first 110 s | 49,829, **missed** | 0 |
| Stat p50; p99 (ms) | 221; 1,180 | 51; 11,796 | 11; 242 |
| Create p50; p99, with the clients' backlog (s) | 23; 99 | 17; 52 | 0.018; 0.48 |
| Round trip under that load, p50; p99 (ms) | 6.7; 79 | 2.7; 48 | 3.0; 44 |
| Busiest server over the mean (goal: 1.5) | 1.91, **missed** | 2.19, **missed** | 2.50, **missed**; 1.8 in the last 10 s |

On one file system, the five servers of its root partition did not keep up with the connections of 3,000 clients. Beside the first column, 16 more clients
listed directories of up to 5,000 files 52,000 times, with no error and a longest listing of 4.6 s.

| Step | Result | Goal |
|---|---|---|
| 350 servers start and register | 3.3 s | |
| 40 new file systems, with 1,720 partitions | 3.8 s | |
| The clients connect, open them and make their directories | 18 s | |
| 1,005 partitions cross their thresholds together | Last successor after 2.3 s | |
| A zone of 70 servers is cut off for 25 s | Its partitions stalled for 1.1 s at the median, and 3.4 s at most | 1.5 s, **missed** |
| The zone returns | Calls took up to 6 s, against 7 s just before | 1 s, **missed** |
| 25 machines of one zone are destroyed | Their partitions stalled for 1.7 s at the median, and 4.0 s at most | 1.5 s, **missed** |
| Repair of 886 partitions | 4 s after `--repair-delay` | |
| `fsck` of 11 million inodes in 4,318 partitions, on one machine for each file system | 8 s; the longest pause was 0.7 s | |

These stalls include the queues of saturated servers: before the first fault, calls took up to 1.1 s.
