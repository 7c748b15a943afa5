package rpc

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func (s *sharedLoop) getState() (ownReaderCount, polledCount int, isRunning bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.ownReaderCount, s.polledCount, s.loop != nil
}

func TestSharedLoopReadsRepliesAndEndsWithItsConnections(t *testing.T) {
	const poolCount = 3 * ownReaderLimit
	f := newLongTimeoutTCPFixture(t, nil)
	var shared sharedLoop
	var disconnectCount atomic.Int64
	var pools []*Pool
	var clients sync.WaitGroup
	for index := range poolCount {
		pool := f.newPool(t, PoolConfig{SharesPolling: true, OnDisconnect: func(string) { disconnectCount.Add(1) }})
		require.Same(t, &processLoop, pool.sharedLoop)
		pool.sharedLoop, pools = &shared, append(pools, pool)
		clients.Go(func() {
			for call := range 200 {
				assert.NoError(t, callEcho(pool, f.address, Bytes(fmt.Sprint(index, call))))
			}
			assert.NoError(t, callEcho(pool, f.address, make(Bytes, 9*readBufferSize)))
		})
	}
	clients.Wait()
	ownReaderCount, polledCount, _ := shared.getState()
	assert.Equal(t, [2]int{ownReaderLimit, poolCount - ownReaderLimit}, [2]int{ownReaderCount, polledCount})

	// Half of the connections end at the client, and the others at the server.
	for _, pool := range pools[:poolCount/2] {
		pool.Close()
	}
	for _, conn := range f.server.listConnections() {
		conn.Close()
	}
	waitUntil(t, func() bool {
		ownReaderCount, polledCount, isRunning := shared.getState()
		return ownReaderCount == 0 && polledCount == 0 && !isRunning
	})
	assert.EqualValues(t, poolCount, disconnectCount.Load())
	assert.ErrorIs(t, pools[0].Call(context.Background(), f.address, methodEcho, nil, nil), ErrClosed)
	assert.Zero(t, shared.unfinishedCallCount.Load())
}

func TestRepliesArePacedOnlyWhileManyCallsWait(t *testing.T) {
	for callCount, expected := range map[int64]time.Duration{1: 0, 4: 0, 64: maxReplyPollInterval} {
		var counter atomic.Int64
		counter.Store(callCount)
		p := newPacer(BatchingConfig{MaxPollInterval: maxReplyPollInterval, unfinishedCallCount: &counter})
		p.eventCount, p.socketCount, p.pollCount, p.callCountSum = 2000, 400, 10, 10*int(callCount)
		assert.Equal(t, expected, chooseInterval(pacingWindow, p.eventCount, p.estimateConcurrency(), maxReplyPollInterval), "%d calls", callCount)
	}
}

func TestSyncIntervalShrinksWithTheLoad(t *testing.T) {
	assert.Equal(t, 1250*time.Microsecond, chooseSyncInterval(pacingWindow, 450, DefaultMaxPollInterval))
	assert.Equal(t, 150*time.Microsecond, chooseSyncInterval(pacingWindow, 8000, 300*time.Microsecond))
}

// A reader that waits stands for one that is far back in the run queue.
func TestEveryReadyReplyGetsAReaderWhileOthersWait(t *testing.T) {
	loop, err := startEventLoop(BatchingConfig{unfinishedCallCount: new(atomic.Int64)})
	require.NoError(t, err)
	var receivers sync.WaitGroup
	defer receivers.Wait()
	defer loop.stop()
	released := make(chan struct{})
	defer close(released)
	var startedCount atomic.Int64
	socketCount := int64(4 * runtime.GOMAXPROCS(0))
	for range socketCount {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		require.NoError(t, err)
		t.Cleanup(func() { _, _ = unix.Close(pair[0]), unix.Close(pair[1]) })
		polled := &polledSocket{descriptor: pair[0], finished: make(chan error, 1)}
		polled.consume = func([]byte) error {
			polled.owner.detach()
			startedCount.Add(1)
			<-released
			return nil
		}
		receivers.Go(func() { _ = loop.receive(polled) })
		expectedCount := startedCount.Load() + 1
		_, err = unix.Write(pair[1], []byte{1})
		require.NoError(t, err)
		waitUntil(t, func() bool { return startedCount.Load() == expectedCount })
	}
}
