# Tree commands fork and join without a queue

## Problem

`find`, `du`, `rm -r` and `import` must be parallel, since one listing is one round trip and a tree has thousands of
directories. They must also run in bounded memory on 10M entries, whether those are spread over a tree or are all in one
directory. Users of a similar system saw a listing of 20M files print nothing for 40 minutes while it grew to 10 GB.

## Options

Only the last was built; the others were rejected by reasoning and not measured.

| Option | Why not |
|---|---|
| A worker pool and a queue of directories | One directory with 10M subdirectories puts them all in the queue. A bounded queue deadlocks, because its consumers are its producers. |
| `errgroup` with `SetLimit` | `Go` blocks at the limit, which is the same deadlock. With `TryGo`, a parent that waits for its children keeps its slot, so `du` and `rm` lose a slot per waiting ancestor. |
| Output in sorted order | Needs a buffer for every subtree that finishes early. `find` promises no order. |
| Fork if a slot is free, else run inline; give up the slot while joining | Chosen: `internal/forkjoin`. |

At most limit × depth frames exist, each with one page and one prefetched page. The join is also the post-order point that
`du` (totals), `rm` (rmdir) and `import` (final mode and times of a directory) need.

One directory is listed by one cursor, since page boundaries are unknown in advance. `rm` and `import` fork each page, under
a bound on mutations in flight. `import` creates a file together with its attributes, so a file is one mutation and a
directory two. The first name of a hard-linked inode is created in its batch, and later names wait for that number. A task
must not fork between claiming a name and finishing its batch: the child could run inline and wait for its own parent.

## Measurements

Single runs against `rangefs dev` (5 servers), on 32 cores shared with other work at a load average of 18 to 40. They are
indicative only. The concurrency limits and page sizes were not tuned.

| Input | Command | Time | First output | Peak RSS |
|---|---|---|---|---|
| `/usr`: 150,887 entries, threshold 5,000, 26 partitions | `import` | 3.0 s; 1.4 s in a second run | | 54 MiB |
| | `find` | 0.65 s | 12 ms | 30 MiB |
| | `du -s` | 0.47 s | | 33 MiB |
| | `rm -r` | 7.3 s; 2.3 s in a second run | | 36 MiB |
| 10M files in one directory | `ls` | 4.1 s | 17 ms | 23 MiB |
| | `du` | 50 s | | 52 MiB |
| | `rm -r` | interrupted at 6.2M after 156 s, as the load average rose past 200 | | 76 MiB |

The sorted output of `find` on `/usr` equals that of the local `find`.

The `du` figure is a miss. It listed the first 4M entries in 5 s, and the rest at about 130,000/s. A partition is full at 4M
inodes, so the later inodes are in other partitions, and a listing needs one more read for each. Creating them was also
slower: 26 s for the first 4M files and 158 s for the other 6M. `transaction-batching.md` and `overflow-threshold.md`
describe what followed.

## Concurrency

The limit of 64 directories left log entries almost empty, since a real directory has about nine entries. `/usr` (153,565
entries), three servers, two alternating runs at a load average of 50 to 90, in seconds:

| | Wall, before | Wall, 512 | Server CPU, before | Server CPU, 512 |
|---|---|---|---|---|
| `import` (128 before) | 4.6, 6.0 | 3.4, 3.5 | 11.6, 9.5 | 7.0, 7.5 |
| `find` | 1.0, 1.2 | 0.8, 1.0 | 0.45, 0.34 | 0.19, 0.24 |
| `du -s` | 1.0, 1.3 | 0.6, 0.7 | 0.44, 0.44 | 0.32, 0.25 |
| `rm -r` | 6.1, 8.3 | 4.1, 5.6 | 16.0, 16.6 | 8.9, 9.2 |

The walk now uses 512. `import` uses 256, which cost 7.2 to 7.8 s of CPU, because each of its tasks holds descriptors.
`GOGC=800` saved a third of the client's CPU time in `find`. It was not kept: 512 large directories can hold 130 MB of pages,
and the heap would be nine times that.

`rangefs version` takes 13 ms of CPU on that loaded machine, linked dynamically, where an empty Go program takes 6.5. No package
takes more than 1 ms to initialize, so this was left alone.

## A real tree, across a crash

`/usr` had 153,776 entries: 17,371 directories, 5,809 symbolic links and 24 names of hard-linked files. With
`--partition-threshold 3000` on five servers it made 37 partitions, one of them full. `find --json` gave the names, types, link
counts and, for all but directories, the sizes of the local `find`, and `fsck` found nothing. Both held again after SIGKILL of
every process and a restart.

## Can the tests fail?

Four planted bugs each failed the end-to-end tests: hard links imported as separate files, no final attributes on imported
directories, a listing cursor that skips names, and `du` counting every link.

## One request per batch

Load averages were 70 to 140, with both versions side by side; single runs, in µs of CPU time per entry as servers + client.

A request per element cost the client about 10 µs: an exchange, a channel, a map entry, several locks and readings of
`CLOCK_BOOTTIME`, none of them above 15%. So the requests had to go, not their parts.

| | Before | After |
|---|---|---|
| `CreateBatch`, directories of 24 to 400 | 25.2 + 12.7 | 20.3 + 5.9 |
| `rm -r` of those | 21.7 + 12.0 | 13.6 + 3.0 |
| `import /usr` | 56 + 34 | 55 + 31 |
| `rm -r` of that | 37 + 21 | 39 + 16 |

The client's figure for `CreateBatch` includes generating the names. `/usr` has nine entries per directory, so its cost is that of the
directories: a transaction, a request for the files, and for `import` the final times.

The server turns each element into an ordinary command with its own sequence, so the log, the sessions and at-most-once did not
change. An element that needs a transaction or a wait is deferred, and the client sends it by itself with the same sequence. A new
one would be wrong, since a delayed attempt of the batch may still apply. One command for all elements would save part of the 6% that
decoding takes, and needs a new log format; it was not built.

Two planted bugs each failed a test in `client/mutationbatch_test.go`: one sequence for all deferred elements, and one for all commands.

## The client of `find`

CPU time of the client in seconds, two runs each:

| Change | 500,000 files in one directory | 41,600 directories, with 40,000 files |
|---|---|---|
| None | 0.95, 1.05 | 2.29, 2.12 |
| No string per entry, and reused output buffers | 0.66, 0.69 | 2.14, 2.06 |
| Two arrays of entries per directory, in turn | 0.38, 0.40 | 2.00, 2.13 |
| 32 MiB of ballast, which is never resident | 0.31, 0.34 | 1.59, 1.84 |

Ballast adds a constant to the heap, where the `GOGC` that was rejected above multiplies it.

`rangefs version` took 14.1 ms of CPU time, 12.0 ms linked statically as the package is, and an empty Go program 4.0 ms. Initializers
account for 7 ms; the largest are Prometheus's with 1.3 ms and the protobuf descriptors with 0.9 ms. Only a separate program for
the client commands would avoid them, so this is unchanged.

## Other shapes

`-bench GeneratedImport` has many tiny directories, and deep chains. Neither had an error. A chain cannot be
batched: each level is a mkdir and a setattr, one commit after another, and took 3.5 ms of server CPU time as single calls do.
The Go module cache (53,000 entries) took 105 + 67 µs per entry to import and 48 + 24 to remove.
