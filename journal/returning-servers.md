# Stalls when a zone is lost and when it returns

## Problem

On 400 servers a zone that was cut off stalled calls for 2.4 s, and its return for 6.6 s, against a limit of 1.5 s. In virtual
time the same faults cost 0.8 s, so the cause had to be CPU time, real TCP or the number of clients.

The reproduction had 30 servers on 15 machines in five zones, 3 managers and 8 client machines. It kept the 3,000 clients, TLS
and 375 frames/s per server. In each run of 110 s a machine loses power and returns after 10 s, and then a zone with one manager
is cut off for 25 s. A temporary patch printed every attempt of a sample of the slow calls, which is what separated the causes.

## Runs

The longest call other than a directory rename or rmdir, in seconds. Machines differ from run to run, and each row also has the
unrelated changes of the half hour in which they were made.

| Build | Power loss | That machine returns | Zone lost | Zone returns |
|---|---|---|---|---|
| Before | 1.34 | 5.12 | 1.74 | 4.15 |
| Causes 1 (first version), 2 and 3 fixed | 0.85 | 0.38 | 1.13 | 2.64 |
| The same; six of eight shards were collected | 0.90 | 0.37 | 1.10 | 2.62, and 1.70 later |
| Cause 4 too; second version of 1; cause 5 appeared | hidden by cause 5 | hidden | hidden | 1.44 |
| Cause 5 too; third version of 1 | 0.84 | 0.47 | 2.81 | 0.92 |
| Cause 6 too, three runs | 0.86, 0.85, 0.87 | 0.47, 0.36, 0.40 | 1.17, 1.10, 1.06 | 0.83, 0.81, 0.90 |

No run had a wrong answer, and only the fourth had errors. The run on 400 servers was not repeated.

## Causes

**1. A storm of TLS handshakes, caused by the balancer.** Five seconds after a server returned, it received all its leaders in
one second. Every client needed it at once, a busy server completes a few hundred handshakes per second, and the rest were shed
and retried. A plain restart did the same.

| Option | Result |
|---|---|
| Clients redial lost servers in the background | Not built. It does nothing for a new server, and adds traffic during an outage. |
| TLS session resumption | Not built. It saves only part of a handshake, and nothing after a restart. |
| A limit on the server's load that doubles every 3 s | 1.70 s. I had modelled clients as arriving at random, but they follow their directories. The load that the server had before its failure also counted against the limit, so 11 leaders arrived within 2.5 s at the end. |
| That, with one busy leader per second, and up to twice the present load | 1.44 s. One partition that most clients use came early. |
| That, without the doubled load, and no leader above a quarter of the limit | Chosen. The longest call during those transfers was 0.65 s. |

The limit ends after 45 s, and does not apply after a failover of the managers. Its cost is that the other servers carry the
load for about 20 s longer, and that a returned server tends to get the lighter partitions.

**2. Timeouts in series.** Each component of a path may be led by another server of the lost zone, and cost 250 ms for a lease
renewal and 250 ms before a probe. Remembering silent servers would not help, since each is new to the client. After the first,
a call now waits 50 ms. In virtual time one such path fell from 1,003 to 402 ms before the renewals were shared.

**3. Split votes.** Followers campaign 100 ms apart, but each notices the silence at its own tick, which can cancel that. Both
then granted the other's pre-vote, voted for themselves and waited about 600 ms. The traces showed such gaps, and a directed test
reproduces one. The lower replica id now ignores a pre-vote that crosses its own.

**4. TCP's retransmission backoff.** A leader that was cut off pushed revocations to its clients. On a connection that the
client did not use meanwhile, the next retransmission came long after the return, and the first reply waited behind it until
the client gave up after 2.6 s. Listeners now set `TCP_USER_TIMEOUT`. The test in virtual time takes 2.607 s without it. I had
first guessed lost SYN packets.

**5. A client process that stopped reading replies.** The shared reply loop, new in that build, inherited the servers' bound on
workers. At the start of the job one of 32 processes got no replies in time for 50 s, and 2,842 calls failed. By my reading, its
long run queue left the loop a few shares per cycle, connections timed out, and their handshakes kept the queue long. The bound
is gone for replies, and four further runs did not show it.

**6. A stale route.** Both followers of a partition had moved, so the probes found no replica, and the pass waited 2 s before the
client fetched a route. It now ends at once.

Leaders that move to replicas which have not caught up, the third suspect, did not appear in any trace.

## Power loss is a silent fault

The machine sent nothing for about 430 ms and only then reset connections, so the limit of 1.5 s applies and not that of 0.5 s.
Peers declare it down after 700 ms of silence, which explains the 0.85 s.

## Directory changes

The limit after a kill is 0.5 s plus one lease of 5 s, and the new leader waited 5.167 s. It cannot count from an earlier time:
for all it knows, its predecessor granted leases until the election. The margin for clock rates is now taken from the client's
timer (4.84 s), at the cost of up to 3% more renewals.

A planned transfer waited 100 ms for 3,000 acknowledgements, and after one late reply the successor waited a whole lease, for
up to 4.8 s. It now waits 500 ms. In the last three runs no directory change took more than 0.49 s during the transfers.

## Left

The start of a job, when all clients connect to all servers at once, still delayed calls by 0.4 to 5.4 s after the warm-up.
