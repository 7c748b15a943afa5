# TLS handshakes when a farm starts

## Problem

Each of 3,000 clients connects to each server within seconds of the start of a job: 1.2 million mutual TLS handshakes on
400 servers, and 3,000 on each. One costs the client about 0.5 ms of CPU (from a profile; the server's share was not
measured apart).

In a rehearsal with 39 servers (one Go processor each) on 13 machines, 3,000 clients and 14,625 frames/s, a 40 s run had not
finished 45 s after its end. 37 servers were healthy. Two, on one machine, never recovered:

| | Healthy machine | That machine |
|---|---|---|
| Connections accepted | about 14,000 | 95,507 |
| Connections reset | about 45 | 26,055 |
| RSS of a server | 250 MB | 1,050 MB |
| Descriptors | | at the limit of 20,000 |

Their peers logged "peer is down" for them 174 times. Every accepted connection had its own runnable goroutine, so all
handshakes advanced together and slowly. Once that took longer than the dialer's 4 s, the dialer gave up and dialed again,
while the server went on computing for the abandoned connection. From then on no handshake could finish in time. The goroutines
that read heartbeats waited in the same run queue. The state outlasted the load, since the retries alone sustained it.

My first guess, from the run before, was that the clients' network tunnels were saturated. That was true of that run (95% of
their one thread), and hid this.

## Options

| Option | Verdict |
|---|---|
| A longer timeout, or more backoff in the dialer | Moves the point of collapse, and delays failover. Not tried. |
| A semaphore around the whole handshake | It would be held across round trips, so a few silent peers could block the listener. |
| Session resumption | A client talks to each server for the first time. |
| Bound the handshakes that *compute*, and shed by waiting time | Chosen. |

A handshake holds a slot only from a read to its next read or write. There is one slot per four processors for first steps, and
as many for later steps, so that work already invested never waits behind new arrivals. A handshake that has waited 1 s for
its first step is closed before any cryptography, well inside the dialer's timeout.

## Result

The same 39 servers and 3,000 clients then ran with no error, no "peer is down" and a longest call of 2.5 s, in the first window.
That run also had two processors per server, CUBIC and 8,000 frames/s, so it does not isolate this change; no run did. On 400
servers, 11 servers logged shedding in the first run, and none lost a peer.

## What the first calls still wait for

With 3,000 clients that start together on 30 servers, the first calls took up to 5.4 s ([returning-servers.md](returning-servers.md)).
`BenchmarkHandshake` gives the cost of one connection. By its profile, on a loaded machine:

| µs of CPU | Listener | Dialer |
|---|---|---|
| Key exchange, X25519 with ML-KEM | 220 | 300 |
| Verification of the peer's chain | 120 | 110 |
| Verification of the peer's signature | 115 | 80 |
| All, with the signature, parsing and system calls | 685 | 725 |

So each of those servers had 2 s of handshakes to compute beside its requests, and each of the 32 load processes 2.2 s, for 94
clients. A real client has a machine of its own. CPU time is the cause that I could show; the 5.4 s run itself was not repeated.

| Option | Both sides, µs: best and median of 12 alternating runs | Verdict |
|---|---|---|
| Before | 1,282, 1,857 | |
| Cache verified chains | 1,113, 1,631 | Chosen. It helps when clients share a certificate, as in docs/deployment.md, or reconnect. |
| P-256 with ML-KEM | 1,336, 1,805 | No gain. |
| P-256 alone | 1,036, 1,372 | Not taken: it gives up the post-quantum key exchange that Go has by default. |
| Session resumption | 996, 1,479 | Not taken: a client meets each server for the first time, so all servers would need one ticket key. |
| Ed25519 keys | not measured | Browsers refuse them, and the dashboard uses the same certificate. |

The cache has a cost. crypto/tls sends the generic alert when the verification is ours, so a dialer now reports the expiry of its
own certificate, and other causes appear only in the listener's log.

I also suspected the admission control. On one machine, three servers on three cores with 3,000 clients and 3,000 frames/s had a longest
call of 1.0 to 5.3 s in eight runs, which followed the machine's other load. Only the slowest shed any handshake (83). Without the
yield after each admission it was 0.8 to 3.7 s, so that stays. The cache with P-256 alone gave 0.6 to 1.6 s. The cache by itself was
within the noise: 0.4 to 1.6 s against 0.5 to 1.5 s, in five alternating runs each. The accept queue, of 4,096, never overflowed.

## Toward one second

Three managers and four servers have two cores each. 3,000 clients on 18 other cores start at one instant, open a file system, and make a `stat` and a create.
Three alternating runs per pair of builds; the figures are the longest calls, in seconds.

