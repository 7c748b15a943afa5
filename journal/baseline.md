# The baseline

The tag `baseline` is commit `ba0e145196947f0a1c43882199f2fc66b82b9c27`, the first on which frame output ran from start to
finish. It already had leader leases, the path cache, the packed B+tree and the shared WAL, with a goroutine per connection.

## Against `ddd960b`

Three alternating runs on an otherwise idle 32-core virtual machine. Three servers on 8 cores (16 for one directory), 3,000
clients, closed loop; 15 s for frames, 10 s for the creates, 4 s for the rest. Each commit ran its own `bench`. No error or
wrong answer. One `unlink` run of the baseline produced no report; its message was not kept.

| Workload | Baseline, per second | Server µs each | `ddd960b`, per second | Server µs each |
|---|---|---|---|---|
| frames | 14,704, 16,344, 18,579 | 515, 470, 418 | 14,448, 15,006, 14,600 | 534, 516, 531 |
| create | 75,824, 95,738, 95,036 | 93, 74, 77 | 128,281, 130,060, 128,280 | 59, 59, 60 |
| create-one-dir | 110,668, 102,980, 136,313 | 55, 61, 46 | 154,040, 142,065, 153,901 | 40, 43, 39 |
| stat | 440,776, 371,054, 459,599 | 17.7, 21.2, 17.1 | 372,643, 370,333, 385,864 | 20.6, 21.1, 20.1 |
| list | 69,896, 83,916, 85,610 | 110, 94, 92 | 70,377, 86,523, 89,477 | 111, 91, 88 |
| mkdir | 28,271, 27,256, 33,652 | 263, 268, 227 | 38,894, 54,388, 59,704 | 192, 139, 129 |
| rename | 76,616, 73,942, 62,159 | 92, 97, 114 | 107,631, 123,715, 129,722 | 69, 61, 59 |
| unlink | 72,456, 66,900 | 95, 105 | 135,743, 135,027, 135,095 | 55, 56, 56 |
| One create, idle, median ms | 1.15, 1.18, 1.06 | | 0.98, 1.22, 0.96 | |

For frames, the write p99 fell from 127–188 to 70–74 ms, and client CPU from 749–864 to 604–619 µs.

## Saturated frames and stats got worse

Every mutation is 20 to 45% cheaper, but a saturated frame costs about 13% more than at the baseline (medians), and a stat 16%.
The cause was not isolated. The first event loop was cheaper than its parent on the same test (414–452 against 457–494 µs), so
the loss came later. Candidates, none measured alone:

- `bench` now runs one single-threaded process per core. Those sleep more often, and on loopback the server pays for each wake-up.
- The loop hands out shares of 400 µs and yields between polls, where the first version served about 66 sockets per goroutine.
- Request sampling, name filters and the bounds on retained memory were added to the read path.

It was the first: [reply-wake-ups.md](reply-wake-ups.md).

## Against `4aa04af`

The same method, with 8 s for creates. The machine's host was busier than for the first comparison: the baseline's own figures are up to 40% worse.

| Workload | Baseline, per second | Server µs each | `4aa04af`, per second | Server µs each |
|---|---|---|---|---|
| frames | 15,295, 15,707, 14,015 | 500, 486, 533 | 22,095, 23,421, 21,618 | 349, 331, 356 |
| frames, without shared polling | | | 18,419, 19,931, 17,317 | 421, 389, 444 |
| create | 77,408, 74,727, 65,240 | 91, 95, 107 | 135,385, 114,343, 110,934 | 55, 65, 67 |
| create-one-dir | 117,044, 116,137, 111,100 | 56, 56, 59 | 145,262, 147,301, 138,492 | 45, 45, 47 |
| stat | 399,308, 437,555, 417,722 | 19.6, 17.9, 18.8 | 508,067, 512,552, 460,374 | 15.3, 15.2, 16.8 |
| mkdir | 20,783, 24,562, 22,807 | 359, 308, 323 | 54,950, 62,190, 52,791 | 134, 120, 138 |
| One create, idle, median ms | 1.76, 1.50, 1.63 | | 1.95, 1.60, 2.02 | |

The idle create is 0.1 to 0.4 ms slower than at the baseline, and a saturated create costs more than the 49 to 61 µs seen on another machine
a few commits earlier. I suspected the release of the processor before a sync, and alternated three builds for 2 to 4 s each:

| Build | Saturated create, µs | Idle create, ms | One directory, per second |
|---|---|---|---|
| `4aa04af` | 67, 73, 60 | 1.98, 1.89, 1.86 | 159,000, 156,000, 172,000 |
| Without the release | 67, 57, 54 | 1.82, 1.82, 1.63 | 156,000, 164,000, 169,000 |
| `c7bc182`, before it and before the build with a profile | 67, 62, 54 | 1.73, 1.86, 1.28 | 166,000, 157,000, 172,000 |

Most of the difference is the machine. The release probably costs 0.1 ms when idle, and perhaps 10% of a saturated create, against its gain of 7%
at the load of a large cluster. Releasing only while the loop is paced and not saturated should keep both. It was not tried.

What stops the 50 µs: in a profile of saturated creates the kernel's TCP path is 31%, applying on three replicas 19%, Raft rounds 16%, and
no function of ours has 3% of its own.

## Against `d06da62`

Three alternating runs on each of two machines. The busy one had up to 58 s of steal time in a run, unevenly between the two builds.

| Server µs each | Quiet: baseline | `d06da62` | Busy: baseline | `d06da62` |
|---|---|---|---|---|
| frames | 466, 378, 403 | 337, 262, 289 | 594, 421, 486 | 410, 341, 394 |
| create | 78, 70, 72 | 47, 41, 46 | 115, 82, 99 | 77, 53, 74 |
| stat | 15.8, 14.9, 15.9 | 14.0, 13.7, 13.6 | 22.8, 16.0, 18.9 | 17.0, 14.1, 19.0 |
| mkdir | | | 439, 302, 462 | 145, 126, 145 |
| One directory, thousands per second | 129, 141, 139 | 166, 179, 178 | 95, 123, 117 | 124, 143, 110 |
| One create, idle, median ms | 0.94, 0.96, 0.94 | 0.91, 0.94, 0.86 | 2.18, 1.57, 2.05 | 1.82, 1.60, 1.89 |

So the idle create is not slower than at the baseline, and the earlier misses of the create, of one directory and of the idle create were largely the host's.
Keeping the processor during a sync made no difference at 20,000 frames/s in two of three runs ([peak-latency.md](peak-latency.md)).
