# The duration of the tests

## Problem

`.ci/run` took 580 s on an idle machine with 32 cores, and up to 850 s under load. Its limit is 900 s. `go test` reported 600 to 800 s for `test/faults`, and 500 s for `test/mount`.

`go test -json` showed two causes:

- `test/faults` takes 141 s by itself. Its overload test waits until no other package with processes runs, and Go starts the parallel tests of a package only after
  its last serial one. So all tests in virtual time ran after `test/mount`.
- `test/mount` spent 222 of 333 s in serial tests. A child that a parallel test forks would close their descriptors, which commits their writes. They mostly wait.

## Options

| Option | Result |
|---|---|
| The overload test in its own package | Chosen. Only its own 40 s follow the other packages. It is below `test/faults`, so that with `-p 2` the package that starts beside it is `test/mount`, which waits for it. |
| A child process for each serial test of the mount | Not built. Every such test would change, and each would run beside 31 others. |
| Several packages for the mount | Not built. The tests share their fixtures across 60 files. |
| `test/mount` in four shards, each a process with a quarter of the tests and of `-parallel` | Chosen: 160 s instead of 333 s, although the machine had a higher load. No more tests run at once than before. Below 8 cores there is one shard. |

The longest chain is now the serial tests of one shard, and then a test that waits 90 s for the expiry of a session. With `-v` or `-json`, the lines of the shards alternate.

## The model test with S3

`TestMountsEqualAModelUnderFaultsWithS3` had taken 170 to 290 s. It is limited by CPU time. Its 15 workloads are closed loops, each fault waits for two steps of the slowest, and
a request costs over 1 ms in SeaweedFS and the two proxies. Of 47,000 requests in one run, 34,000 read objects, and 21,500 of those the file of 8 KiB that all mounts change bytewise.
That file keeps about 64 extents, each of which is a request.

| Cores | Duration |
|---|---|
| 32, at a load average of 40 to 140 | 45 to 80 s in six runs |
| Two | 102 s |
| Two, shared by two runs | 151 to 196 s in four runs |
| The same, with one request for the extents of an object that share a block | 136 s in both runs, with 30,000 reads instead of 34,000 and 38,000 |

That change of `readExtents` was not kept: its gain is within the variation of the runs, since cheaper steps become more steps. I had suspected the continuous sweeps, but their listings
took under 1% of the time of all requests. Only a lighter workload would shorten the test much, and with the shards it is not the longest.
