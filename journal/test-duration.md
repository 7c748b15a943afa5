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
