package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// occupySlots takes every handshake slot of the server, and returns the function that releases them.
func (f *fixture) occupySlots() (releaseSlots func()) {
	admission, slotCount := &f.server.transport.admission, getHandshakeSlotCount()
	for range slotCount {
		<-admission.requestSlot(priorityStarted)
	}
	return func() {
		for range slotCount {
			admission.releaseSlot()
		}
	}
}

func (f *fixture) countQueuedHandshakes() (count int) {
	admission := &f.server.transport.admission
	admission.mutex.Lock()
	defer admission.mutex.Unlock()
	for _, queue := range admission.queues {
		count += len(queue)
	}
	return count
}

// newLegacyPool returns a pool that offers no protocol by ALPN, like that of an earlier release.
func (f *fixture) newLegacyPool(t *testing.T) *Pool {
	config := issueTLSConfig(t, f.authority, RoleClient, "show")
	config.current.Load().client.NextProtos = nil
	pool := NewTransport(TransportConfig{Network: f.client.network, TLS: config}).NewPool(PoolConfig{})
	t.Cleanup(pool.Close)
	return pool
}

func TestQueuedHandshakeFinishesOnItsFirstConnection(t *testing.T) {
	runInMemory(t, fixtureConfig{usesTLS: true}, func(t *testing.T, f *fixture) {
		releaseSlots := f.occupySlots()
		call := f.pool.Start(f.address, methodEcho, nil, nil)
		for range 100 {
			require.ErrorIs(t, call.Wait(t.Context(), 300*time.Millisecond), ErrTimeout)
			require.True(t, f.pool.IsQueued(f.address))
		}
		releaseSlots()
		require.NoError(t, call.Wait(t.Context(), time.Second))
		require.EqualValues(t, 1, f.server.acceptCount.Load())
		require.False(t, f.pool.HasQueuedHandshake())
		require.Equal(t, getHandshakeSlotCount(), f.server.transport.admission.freeSlotCount)

		f.network.Pause("server")
		time.AfterFunc(2*defaultFailureTimeout, func() { f.network.Resume("server") })
		require.NoError(t, f.callEcho(), "a listener that has queued the handshake has the failure timeout of a slow peer")
	})
}

// Each of the listener's two replies takes three quarters of the dial's timeout.
func TestDialTimeoutRestartsAtEachReplyOfTheListener(t *testing.T) {
	runInMemory(t, fixtureConfig{usesTLS: true}, func(t *testing.T, f *fixture) {
		const replyDelay, connectDelay = 2 * defaultFailureTimeout * 3 / 4, 10 * time.Millisecond
		f.network.SetDelay(connectDelay, connectDelay)
		f.pool.Connect(f.address)
		time.Sleep(connectDelay * 5 / 2) // The ClientHello is in transit.
		f.network.SetLinkDelay("server", "client", replyDelay, replyDelay)
		time.Sleep(2 * replyDelay)
		require.NotEqual(t, StateConnected, f.pool.GetState(f.address))
		time.Sleep(5 * connectDelay)
		require.Equal(t, StateConnected, f.pool.GetState(f.address))
		require.EqualValues(t, 1, f.server.acceptCount.Load())
	})
}

func TestDialEndsWhenTheNoticesStop(t *testing.T) {
	runInMemory(t, fixtureConfig{usesTLS: true}, func(t *testing.T, f *fixture) {
		defer f.occupySlots()()
		call := f.pool.Start(f.address, methodEcho, nil, nil)
		time.Sleep(300 * time.Millisecond)
		require.Equal(t, StateQueued, f.pool.GetState(f.address))
		f.network.Isolate("server")
		time.Sleep(minNoticeInterval + noticeTolerance)
		require.Equal(t, StateDisconnected, f.pool.GetState(f.address))
		require.ErrorIs(t, call.Wait(t.Context(), 2*defaultFailureTimeout), ErrNotSent)
		require.False(t, f.pool.HasQueuedHandshake())
	})
}

func TestDialEndsAfterMaxNoticeCount(t *testing.T) {
	runInMemory(t, fixtureConfig{usesTLS: true}, func(t *testing.T, f *fixture) {
		address := startFixedReplyServer(t, f, bytes.Repeat([]byte{queueNotice}, maxNoticeCount+1))
		require.ErrorIs(t, callEcho(f.pool, address, nil), ErrOverloaded)
		time.Sleep(time.Second) // The listener's goroutine ends when the close arrives.
	})
}

