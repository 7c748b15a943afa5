package bucket

import (
	"context"
	"crypto/tls"
	"net"
	"net/http/httptrace"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/contents/object"
)

// samplesPerTimeout is the count of equal samples after which an attempt has stalled.
const samplesPerTimeout = 8

// progressWatcher samples the counters of an attempt's TCP connection. The reads of a request's body show too little,
// since a socket buffers megabytes.
type progressWatcher struct {
	mutex      sync.Mutex
	connection net.Conn
	byteCount  uint64
	idleCount  int
	timer      *time.Timer
}

// watchProgress returns a context for one attempt. It ends with the cause object.ErrStalled once the server has neither
// sent nor acknowledged a byte for timeout. The caller must call stop.
func watchProgress(ctx context.Context, timeout time.Duration) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	w, interval := &progressWatcher{}, timeout/samplesPerTimeout
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timer = time.AfterFunc(interval, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.idleCount++
		if count := countTransferredBytes(w.connection); count != w.byteCount {
			w.byteCount, w.idleCount = count, 0
		}
		if w.idleCount == samplesPerTimeout {
			cancel(object.ErrStalled)
		} else if ctx.Err() == nil {
			w.timer.Reset(interval)
		}
	})
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.connection = info.Conn
	}}
	return httptrace.WithClientTrace(ctx, trace), func() {
		cancel(nil)
		w.timer.Stop()
	}
}

// countTransferredBytes returns zero unless connection is an open TCP connection.
func countTransferredBytes(connection net.Conn) (count uint64) {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		return countTransferredBytes(encrypted.NetConn())
	}
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				count = info.Bytes_acked + info.Bytes_received
			}
		})
	}
	return count
}
