# A supervisor for the tests that start processes

## Problem

Some mount tests serve a FUSE data directory from the test process, and use a rangefs mount on top of it. If that process dies, as
after a panic or a timeout in any parallel test, one of its threads can be waiting for a request that only the process could answer.
SIGKILL does not end that wait, and the process keeps `/dev/fuse` open until its last thread exits. `go test` then never returns.
`go test ./test/mount -run MountsEqualAModel -timeout 6s` and similar timeouts left such a process in 3 of 3 runs.

## Options

| Option | Result |
|---|---|
| Serve each data directory from another process | Every blockage and counter would need a protocol. It does not cover a mount that was stopped with SIGSTOP. Not built. |
| A watching child that finds the run's processes by their environment | It would read the environment of unrelated processes. Not built. |
| A parent that is a subreaper, and gives the tests their own `TMPDIR` | Chosen. Once the test process begins to exit, it aborts the mounts below that directory and kills its own children. 5 of 5 runs ended. |

The supervisor prints what it has cleaned up, and does not fail the run for it: a mount's watchdog can outlive the last test briefly.
It does not reach a mount that a test has detached, or one in another mount namespace.

A goroutine that page-faults on such a mount blocks the garbage collector, and so the server in the same process.
`TestCachingStorageIsRevalidated` did that with the collector on, and now stores through a system call. 60 runs with `GOGC=1` had not hung.
