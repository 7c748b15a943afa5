# What scale exposed

The figures are in docs/performance.md. This entry lists each bottleneck, what was done about it, and what remains. The two
that changed a protocol have their own entries: [sessions](sessions-in-a-large-cluster.md) and
[handshake storms](handshake-storms.md).

## Expected, and not found

I expected the manager to be the first limit. With 400 servers and 60,324 partitions it idled at 0.15 cores for all three
managers, and a failover took 2.1 s. Idle servers used no more CPU with 60,324 partitions than with 2,000 (5.7 and 6.4 cores for
400, on a loaded machine). Nothing was changed.

## Whole routes at the start of a job

Each client fetches the whole route of each file system, and the leader sorted it and added leader hints under its mutex every
time. It now keeps the encoded first page until the version or a leader changes. Manager CPU for 1,000 new clients that open a
file system of 1,500 partitions, three runs each, side by side on a loaded machine:

| Before | After |
|---|---|
| 2,410, 2,350, 2,390 ms | 1,040, 1,170, 1,050 ms |

Partial routes would also bound a client's memory, but would put a fetch on the data path. Not tried. What remains is two calls
per client and file system: 3,000 clients with 40 file systems took about 20 s on a manager with 2 cores, and about 10 s with 8.

## The network of the test machines

Their traffic passes through one user-space thread per machine, which saturated near 200,000 TCP segments per second. The first
rehearsal (40 servers, 6 client machines) completed 10,661 of 15,000 frames/s. The large cluster therefore had many small client
machines. With 39 servers and 300 clients, 14,625 frames/s:

| Setting | Write p99 | Read p99 | Server CPU per frame |
|---|---|---|---|
| BBR, one Go processor per server, a cluster that had just been overloaded | 3,015 ms | 258 ms | 1,055 µs |
| CUBIC, two processors, a fresh cluster | 84 ms | 42 ms | 1,177 µs |

The changes were not separated, so neither is shown to be the cause.

## Open

- **Overload amplifies itself.** In starved runs servers saw 25 to 44 requests per completed frame instead of 13. The likely
  causes are probes after 250 ms of silence and lookups after failed lease renewals. At 250,000 frames/s on 400 servers it stayed
  at 13.
- **The root partition under overload.** At 250,000 frames/s on one file system the busiest server had 4.6 times the mean, and
  three of the four machines with the most packets held replicas of the root partition. Which requests those were is not known.
  At 150,000 the ratio was 2.14 against a target of 2; the cause may be the same.
- **A returning zone stalls calls longer than its loss**: 6.6 s against 2.4 s. Candidates are TCP's retransmission backoff,
  243,000 new TLS connections, and leaders that move back while the replicas catch up. Isolated later, in
  [returning-servers.md](returning-servers.md).
- **Creation is not paced by the health of the network.** The first 10,196 partitions on 2,000 servers needed new connections
  between most copyset peers. That network sets up a path on first use, and the median round trip rose to 500 ms or more. The
  managers changed leader, up to 417 servers counted as down, and 252 half-built groups were abandoned. It converged after
  70 s without help, but one `fs create` timed out with an unknown outcome. A bound on the creations in flight that shrinks after
  timeouts is the obvious next step. Not built.
- **Repair and `fsck` on 1,000 machines.** The loss of 50 machines took effect just as the load ended, and the machine time ran
  out before `fsck`.
