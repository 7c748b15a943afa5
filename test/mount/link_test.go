package mount

import (
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// link connects a network namespace to addresses on the loopback interface of the test, under the same names.
type link struct {
	t         *testing.T
	namespace *os.File
	// gate holds back all bytes while it is locked exclusively. They arrive afterwards, even if their sender has closed its socket.
	gate sync.RWMutex
	// delay is the time.Duration that each transfer takes.
	delay atomic.Int64
}

// startLink needs root. A cut or a delay affects only faultyAddresses.
func startLink(t *testing.T, faultyAddresses, reliableAddresses []string) *link {
	l := &link{t: t}
	l.runInside(func() {
		var err error
		l.namespace, err = os.Open("/proc/thread-self/ns/net")
		require.NoError(t, err)
		t.Cleanup(func() { l.namespace.Close() })
		enableLoopback(t)
		for isFaulty, addresses := range map[bool][]string{true: faultyAddresses, false: reliableAddresses} {
			for _, address := range addresses {
				listener, err := net.Listen("tcp", address)
				require.NoError(t, err)
				t.Cleanup(func() { listener.Close() })
				go l.acceptConnections(listener, isFaulty)
			}
		}
	})
	return l
}

// runInside calls action in the namespace, which the first call creates. A process that it starts stays there.
func (l *link) runInside(action func()) {
	runtime.LockOSThread()
	outside, err := os.Open("/proc/thread-self/ns/net")
	require.NoError(l.t, err)
	defer outside.Close()
	if l.namespace == nil {
		require.NoError(l.t, unix.Unshare(unix.CLONE_NEWNET))
	} else {
		require.NoError(l.t, unix.Setns(int(l.namespace.Fd()), unix.CLONE_NEWNET))
	}
	defer func() {
		require.NoError(l.t, unix.Setns(int(outside.Fd()), unix.CLONE_NEWNET))
		runtime.UnlockOSThread()
	}()
	action()
}

func enableLoopback(t *testing.T) {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	require.NoError(t, err)
	request.SetUint16(unix.IFF_UP)
	require.NoError(t, unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request))
}

func (l *link) acceptConnections(listener net.Listener, isFaulty bool) {
	for {
		inner, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer inner.Close()
			outer, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				return
			}
			defer outer.Close()
			var group sync.WaitGroup
			group.Go(func() { l.forwardBytes(inner, outer, isFaulty) })
			l.forwardBytes(outer, inner, isFaulty)
			group.Wait()
		}()
	}
}

func (l *link) forwardBytes(source, target net.Conn, isFaulty bool) {
	defer target.(*net.TCPConn).CloseWrite() //nolint:errcheck // The peer may have closed the connection.
	for buffer := make([]byte, 64<<10); ; {
		count, readError := source.Read(buffer)
		if isFaulty {
			time.Sleep(time.Duration(l.delay.Load()))
			l.gate.RLock()
			l.gate.RUnlock() //nolint:staticcheck // It only waits for the end of a cut.
		}
		if _, err := target.Write(buffer[:count]); err != nil || readError != nil {
			return
		}
	}
}

// cut lasts until the result is called.
func (l *link) cut() (restore func()) {
	l.gate.Lock()
	return sync.OnceFunc(l.gate.Unlock)
}
