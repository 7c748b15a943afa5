# Who pays for waking a client

## Problem

A saturated frame cost about 13% more than at the [baseline](baseline.md), although every mutation had become cheaper. A profile
of the servers had one peak: 17.6% in `sock_def_readable`, below the `sendto` of a reply. On loopback the sender runs the
receiver's TCP processing and wakes its thread. Waking a halted virtual CPU leaves the guest.

`bench` had changed from a few large processes, which were rarely idle, to one process per core. Those slept between most
replies. So the servers had not become slower: they were paying for the sleep of the load generator.

## Options

Saturated frames on 8 server cores, 10 s, one run each on one otherwise idle machine.

| Clients | Frames/s | Server µs | Client µs |
|---|---|---|---|
| 24 processes, a goroutine per connection (two runs) | 14,726; 15,881 | 520; 490 | 610; 581 |
| 4 processes with 6 processors each | 16,872 | 455 | 743 |
| 24 processes, each with one loop that polls every 200 µs | 19,171 | 401 | 655 |

At 20,000 frames/s the loop took the servers from 609–614 to 561 µs, and the clients from 491–560 to 570.

## Decision

A process with more than 32 client connections gives the others to one event loop, the same code as the servers'. The loop paces
itself only while many calls are unfinished: the interval is an eighth of the mean latency by Little's law, from 100 to 200 µs.
The servers' rule, which counts connections, would have halved the speed of one thread that walks a tree over 50 servers.

[client-cpu.md](client-cpu.md) had rejected this loop because it helps no render node, and that still holds: a node with one client and
few calls is never paced, and between machines a server never pays for a client's wake-up. It helps a process with many calls in
flight, and any client on a server's machine. Servers and clients together use about 5% less CPU. **Most of the servers' gain is a
cost that moves off their account**, so docs/performance.md gives the saturated figure with `--disable-shared-polling` too.

A generator that spins would have shown the same figure without a change to the client, and was not tried: it would falsify the
clients' CPU time.

## What failed

The first version kept the servers' bound on workers. On separate machines, a client process with a long run queue then read few
replies per cycle, its connections timed out, and the new handshakes kept the queue long: 2,842 calls failed in 50 s. Replies are
not new work, so this loop has no such bound.
