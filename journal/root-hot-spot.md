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

In the model, an idle file system that gets the whole load has at least 380 of its 400 open partitions after 3 s. Balance takes
longer, because the 3,000 directories of the first moment stay on the 50 partitions that were open. The busiest server has
15 to 18 times the mean in the first second, 8 to 11 in the fifth, and 2.1 in the ninth. Over the first 60 s that is 2.1 to 2.3.
The model overstates the first second, since real servers count the directories that they have just placed. Moving directories
would be the only remedy, and inode numbers do not move.
