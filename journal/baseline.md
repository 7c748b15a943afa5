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

The next step is to run the baseline's `bench` against the newer servers, which separates the first from the others.
