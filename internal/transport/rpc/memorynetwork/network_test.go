package memorynetwork

import (
	"context"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// connect returns both ends of a connection from host a to host b.
func connect(t *testing.T, network *Network) (a, b net.Conn) {
	listener, err := network.Host("b").Listen("b:0")
	require.NoError(t, err)
	a, err = network.Host("a").Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	b, err = listener.Accept()
	require.NoError(t, err)
	return a, b
}

func runWithConnection(t *testing.T, test func(t *testing.T, network *Network, a, b net.Conn)) {
	synctest.Test(t, func(t *testing.T) {
		network := New(1)
		a, b := connect(t, network)
		test(t, network, a, b)
	})
}

func writeText(t *testing.T, conn net.Conn, text string) {
	_, err := conn.Write([]byte(text))
	require.NoError(t, err)
}

// requireText reads expected from conn and returns how long that took.
func requireText(t *testing.T, conn net.Conn, expected string) time.Duration {
	t.Helper()
	start, received := time.Now(), make([]byte, len(expected))
	_, err := io.ReadFull(conn, received)
	require.NoError(t, err)
	require.Equal(t, expected, string(received))
	return time.Since(start)
}

// requireReadError expects a read with a timeout of 10 s to fail.
func requireReadError(t *testing.T, conn net.Conn, expected error) {
	t.Helper()
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(10*time.Second)))
	_, err := conn.Read(make([]byte, 1))
	require.ErrorIs(t, err, expected)
	require.NoError(t, conn.SetReadDeadline(time.Time{}))
}

func dialWithTimeout(host *Host, address string) error {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	_, err := host.Dial(ctx, address)
	return err
}

func TestDelayIsSeededAndKeepsOrder(t *testing.T) {
	measureDelay := func(seed uint64) (delay time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			network := New(seed)
			network.SetDelay(time.Millisecond, 50*time.Millisecond)
			a, b := connect(t, network)
			for _, digit := range "0123456789" {
				writeText(t, a, string(digit))
			}
			require.NoError(t, a.Close())
			delay = requireText(t, b, "0123456789")
			require.InDelta(t, 25.5, delay.Seconds()*1000, 24.5)
			requireReadError(t, b, io.EOF)
		})
		return delay
	}
	require.Equal(t, measureDelay(1), measureDelay(1))
	require.NotEqual(t, measureDelay(1), measureDelay(2))
}

func TestStallAndLinkDelay(t *testing.T) {
	runWithConnection(t, func(t *testing.T, network *Network, a, b net.Conn) {
		network.Stall("a", "b", time.Second)
		network.SetLinkDelay("b", "a", time.Millisecond, time.Millisecond)
		writeText(t, a, "x")
		require.Equal(t, time.Second, requireText(t, b, "x"))
		writeText(t, b, "y")
		require.Equal(t, time.Millisecond, requireText(t, a, "y"))
	})
}

func TestOneWayCutRetransmitsWithBackoff(t *testing.T) {
	runWithConnection(t, func(t *testing.T, network *Network, a, b net.Conn) {
		network.CutOneWay("a", "b")
		writeText(t, a, "1")
		writeText(t, b, "reverse")
		requireText(t, a, "reverse")
		requireReadError(t, b, os.ErrDeadlineExceeded)
		network.Heal("a", "b")
		writeText(t, a, "2")
		require.Equal(t, 2600*time.Millisecond, requireText(t, b, "12"), "the sixth retransmission is at 12.6 s")
		writeText(t, a, "3")
		require.Zero(t, requireText(t, b, "3"))
	})
}

func TestIsolationBlocksDialsAndTriggersTheUserTimeout(t *testing.T) {
	runWithConnection(t, func(t *testing.T, network *Network, a, b net.Conn) {
		require.NoError(t, a.(*conn).SetUserTimeout(time.Second))
		network.Isolate("b")
		writeText(t, a, "lost")
		requireReadError(t, a, syscall.ETIMEDOUT)
		require.ErrorIs(t, dialWithTimeout(network.Host("c"), b.LocalAddr().String()), context.DeadlineExceeded)
		time.AfterFunc(1500*time.Millisecond, func() { network.Rejoin("b") })
		require.NoError(t, dialWithTimeout(network.Host("c"), b.LocalAddr().String()))
		writeText(t, b, "x")
		requireReadError(t, b, syscall.ECONNRESET)
	})
}

func TestResetConnections(t *testing.T) {
	runWithConnection(t, func(t *testing.T, network *Network, a, b net.Conn) {
		time.AfterFunc(time.Second, func() { network.ResetConnections("b", "a") })
		requireReadError(t, a, syscall.ECONNRESET)
		requireReadError(t, b, syscall.ECONNRESET)
		require.Empty(t, network.conns)
	})
}

func TestCrash(t *testing.T) {
	runWithConnection(t, func(t *testing.T, network *Network, a, b net.Conn) {
		crashed, address := network.Host("b"), b.LocalAddr().String()
		network.Crash("b")
		requireReadError(t, a, syscall.ECONNRESET)
		requireReadError(t, b, syscall.ENETDOWN)
		require.ErrorIs(t, dialWithTimeout(network.Host("a"), address), syscall.ECONNREFUSED)
		_, err := network.Host("b").Listen(address)
		require.NoError(t, err)
		require.NoError(t, dialWithTimeout(network.Host("a"), address))
		require.ErrorIs(t, dialWithTimeout(crashed, address), syscall.ENETDOWN, "the crashed run stays unusable")
	})
}

func TestSilentCrashResetsOnlyAfterTheRestart(t *testing.T) {
	runWithConnection(t, func(t *testing.T, network *Network, a, b net.Conn) {
		network.CrashSilently("b")
		require.NoError(t, b.Close())
		writeText(t, a, "x")
		requireReadError(t, a, os.ErrDeadlineExceeded)
		require.ErrorIs(t, dialWithTimeout(network.Host("a"), b.LocalAddr().String()), context.DeadlineExceeded)
		time.Sleep(5 * time.Second)
		network.Host("b")
		requireReadError(t, a, syscall.ECONNRESET)
	})
}

func TestPauseHoldsBothDirections(t *testing.T) {
	runWithConnection(t, func(t *testing.T, network *Network, a, b net.Conn) {
		network.Pause("b")
		writeText(t, a, "in")
		writeText(t, b, "out")
		require.NoError(t, dialWithTimeout(network.Host("a"), b.LocalAddr().String()), "the kernel still accepts")
		requireReadError(t, a, os.ErrDeadlineExceeded)
		time.AfterFunc(time.Minute, func() { network.Resume("b") })
		require.Equal(t, time.Minute, requireText(t, b, "in"))
		require.Zero(t, requireText(t, a, "out"))
	})
}

func TestWindowBoundsUnreadData(t *testing.T) {
	runWithConnection(t, func(t *testing.T, network *Network, a, b net.Conn) {
		size, err := a.(*conn).TryWrite(make([]byte, 2*windowSize))
		require.NoError(t, err)
		require.Equal(t, windowSize, size)
		require.NoError(t, a.SetWriteDeadline(time.Now().Add(time.Second)))
		_, err = a.Write([]byte("x"))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		require.NoError(t, a.SetWriteDeadline(time.Time{}))
		time.AfterFunc(time.Second, func() { b.Close() })
		_, err = a.Write([]byte("x"))
		require.ErrorIs(t, err, syscall.ECONNRESET)
		require.NoError(t, a.Close())
		require.Empty(t, network.conns)
	})
}