func TestHandshakesAreAdmittedByPriorityAndThenByAge(t *testing.T) {
	runInMemory(t, fixtureConfig{usesTLS: true}, func(t *testing.T, f *fixture) {
		f.network.SetDelay(time.Millisecond, time.Millisecond)
		admission := &f.server.transport.admission
		defer f.occupySlots()()
		daemon := NewTransport(TransportConfig{Network: f.client.network, TLS: issueTLSConfig(t, f.authority, RoleServer)}).NewPool(PoolConfig{})
		defer daemon.Close()
		older, younger, legacy := f.pool, f.newPool(t, PoolConfig{}), f.newLegacyPool(t)
		for _, pool := range []*Pool{older, younger, legacy, daemon} {
			pool.Connect(f.address)
			time.Sleep(10 * time.Millisecond)
		}
		for index, expected := range []*Pool{daemon, legacy, older, younger} {
			for range 20 { // Each turn admits one step, and takes the slot back.
				if expected.GetState(f.address) == StateConnected {
					break
				}
				admission.releaseSlot()
				<-admission.requestSlot(priorityStarted)
				time.Sleep(10 * time.Millisecond)
			}
			require.Equal(t, StateConnected, expected.GetState(f.address), "pool %d", index)
			require.Equal(t, 3-index, f.countQueuedHandshakes(), "pool %d", index)
		}
	})
}

func TestHandshakeOfAnEarlierReleaseIsShedBeforeItsDialTimeout(t *testing.T) {
	runInMemory(t, fixtureConfig{usesTLS: true}, func(t *testing.T, f *fixture) {
		pool, releaseSlots, start := f.newLegacyPool(t), f.occupySlots(), time.Now()
		call := pool.Start(f.address, methodEcho, nil, nil)
		time.Sleep(maxLegacyAdmissionDelay / 2)
		require.False(t, pool.HasQueuedHandshake(), "it would take a notice for a bad TLS record")
		err := call.Wait(t.Context(), 0)
		require.ErrorIs(t, err, ErrNotSent)
		require.False(t, IsConfigurationError(err), "the refusal must be retried: %v", err)
		require.Less(t, time.Since(start), maxLegacyAdmissionDelay+dialRetryDelay)

		releaseSlots()
		time.Sleep(2 * dialRetryDelay)
		require.NoError(t, callEcho(pool, f.address, Bytes("payload")))
		require.Equal(t, getHandshakeSlotCount(), f.server.transport.admission.freeSlotCount)
	})
}

// closingConn closes its write side after the ClientHello.
type closingConn struct{ *net.TCPConn }

func (c closingConn) Write(data []byte) (int, error) {
	defer c.CloseWrite() //nolint:errcheck // The test fails without the effect.
	return c.TCPConn.Write(data)
}

func (closingConn) Read([]byte) (int, error) { return 0, io.EOF }

func TestListenerComputesNothingForADialerThatHasLeft(t *testing.T) {
	f := newFixture(t, fixtureConfig{usesTCP: true, usesTLS: true})
	releaseSlots := f.occupySlots()
	conn, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	defer conn.Close()
	require.Error(t, tls.Client(closingConn{conn.(*net.TCPConn)}, f.client.tls.current.Load().client).Handshake())
	waitUntil(t, func() bool {
		conns := f.server.listConnections()
		return f.countQueuedHandshakes() == 1 && conns[0].connection.socket.hasPeerClosed()
	})
	releaseSlots()
	reply, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Empty(t, bytes.TrimLeft(reply, fmt.Sprintf("%c", queueNotice)))
}

func TestEvictionClosesNoHandshake(t *testing.T) {
	limit := func(config *TransportConfig) { config.MaxConnections = 1 }
	runInMemory(t, fixtureConfig{usesTLS: true, editServer: limit}, func(t *testing.T, f *fixture) {
		releaseSlots := f.occupySlots()
		var calls []*PendingCall
		for range 5 {
			calls = append(calls, f.newPool(t, PoolConfig{}).Start(f.address, methodEcho, nil, nil))
			time.Sleep(10 * time.Millisecond)
		}
		releaseSlots()
		for _, call := range calls {
			require.NoError(t, call.Wait(t.Context(), time.Minute))
		}
	})
}

// slowReadNetwork imitates a process that lacks CPU: its goroutines run a second after their input has arrived.
type slowReadNetwork struct{ Network }

type slowReadConn struct{ net.Conn }

func (n slowReadNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	return slowReadConn{conn}, err
}

func (c slowReadConn) Read(destination []byte) (int, error) {
	size, err := c.Conn.Read(destination[:min(len(destination), 300)])
	if err == nil {
		time.Sleep(time.Second)
	}
	return size, err
}

func TestDialerThatLacksCPUFinishesItsHandshake(t *testing.T) {
	wrap := func(config *TransportConfig) { config.Network = slowReadNetwork{config.Network} }
	runInMemory(t, fixtureConfig{usesTLS: true, editClient: wrap}, func(t *testing.T, f *fixture) {
		start := time.Now()
		require.NoError(t, f.callEcho())
		require.Greater(t, time.Since(start), 2*defaultFailureTimeout)
	})
}
