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
