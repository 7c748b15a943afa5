package rpc

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newLongTimeoutTCPFixture(t *testing.T, editServer func(*TransportConfig)) *fixture {
	return newFixture(t, fixtureConfig{
		usesTCP: true, editServer: editServer, editClient: func(config *TransportConfig) { config.FailureTimeout = time.Minute },
	})
}

// runClients calls work repeatedly on each of count pools, until the returned function is called.
func runClients(t *testing.T, f *fixture, count int, work func(pool *Pool)) (stop func()) {
	var isStopped atomic.Bool
	var clients sync.WaitGroup
	for range count {
		pool := f.newPool(t, PoolConfig{})
		clients.Go(func() {
			for !isStopped.Load() {
				work(pool)
			}
		})
	}
	stop = func() {
		isStopped.Store(true)
		clients.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func TestPacingFollowsTheLoad(t *testing.T) {
	f := newLongTimeoutTCPFixture(t, func(config *TransportConfig) { config.Batching.MaxPollInterval = 5 * time.Millisecond })
	isPaced := func() bool { return f.server.transport.GetBatchingPolicy().IsPaced() }
	stop := runClients(t, f, 200, func(pool *Pool) {
		assert.NoError(t, callEcho(pool, f.address, Bytes("sparse")))
		time.Sleep(40 * time.Millisecond)
	})
	stopUrgent := runClients(t, f, 1, func(pool *Pool) { assert.NoError(t, callEcho(pool, f.address, make(Bytes, 3*readBufferSize))) })
	waitUntil(t, isPaced)
	stopUrgent()
	stop()
	waitUntil(t, func() bool { return !isPaced() })
	require.NoError(t, f.callEcho())
}

// A server's scheduler detects overload by the read delay. The transport itself refuses nothing for it.
func TestFloodRaisesTheReadDelayAndStarvesNoLightClient(t *testing.T) {
	const minReadDelay = 100 * time.Millisecond
	f := newLongTimeoutTCPFixture(t, nil)
	var lateCount atomic.Int64
	f.server.Handle(methodTest, AllRoles(), func(conn *ServerConn, requestID uint64, _ []byte) {
		if conn.GetReadDelay() > minReadDelay {
			lateCount.Add(1)
		}
		time.Sleep(time.Millisecond)
		conn.Reply(requestID, nil)
	})
	runClients(t, f, 8*runtime.GOMAXPROCS(0), func(pool *Pool) {
		calls := make([]*PendingCall, 4*FairShare)
		for index := range calls {
			calls[index] = pool.Queue(f.address, methodTest, Bytes(nil), nil)
		}
		for _, call := range calls {
			assert.NoError(t, call.Wait(context.Background(), 0)) // The clients outlast t.Context.
		}
	})
	waitUntil(t, func() bool { return lateCount.Load() > 100 })
	for range 3 {
		require.NoError(t, f.callEcho(), "a client with one request at a time")
	}
}

func countDescriptors(t *testing.T) int {
	entries, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	return len(entries)
}

// Descriptors are reused all the time here, so a stale event or write would reach another client.
func TestCloseDuringConnectionChurnLeaksNothing(t *testing.T) {
	runRound := func(t *testing.T) {
		f := newLongTimeoutTCPFixture(t, func(config *TransportConfig) { config.Batching.MaxPollInterval = 5 * time.Millisecond })
		f.server.Handle(methodTest, AllRoles(), func(conn *ServerConn, requestID uint64, _ []byte) {
			go conn.Close()
			go conn.Reply(requestID, make(Bytes, 1<<20))
		})
		var callCount atomic.Int64
		stop := runClients(t, f, 64, func(pool *Pool) {
			number := callCount.Add(1)
			if number%16 == 0 {
				_ = pool.Call(t.Context(), f.address, methodTest, Bytes(nil), nil)
			}
			request := Bytes(strings.Repeat(fmt.Sprint(number), 1<<(number%14)))
			if err := callEcho(pool, f.address, request); err != nil && !errors.Is(err, ErrNotSent) {
				assert.ErrorIs(t, err, ErrConnectionLost)
			}
			time.Sleep(time.Duration(number%20) * time.Millisecond)
		})
		waitUntil(t, func() bool { return callCount.Load() > 2000 })
		require.NoError(t, f.server.Close())
		stop()
	}
	t.Run("first", runRound) // It also starts the runtime's poller, which keeps its descriptors.
	expectedCount := countDescriptors(t)
	t.Run("second", runRound)
	waitUntil(t, func() bool { return countDescriptors(t) <= expectedCount })
}