| Build | Open | First `stat` | All three calls | CPU seconds of the managers |
|---|---|---|---|---|
| Before | 1.90 to 1.99 | 0.21 to 0.41 | 1.99 to 2.13 | 2.8, 1.1, 0.1 |
| The first five changes below | 1.36 to 1.54 | 0.24 to 0.34 | 1.61 to 1.80 | 2.6, 1.0, 0.9 |
| Followers forward opens (two runs, not alternating) | 0.51, 0.57 | 1.07, 1.32 | 1.50, 1.80 | 0.9 each |
| The same on a busy host | 0.57 to 0.67 | 1.27 to 1.52 | 1.77 to 2.09 | 1.0 each |
| b6d5a7d, alternating with those | 2.11 to 2.95 | 0.18 to 0.23 | 2.20 to 3.04 | 3.4, 1.9, 0.7 |

The first five were measured only together:

- **The first requests follow the hello,** in the packet of the last TLS flight. A first call takes three round trips instead of four. A refused hello still means
  that nothing was executed, but silence after it is now an unknown outcome. Plaintext waits for the reply as before, since nothing has shown that a daemon listens.
- **P-256 with ML-KEM.** The table above found no gain in a noisy comparison. By the profile, the curve's share of the listener's handshake falls from 22% to 10%.
- **No probe in the first second of a handshake.** Each probe opened another connection, to a follower that only named the leader.
- **A slot for half of the processors and one more, and shedding after 3 s.** With two cores, all first steps had shared one. A storm of 1.2 s was prolonged by shedding at 1 s.
- **A client starts at a random manager.**

A follower now answers an open by asking the leader, and clients that arrive meanwhile share its next call. That moved the queue to the leader of the root
partition, which needs 0.8 ms for each of the 3,000 clients: 1.2 s on two cores. **So the longest call still misses 1 s.** The profile of that time is flat, and half of
it is `crypto/tls`. What remains is to give up the post-quantum key exchange, for about 15%, or to answer the first lookups on the root's followers.

## First reads at the root's followers

| Option | Verdict |
|---|---|
| Every new client reads at a random replica | A single command would pay a second handshake, and a third of the new clients would wait for a dead follower. Not built. |
| The leader names a follower, as for a hot partition | The client has had the handshake by then. |
| The managers name the live replicas while many clients open the file system | Chosen: from 64 opens in 2 s, under TLS. |

A client stays with its replica for a random 1 to 5 s, so that the leader's handshakes are spread over that time. It waits for a follower's handshake as long as for a leader's.
These are ordinary follower reads, so no guarantee changes. The same setup, three alternating runs of two storms each:

| | Open | First `stat` | First create | All three calls | CPU seconds of the busiest server |
|---|---|---|---|---|---|
| Without | 0.51 to 0.79 | 0.91 to 1.48 | 0.07 to 0.61 | 1.40 to 2.25 | 2.4 to 3.3 |
| With | 0.50 to 0.65 | 0.43 to 0.66 | 0.26 to 0.33 | 0.82 to 1.07 | 1.3 to 1.6 |

The host was busy in the run with the highest figures of the first row; its other runs had a `stat` of up to 1.20 s.

## A busy listener is not a dead one

Shedding kept a listener from computing for dialers that had left, but each shed dialer went to the next replica ([the bug](bugs/shed-handshakes-repeat-at-every-replica.md)).
The dialer lacked one fact: whether the silent process is running. The kernel completes a TCP connection for a paused one too.

- **The listener finishes every handshake.** One queue has four priorities: later steps, daemons, clients of earlier releases, and other clients. It computes nothing for a dialer that has closed its socket.
- **It sends a notice while a handshake is queued:** one byte before its first TLS record, after 250 ms, and then at doubling intervals up to 4 s. A dialer asks for notices by ALPN, which an earlier listener ignores.
  An earlier dialer gets none, and is shed after 3 s as before: it leaves after 4 s, so the head of an unlimited queue would always be about to leave.
- **A dialer waits while the notices are on time,** and its calls probe no other replica or manager. Without a first byte it looks elsewhere after 0.9 s, where it waited 1 s.
- **One follower serves the client meanwhile.** It answers reads, and forwards other requests as it does across a cut link. A client without a connected follower dials one after 2 s.
- **Probes and route refreshes use the connections that exist.** A probe dials another follower only when no connected one has named the leader for 250 ms. A refresh dials nobody while a handshake is queued.

A notice is not authenticated. It can only delay a client, as dropping its packets would, and a dial ends after 64. The priority of a daemon is only a claim too.
The cost: a listener that is cut off after it has queued a handshake for T seconds stalls that client's calls for up to min(T, 4) + 0.9 s.

### Measurements

2,000 clients start at once, and make 1,000 stats/s for 50 s on five servers with 5% of a core each. The host had a load of 50 to 110 on 32 cores throughout.
Each row adds to the one above it. One connection of each client is the manager's.

