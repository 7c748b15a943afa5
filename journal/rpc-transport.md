# The RPC transport: own frames, one read and one write per request

## Problem

A render node has one call in flight, so a server sees thousands of connections on which nothing batches. The budget is
25 µs of server CPU per stat. Echo prototypes, built before this package, cost (µs of server CPU per request):

| Prototype | 3,000 connections x 1 in flight | 3,000 x 4 | 16 x 256 |
|---|---|---|---|
| gRPC unary | 55 | 36 | 28 |
| gRPC stream | 34 | 15 | 4.9 |
| Frames, goroutine per connection | 16.9 (13.7 in the kernel) | 6.9 | 0.55 |
| The same with TLS | 21.4 | 7.9 | 0.63 |
| Frames, epoll loop | 15.4 | 5.4 | 0.37 |

gRPC alone exceeds the budget. An epoll loop saves 9% in the column that matters, and cannot run under
`testing/synctest`. So the choice is own frames with a goroutine per connection. Only `socket.go` and `socket_linux.go`
move bytes: input arrives as borrowed chunks in a callback and output is a non-blocking write, which an event loop can
offer too. Backpressure (`waitForQueuedSize`) is the one call that blocks a reader; a loop would stop polling there.

## Decisions on the request path

- **Raw, non-blocking system calls.** A reply from any goroutine is one `sendto`. The first sender writes what others
  append meanwhile, up to four writes. A goroutine takes over only after that, or when the send buffer is full.
- **No read that returns EAGAIN.** `net.Conn.Read` clears the poller's readiness flag, so it must try a read before it
  waits. We stay inside one `RawConn.Read` callback for the life of the connection. The callback also takes its buffer
  from a pool, so an idle connection holds none.
- **`TCP_INQ`, not "a short read means drained".** The obvious rule is wrong: if data and a FIN arrive before the read,
  the poller raises no second edge and the close is never seen. With that rule planted, `TestFINBehindDataIsNoticed`
  fails. `TCP_INQ` reports a pending FIN as one byte. A reset behind data is still seen only at the next write or ping.
- **Close from a handler.** `net.Conn.Close` waits for the callback, which would deadlock. Closing sets a past read
  deadline, and the reader closes the descriptor.
- **TLS as a transformation of buffers.** `crypto/tls` treats a temporary read error as retryable, so it can be fed chunks
  and write into a buffer. Both paths then share the code above.

## Measurements

`go test ./internal/rpc -run '^$' -bench Echo -cpu 8`: 100-byte payloads on loopback. Client and server share the
process, so CPU is that of **both ends** and is not comparable with the table above. Server CPU alone was not measured.
32-core AMD EPYC virtual machine with other work running (load average 4): indicative only.

Each change removed by itself; three alternating runs of 30,000 calls, µs of CPU per call:

| Variant | 1 connection | 3,000 x 1 |
|---|---|---|
| As built | 44.0, 45.9, 47.1 | 33.2, 39.3, 37.5 |
| Read until EAGAIN (no `TCP_INQ`) | 48.3, 47.9, 45.3 | 36.3, 40.2, 36.6 |
| `Syscall` in place of `RawSyscall` | 55.1, 53.9, 53.0 | 37.5, 38.0, 39.7 |
| `net.Conn` only, with a goroutine per write | 76.9, 79.2, 72.6 | 41.3, 41.4, 44.1 |

The EAGAIN read was expected to be the main saving. It is about 1 µs, which is within the noise of these runs. The clear
gains are at low load, which is the studio's case: not waking a writer goroutine, and `RawSyscall` (probably because
`Syscall` wakes the runtime's monitor thread; not profiled).

One run of each shape:

| Connections x in flight | Plaintext µs | TLS µs |
|---|---|---|
| 1 x 1 | 46.4 | 52.6 |
| 3,000 x 1 | 35.8 | 45.0 |
| 3,000 x 4 | 10.4 | 12.9 |
| 16 x 256 | 1.10 | 1.16 |

Plaintext makes no allocation per call. TLS makes four per round trip, two at each end. An idle connection holds about
10 KB in plaintext and 27 KB with TLS, for both ends, their stacks and a whole `Pool` together.

## Dead connections

After a partition heals, TCP retransmits only after a backoff about as long as the partition was.

- A pool pings after 0.5 to 1 s of silence and closes after 2 to 2.5 s. It has one timer, armed only while input is
  expected. A cancelled call still counts as expecting input: a client that hedges has no call pending at most checks, and
  without that rule `TestBlackHoledConnectionIsReplacedSoonAfterHealing` fails. A slow handler is no failure, since the
  connection's goroutine answers pings.
- `TCP_USER_TIMEOUT` alone was rejected for calls, by reasoning: it sees neither a lost reply to an acknowledged request
  nor a paused process. Raft streams do use it, since their dialer need not read.
- A request stays with its call until the handshake has ended. A call that times out during a dial is therefore certainly
  not sent, which lets a client report "unavailable" in place of "unknown outcome".

## Descriptors

The kernel assigns the lowest free descriptor, so the number of a new socket shows how full the table is, without shared
state. In the last sixteenth of the limit, the least recently used idle connections are closed. The first test of this
passed with the check removed, because the handling of EMFILE rescued it; it now requires free descriptors throughout.
The stricter test found a real bug: the connection that triggered an eviction kept its high descriptor while the freed low
ones were reused unnoticed, so the reserve shrank with each eviction until it was gone. An eviction now also closes the
idle connections that hold reserved descriptors.

## Not tried

io_uring; a close notice that would turn a request racing with an eviction from "unknown outcome" into "not sent"; counting
TLS records to skip the last, empty `tls.Conn.Read` of each chunk.
