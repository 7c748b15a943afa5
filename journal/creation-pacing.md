# Pacing the creation of partitions

## Problem

Forty new file systems on 2,000 servers asked for 10,196 partitions at once. The only bound was 32 per server, which is 64,000.
Most of those groups needed connections between machines that had never exchanged a packet, on a network that sets up a path
on first use. For 70 s the managers changed leader, up to 417 servers counted as down, 252 groups were abandoned, and an
`fs create` timed out ([scale-runs.md](scale-runs.md)).

## Why 250 each

The floor of the open count was `servers/8`, a fit for 400 servers. An idle file system needs open partitions only to carry the
two or three seconds in which the count follows a new load. The floor now ends at 64, so the same cluster asks for 2,560. Nothing
changes up to 512 servers, or under load.

## Options

| Option | Verdict |
|---|---|
| A lower fixed bound per server | Not built. One per server is still 6,000 new paths, and on a healthy network it slows a storm for nothing. |
| A fixed rate | Not built, for the same reason: the two networks differ a hundredfold. |
| A congestion window | Chosen. |

The window starts at 64, or an eighth of the servers. While a file system waits for room, each creation that has a leader within
750 ms adds one, so it doubles per round. A slower creation halves it, once per round. It returns to the minimum when nothing waits.

Room goes first to the file system with the most requests per usable partition. One without requests may use only half of the
window. A root, a successor of the tail and the only usable partition of a file system are exempt, so stuck creations elsewhere
cannot stop a file system from growing.

## Measurements

`TestCreationOnANetworkWithSlowPathSetup`, in virtual time: the network sets up 200 paths per second, in order. The model does
not slow established paths, so it shows the queue and the abandoned groups, but not the elections. One run each, unless two are listed.

| Cluster | | Slowest `fs create` | Slowest path | Abandoned | All partitions |
|---|---|---|---|---|---|
| 400 servers, 2,000 partitions | Before | 16.3 s | 15.1 s | 172 | 18.0 s |
| | Window | 2.2 s | 1.6 s | 0 | 18.0 s |
| 160 servers, 800 partitions | Before | 5.7 s | 5.5 s | 8 | 6.9 s |
| | Window | 2.0, 2.2 s | 1.4, 1.6 s | 0, 0 | 7.6, 7.2 s |

The total is the network's own limit, so pacing costs almost nothing. The lower floor plays no part at these sizes.

It has a limit. With 96 servers and 48 paths per second, the 40 roots alone need up to 400 paths, and the smallest window is
too large: 60 groups were abandoned, and a create took 13 s. I left the minimum, since a cluster that is only short of CPU must
still finish a storm within 30 s. The run on 1,000 machines was not repeated;
[scale-runs.md](scale-runs.md#the-whole-sequence-on-100-small-machines) has one on 100.

## The growth storm waited for a dead server

`TestGrowthStorm` kills a server and then the managers' leader. Its last successor came after 3.99 s of virtual time, of which the
creations take a few milliseconds. The rest was the election, and 3.5 s in which the new leader waited for the dead server's
report before it placed anything.

That wait is not needed for growth. A partition that nobody has reported counts as open for 5 s, so an early decision creates too
few, never too many. The leader now places partitions once a majority has reported and no other server has for 300 ms.

That alone left the test at 4.9 s on real processes. My guess was CPU, but a profile showed the load back at its base after 3.3 s.
The test reads the partition list, and the listings wait for all reports too, so that they do not show live servers as down. The
leader now also connects to each missing server, and a refused connection ends the wait for it. A silent server still delays the
listings by 3.5 s, but not the growth.

| Last of 2,000 successors | Before | After, with the window |
|---|---|---|
| Virtual time | 3.99 s | 0.86, 1.06, 0.95, 0.92, 0.87 s |
| Real processes, load average about 200 on 20 cores | 12.6 s | 12.9 s |

On real processes the storm is bound by CPU. From the profile, the 2,000 groups and their 16,000 creates take about 11 s of it
over 64 processes. About half is system calls and context switches; the servers' scans for changed reports are 6%, and the managers
3%. So 2 s needs about eight free cores, and the second row says nothing about the change.

The window exposed a slow stop. Assignments were now in flight when the test killed its server, and the agent waited for their
commits until the groups' leaders stepped down, 0.4 s later. By then the storm was over, and the second kill found nothing to
interrupt. An assignment now returns when the agent stops.
