package rpc

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The tests of this file that check durations run on the virtual clock.

func TestBlackHoledConnectionIsReplacedSoonAfterHealing(t *testing.T) {
	for _, cut := range [][2]string{{"client", "server"}, {"server", "client"}} {
		for _, cutDuration := range []time.Duration{time.Second, 3300 * time.Millisecond, 30 * time.Second} {
			runInMemory(t, fixtureConfig{}, func(t *testing.T, f *fixture) {
				// Short attempts leave no call pending at most checks of the connection.
				attemptCall := func() error {
					time.Sleep(200 * time.Millisecond)
					ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
					defer cancel()
					return f.pool.Call(ctx, f.address, methodEcho, nil, nil)
				}
				require.NoError(t, f.callEcho())
				f.network.CutOneWay(cut[0], cut[1])
				for start := time.Now(); time.Since(start) < cutDuration; {
					require.Error(t, attemptCall())
				}
				f.network.HealAll()
				healTime := time.Now()
				waitUntil(t, func() bool { return attemptCall() == nil })
				require.LessOrEqual(t, time.Since(healTime), 2*time.Second)
			})
		}
	}
}

func TestCallWithoutDeadlineFailsWhenTheServerIsSilent(t *testing.T) {
	runInMemory(t, fixtureConfig{}, func(t *testing.T, f *fixture) {
		require.NoError(t, f.callEcho())
		time.Sleep(time.Hour)
		f.network.CrashSilently("server")
		start := time.Now()
		err := f.pool.Call(context.Background(), f.address, methodEcho, nil, nil)
		require.ErrorIs(t, err, ErrConnectionLost)
		require.NotErrorIs(t, err, ErrNotSent)
		require.Equal(t, 2500*time.Millisecond, time.Since(start))

		err = f.callEcho()
		require.ErrorIs(t, err, ErrNotSent)
		require.NotErrorIs(t, err, context.DeadlineExceeded, "the caller's context has not expired")

		startEchoServer(t, TransportConfig{Network: f.network.Host("server")}, f.address)
		time.Sleep(2 * dialRetryDelay)
		require.NoError(t, f.callEcho())
	})
}

func TestClientKeepsItsConnectionToASlowServer(t *testing.T) {
	setRole := func(config *TransportConfig) { config.Local.Role = RoleClient }
	runInMemory(t, fixtureConfig{editClient: setRole}, func(t *testing.T, f *fixture) {
		callWithDelay := func(delay time.Duration) error {
			f.network.Stall("server", "client", delay)
			return f.pool.Call(context.Background(), f.address, methodEcho, nil, nil)
		}
		require.NoError(t, f.callEcho())
		require.NoError(t, callWithDelay(1200*time.Millisecond))
		require.NoError(t, callWithDelay(7*time.Second))
		time.Sleep(30 * time.Second)
		require.ErrorIs(t, callWithDelay(3*time.Second), ErrConnectionLost)
	})
}

func TestDialsAreSharedAndFailuresAreCached(t *testing.T) {
	network := &countingNetwork{}
	runInMemory(t, fixtureConfig{editClient: network.wrap}, func(t *testing.T, f *fixture) {
		var calls []*PendingCall
		for range 100 {
			calls = append(calls, f.pool.Start("server:1", methodEcho, nil, nil))
		}
		for _, call := range calls {
			err := call.Wait(t.Context(), 0)
			require.ErrorIs(t, err, ErrNotSent)
			require.ErrorIs(t, err, syscall.ECONNREFUSED)
		}
		require.ErrorIs(t, callEcho(f.pool, "server:1", nil), syscall.ECONNREFUSED)
		require.EqualValues(t, 1, network.dialCount.Load())
		time.Sleep(2 * dialRetryDelay)
		require.ErrorIs(t, callEcho(f.pool, "server:1", nil), syscall.ECONNREFUSED)
		require.EqualValues(t, 2, network.dialCount.Load())
	})
}

func TestRequestQueueIsBounded(t *testing.T) {
	runInMemory(t, fixtureConfig{}, func(t *testing.T, f *fixture) {
		for _, payloadSize := range []int{0, 1 << 20} {
			for _, isConnected := range []bool{false, true} {
				pool := f.newPool(t, PoolConfig{})
				if isConnected {
					require.NoError(t, callEcho(pool, f.address, nil))
				}
				f.network.Pause("server")
				request := make(Bytes, payloadSize)
				for range min(maxPendingCallCount, maxQueuedSize/(frameHeaderSize+payloadSize)+2) {
					pool.Queue(f.address, methodEcho, request, nil)
				}
				err := callEcho(pool, f.address, request)
				require.ErrorIs(t, err, ErrOverloaded)
				require.ErrorIs(t, err, ErrNotSent)
				pool.Close()
				f.network.Resume("server")
			}
		}
	})
}

func TestSlowReaderStopsItsRequestsFromBeingRead(t *testing.T) {
	runInMemory(t, fixtureConfig{}, func(t *testing.T, f *fixture) {
		var requestCount atomic.Int64
		reply := make(Bytes, 256<<10)
		f.server.Handle(methodTest, AllRoles(), func(conn *ServerConn, requestID uint64, _ []byte) {
			requestCount.Add(1)
			conn.Reply(requestID, reply)
		})
		require.NoError(t, f.callEcho())
		var calls []*PendingCall
		for range 200 { // The replies are more than maxQueuedSize.
			calls = append(calls, f.pool.Start(f.address, methodTest, nil, nil))
		}
		f.network.Pause("client")
		time.Sleep(time.Second)
		require.Less(t, requestCount.Load(), int64(16))
		f.network.Resume("client")
		for _, call := range calls {
			require.NoError(t, call.Wait(t.Context(), 0))
		}
	})
}

