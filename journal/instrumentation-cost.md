# The cost of instrumentation

Operators need request rates by operation and status, latency histograms, and the busiest clients and directories. A read
costs a server only microseconds, so recording all of that for every request would be visible.

Every figure here was taken on a shared AMD EPYC machine with a load average between 90 and 250, so all are indicative.

## Options

`go test -bench Request -cpu 1,8 ./internal/telemetry` takes an object from a `sync.Pool`, records one lookup in one of
5,000 directories, and puts the object back. Nanoseconds of wall time per request, the range of three runs; the builds
with the mutex and with `TryLock` alternated:

| Design | 1 thread | 8 threads |
|---|---|---|
| No instrumentation | 15 to 20 | 4.7 to 5.4 |
| One shared counter, which the server had before | 15 to 20 | 25 to 34 |
| Sharded counters; latency and sketches for every request, behind a mutex | 277 to 349 | 446 to 488 |
| The same for 1 in 32 requests | 39 to 41 | 43 to 48 |
| The same with `TryLock` | 29 to 40 | 11 to 15 |

- **Counters** are sharded, and a shard is bound to the pooled request object. A pool keeps an object on one processor,
  so the shard's cache lines mostly stay there, with no call that asks for the processor's number. They replace the
  shared counter. The Prometheus client's vectors hash their labels on each call; they were not measured. The exporter
  reads our counters at scrape time instead.
- **Sampling** gains a factor of eight by itself. The gap between samples is geometric, so a periodic workload cannot
  hide an operation, and an object that the pool has just created is no more likely to be sampled.
- **The mutex** was a wrong guess: 1 in 32 seemed too rare to contend, yet eight threads were slower than one. A report
  also holds it while it sorts, which would have stalled a request. With `TryLock` the sketches lose that sample instead,
  so their rates are low by the share of time that the mutex is held. Counters and histograms lose nothing. Sketches per
  shard would be exact, at up to 64 times the memory; not built.

## In a server

The share of the servers' CPU profile that is inside `internal/telemetry`:

| Workload | Sampled | Share | Of it, the sampled path | Profile |
|---|---|---|---|---|
| `frames`, 2,500/s, 16 servers, dashboard open | 1 in 32 | 0.49% | 0.32% | 63 s of CPU |
| `stat`, closed loop, 3 servers | 1 in 32 | 1.15% | 0.63% | 9.6 s, only 11 profile samples in the package |
| `stat`, closed loop, 3 servers | 1 in 64 | 0.66% | 0.45% | 47 s |

The microbenchmark misled here: it puts a sample at 300 ns, but the profiles put it at about 5 µs, probably because code
and maps that run so rarely are never in the cache. Sampling, not counting, was most of the cost, so the period became 64.
A server at 4,500 requests/s still gives 70 samples a second.

Alternating builds with and without the recorder (1 in 32, `stat` at 60,000/s) showed only noise. Server CPU per operation
was 13.4, 19.3 and 15.2 µs without it, and 16.4, 20.7 and 15.0 µs with it, while the unchanged clients ranged from 37 to
74 µs. The comparison was not repeated on a quiet machine.

Every fsync is timed: one clock read and two atomic additions.

## Getting the data out

Heartbeats could carry the histograms and sketches, but then every cluster would pay every second, and only the managers'
leader would have them. Instead `rangefs top` and the dashboard ask each server. A manager without `http-listen` asks
nothing; one with it asks every 15 s, or every 2 s while a page is open, however many pages there are.

With 400 server processes on 16 cores, `rangefs top` took 0.13 s and a poll of the dashboard 0.13 to 0.42 s when the
cluster was idle. With a benchmark running as well, at a load average of 250, they took 0.6 to 1.5 s and 2.5 to 2.8 s.

The page gets two bytes per partition, a state and a fill level, and draws them on a canvas. It fetches the details of eight
partitions on a click. The browser test shows 60,000 partitions from a stub; the time for which a real manager holds its
mutex at that size was not measured.