| Build | Runs | Timeouts | Connections per client |
|---|---|---|---|
| Before | 3 | 15,023; 38,243; 41,819 | 39 to 50 |
| No shedding, notices, and no probes while queued | 1 | 7,516 | 6.8 |
| A connected follower forwards | 1 | 1 | 5.1 |
| One follower is dialed after 2 s, and probes share connections | 2 | 230; 462 | 5.0; 6.7 |
| The follower answers reads itself | 1 | 936 | 5.1 |
| Route refreshes dial nobody while a handshake is queued | 2 | 0 | 4.2; 4.8 |
| With the next section, and [calls served by age](overload-order.md) | 3 | 0 | 4.3 to 4.6 |

Finishing every handshake was not enough: the leader needs over 50 s for its 2,000 beside its requests. The three middle rows are within the noise of one another, so none shows a gain by itself.
I had blamed the probes for the remaining connections. A count of dials by their callers showed 3,380 from route refreshes and 599 from probes.
The longest call still takes 14 to 22 s.

| Option | Verdict |
|---|---|
| No notices, and a dial without a timeout | The client must then probe a follower to exclude a pause, for as long as it waits. Not built. |
| A notice every second | 2,000 queued handshakes would cost an estimated 20 to 30 ms per second, half of such a server. The cost would grow with the queue. Not built. |
| A bound on the handshakes that one client process computes | Each would hold its slot through a run queue of seconds, and a failover would wait behind them. Not built. |

## Clients that lack CPU

On 40 real servers, the saturated side was the machines of the clients. In a Go process that lacks CPU, a goroutine that a timer wakes runs next, and one that a socket wakes joins the end of the run queue.
So every timeout fires before the input that has already arrived is read. 2,000 clients in one process on 0.4 cores, against idle servers, showed it:

| Build | Result of one run each |
|---|---|
| Before | Opens fail after 30 s; 20,895 connections by then |
| The section above | The same; 19,459 |
| Each read of a handshake has its own timeout, a connection that the kernel has completed is kept, and late routes are used | The same; 9,248 |
| A dial that waits for this process, and not for the peer, causes no probe | The same; 8,200 |
| One refresh has a handshake at a time, and [replies that have arrived are read first](overload-order.md) | No error in two runs; 6,146 connections in all, of at least 5,600 |

The listener still closes a handshake whose dialer needs over 10 s for its second flight, since it is not authenticated yet.

## The cost of a connection

Medians of 1,000 handshakes on loopback, in two runs on the loaded host: the CPU time of each side's thread, with the system calls and a first message.

| | Listener, µs | Dialer, µs | Bytes down, up | Verdict |
|---|---|---|---|---|
| P-256 with ML-KEM, a cached chain | 731, 811 | 846, 996 | 2,046, 2,177 | The default |
| A chain that is not cached | 848, 970 | 958, 1,141 | the same | Once for each certificate |
| X25519 with ML-KEM | 755, 871 | 831, 1,033 | 2,011, 2,122 | No gain |
| P-256 alone | 578, 667 | 580, 727 | 956, 924 | 18 to 31% less, but not post-quantum |
| A full handshake that issues a ticket | 736, 887 | 842, 1,010 | 2,630, 2,186 | |
| A resumed one, with its key exchange | 560, 571 | 695, 769 | 1,929, 2,207 | 18 to 30% less. Not taken. |

So the signatures are about a quarter, and ML-KEM another. A first call takes three round trips, and each first flight two packets of 1,500 bytes.
Resumption at another server needs a ticket key that all servers share, with which any of them could forge a session of a manager or an admin. Resumption at the same server helps only after a cut without a restart,
and would save a returning server with 3,000 clients about 0.6 s of CPU. No part of the handshake could be cut without a loss of security.

What could be cut came after it. Every process verified each open connection once a second, which was 2% of the loaded clients' CPU on real machines. It now does so when the certificate files change, when the earliest
certificate expires, and every 30 s. With 3,000 connections, the other seconds take 17 µs instead of 1.1 to 1.5 ms.

An idle connection keeps 21 KB of heap and 8 KB of stack, both ends together, against 5 KB and 8 KB without TLS. The largest parts are the buffers of crypto/tls (7 KB) and its cipher states (3.5 KB), which it does not release.
That is about 45 MB on a server with 3,000 clients, and was left as it is.

Handshakes do not starve established connections. While 3,000 clients started on three servers and three managers with two cores each, the longest call of five connected clients was 20 to 39 ms, against 20 to 46 ms before, in three
alternating runs. No Raft peer was lost. The longest first call of the new clients was 1.1 to 1.6 s, against 0.4 to 1.9 s. At 5% of a core, peers are still reported down for up to 2 s during a storm.