func TestSlowReaderOfPushesIsDisconnected(t *testing.T) {
	runOnAllTransports(t, func(t *testing.T, f *fixture) {
		conns := make(chan *ServerConn, 1)
		f.server.Handle(methodTest, AllRoles(), func(conn *ServerConn, _ uint64, _ []byte) { conns <- conn })
		nonReader, err := f.client.dial(t.Context(), f.address, streamNone, new(dialWatch))
		require.NoError(t, err)
		defer nonReader.socket.close()
		require.NoError(t, nonReader.queueFrame(frameHeader{kind: frameRequest, code: uint8(methodTest)}, nil))
		nonReader.flush()
		conn, message := <-conns, make(Bytes, 1<<20)
		for pushCount := 0; !conn.IsClosed(); pushCount++ {
			require.Less(t, pushCount, 200)
			conn.Push(message)
		}
		require.ErrorIs(t, conn.connection.getError(), ErrOverloaded)
		require.NoError(t, f.callEcho())
	})
}

func TestInvalidFrameClosesOnlyItsConnection(t *testing.T) {
	runOnAllTransports(t, func(t *testing.T, f *fixture) {
		for _, header := range []string{"\xff\xff\xff\x7f\x01\x01________", "\x00\x00\x00\x00\x63\x00________"} {
			c, err := f.client.dial(t.Context(), f.address, streamNone, new(dialWatch))
			require.NoError(t, err)
			if c.session != nil {
				c.session.records.isOutputBuffered = false
			}
			_, err = c.getBlockingConn().Write([]byte(header))
			require.NoError(t, err)
			_, err = c.getBlockingConn().Read(make([]byte, 1))
			require.ErrorIs(t, err, io.EOF)
			c.socket.close()
			require.NoError(t, f.callEcho())
		}
	})
}

func TestLargeRequestOnASlowLinkIsAcknowledged(t *testing.T) {
	runInMemory(t, fixtureConfig{}, func(t *testing.T, f *fixture) {
		f.network.SetDelay(700*time.Millisecond, 700*time.Millisecond) // Each 1 MiB window takes 0.7 s.
		require.NoError(t, f.pool.Call(t.Context(), f.address, methodEcho, make(Bytes, MaxPayloadSize), nil))
	})
}

func TestAcceptErrorsAreSurvived(t *testing.T) {
	network := &countingNetwork{acceptErr: &net.OpError{Op: "accept", Err: syscall.EMFILE}}
	network.acceptErrorCount.Store(5)
	runInMemory(t, fixtureConfig{editServer: network.wrap}, func(t *testing.T, f *fixture) {
		require.NoError(t, f.callEcho())
		require.Negative(t, network.acceptErrorCount.Load())
	})
}

func TestServerEvictsTheLeastRecentlyUsedIdleConnection(t *testing.T) {
	limit := func(config *TransportConfig) { config.MaxConnections = 3 }
	runInMemory(t, fixtureConfig{editServer: limit}, func(t *testing.T, f *fixture) {
		f.server.Handle(methodTest, AllRoles(), func(*ServerConn, uint64, []byte) {})
		disconnected := make(chan string, 8)
		connect := func(name string) *Pool {
			pool := f.newPool(t, PoolConfig{OnDisconnect: func(string) { disconnected <- name }})
			require.NoError(t, callEcho(pool, f.address, nil))
			return pool
		}
		require.ErrorIs(t, connect("busy").Start(f.address, methodTest, nil, nil).Wait(t.Context(), time.Millisecond), ErrTimeout)
		recent := connect("recent")
		stale := connect("stale")
		f.server.acceptCount.Add(1)
		require.NoError(t, callEcho(recent, f.address, nil))
		connect("new")
		time.Sleep(10 * time.Millisecond)
		require.Len(t, disconnected, 1)
		require.Equal(t, "stale", <-disconnected)
		require.NoError(t, callEcho(stale, f.address, nil), "an evicted client dials again")
	})
}

func TestPoolEvictsIdleConnections(t *testing.T) {
	limit := func(config *TransportConfig) { config.MaxConnections = 1 }
	runInMemory(t, fixtureConfig{editClient: limit}, func(t *testing.T, f *fixture) {
		second := startEchoServer(t, TransportConfig{Network: f.network.Host("second")}, "second:7000")
		require.NoError(t, f.callEcho())
		require.NoError(t, callEcho(f.pool, second.Address(), nil))
		time.Sleep(time.Second)
		synctest.Wait()
		require.Equal(t, []int{0, 1}, []int{f.server.ConnectionCount(), second.ConnectionCount()})
	})
}

func TestListenErrors(t *testing.T) {
	f := newFixture(t, fixtureConfig{usesTCP: true})
	_, err := f.client.Listen(f.address, false)
	require.ErrorIs(t, err, syscall.EADDRINUSE)
	require.ErrorContains(t, err, f.address)

	runInMemory(t, fixtureConfig{}, func(t *testing.T, f *fixture) {
		for _, address := range []string{":1", "0.0.0.0:1", "[::]:1", "192.0.2.1:1"} {
			_, err := f.client.Listen(address, false)
			require.ErrorIs(t, err, ErrInsecureListen)
			server, err := f.client.Listen(address, true)
			require.NoError(t, err)
			require.NoError(t, server.Close())
		}
	})
}
