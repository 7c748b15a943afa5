# The client's CPU time per frame

## Problem

`rangefs bench` shares the machine with the servers. With 3,000 clients on 16 quiet cores it took 630 µs per frame at
20,000 frames/s, so those cores were 80% busy and the queueing there broke the p99. A frame is about 12.5 requests. One
send and one receive for each should allow about 300 µs; on loopback the send includes the server's TCP receive path.

**Every figure below was taken on 16 cores at a load average of 100 to 220, and is indicative only.** Such a machine has no
idle core, so it understates the cost of spinning and of wake-ups. No latency could be judged on it.

## What each change gains

Seven builds ran at the same time against one cluster, so that they met the same noise: 64 clients, 10 file systems,
400 frames/s, 20 s, one process each, four rounds.

| Build | Client CPU per frame, µs | Mean against the first row |
|---|---|---|
| All changes | 371, 388, 406, 390 | |
| Four scheduler processors in the process, as before | 431, 482, 477, 468 | +19% |
| No huge pages | 412, 444, 461, 414 | +11% |
| No shortcuts in the path cache | 394, 415, 441, 402 | +6% |
| Arrival timer through `os.File.Read`, as before | 398, 423, 399, 413 | +5% |
| Task goroutines reused oldest first, as before | 377, 407, 397, 396 | +1%, within the noise |
| No `ListOptions.Buffer` | 378, 391, 406, 391 | +1%, within the noise |

- **One process per CPU, each with one processor.** A reply readies the connection's reader, which readies the caller. With
  several processors, each step may wake another thread; with one, each is a queue operation. This changes only how `bench`
  packs its clients, which keep their own connections and caches. It has a price where the cores are oversubscribed: a
  descheduled thread stops all clients of its process, and the read p99 above was 290 to 850 ms against 100 to 120.
  `--processes` selects fewer, larger processes.
- **Huge pages.** The profile was flat, with single channel operations and map accesses at 2 to 3% each, which suggested
  cache and TLB misses. Go does not ask for huge pages, and this kernel gives them only on request. A worker allocates
  512 MiB, marks them and frees them, so that its heap grows into that range.
- **Shortcuts.** The cache maps a whole parent path to its inode, in place of six map accesses. A shortcut keeps the earliest
  timer of its entries and, unless every parent is searchable by all, its caller. Dropping any entry drops all shortcuts,
  which needs no index.
- **The arrival timer** is set with a raw system call and never read. An ordinary system call wakes the runtime's monitor
  thread.
- The last two rows were expected to gain several percent. The buffer stays because by calculation it halves the garbage of a
  listing, and so spaces out the collections. The order of reuse stays because it bounds the stacks in use after a stall.

Not measured by themselves: one pool of exchanges per process, names that alias the listing, a separate array of range
starts for the route search, and one clock reading fewer per request.

## Overload

The first profile was of an overloaded run by accident. A fifth of the client's time was in `handleSilence`: after 250 ms
every waiting call woke each 50 ms to look for another leader, so the cost grew with the backlog. A call that is older
than an election now looks less often, down to twice a second. The gain was not measured.

## What remains

In a profile with all changes (188 clients, 600 frames/s): the kernel 46%, of which `sendto` is 26, `recvmsg` 6 and `epoll` 3;
`Cache.Resolve` 7%; the scheduler 5%; `select` 4%; allocation 3%; `CLOCK_BOOTTIME` 3%. Dialing did not reach 2.5% with three
servers, and was not measured with 400. A worker with 188 clients collected garbage twice in a starved run of 55 s.

Not built: a coarse timer in place of the timer and the `select` of each call, which could gain 4% at most; and an event loop
that all clients of a process share, which would save each reader goroutine's stack but helps no real render node.
