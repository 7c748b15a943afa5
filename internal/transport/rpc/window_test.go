package rpc

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// handleWithCapacity answers after 10 ms, and refuses a request while capacity others are unanswered.
func handleWithCapacity(f *fixture, capacity *atomic.Int64) {
	var activeCount atomic.Int64
	f.server.Handle(methodTest, AllRoles(), func(conn *ServerConn, requestID uint64, _ []byte) {
		if activeCount.Load() >= capacity.Load() {
			conn.ReplyOverloaded(requestID)
			return
		}
		activeCount.Add(1)
		time.AfterFunc(10*time.Millisecond, func() {
			activeCount.Add(-1)
			conn.Reply(requestID, nil)
		})
	})
}

func TestRefusalsAreBoundedAndTheCapacityStaysInUse(t *testing.T) {
	runInMemory(t, fixtureConfig{}, func(t *testing.T, f *fixture) {
		var capacity, servedCount, refusedCount atomic.Int64
		capacity.Store(20)
		handleWithCapacity(f, &capacity)
		runCallers := func(duration time.Duration) {
			var callers sync.WaitGroup
			end := time.Now().Add(duration)
			for range 200 {
				callers.Go(func() {
					for time.Now().Before(end) {
						start := time.Now()
						if err := f.pool.Call(t.Context(), f.address, methodTest, nil, nil); errors.Is(err, ErrOverloaded) {
							refusedCount.Add(1)
						} else if assert.NoError(t, err) {
							servedCount.Add(1)
						}
						assert.Less(t, time.Since(start), 300*time.Millisecond, "calls wait in order")
					}
				})
			}
			callers.Wait()
		}
		runCallers(5 * time.Second)
		require.Greater(t, servedCount.Load(), int64(9000), "of 10,000")
		require.Less(t, refusedCount.Load(), 200+servedCount.Load()/20)

		capacity.Store(1000)
		time.Sleep(callWindowMemory)
		servedCount.Store(0)
		runCallers(100 * time.Millisecond)
		require.Greater(t, servedCount.Load(), int64(1700), "the window has ended")
	})
}

func TestCallThatWaitsForTheWindowIsNotSentAndNotBlockedForEver(t *testing.T) {
	runInMemory(t, fixtureConfig{}, func(t *testing.T, f *fixture) {
		handleWithCapacity(f, new(atomic.Int64))
		require.ErrorIs(t, f.pool.Call(t.Context(), f.address, methodTest, nil, nil), ErrOverloaded)
		f.server.Handle(methodTest, AllRoles(), func(*ServerConn, uint64, []byte) {})
		for range minCallWindow {
			defer f.pool.Start(f.address, methodTest, nil, nil).Cancel()
		}
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, f.pool.Call(ctx, f.address, methodEcho, nil, nil), ErrNotSent)
		require.NoError(t, f.callEcho())
	})
}

// The server refuses the oldest call after younger ones have begun to wait for the window.
func TestRefusedCallKeepsItsPosition(t *testing.T) {
	runInMemory(t, fixtureConfig{}, func(t *testing.T, f *fixture) {
		const youngerCount, serviceTime = 20, 10 * time.Millisecond
		var mutex sync.Mutex
		var served []string
		refusalCount := 0
		f.server.Handle(methodTest, AllRoles(), func(conn *ServerConn, requestID uint64, payload []byte) {
			mutex.Lock()
			defer mutex.Unlock()
			if string(payload) == "oldest" && refusalCount < 2 {
				refusalCount++
				time.AfterFunc(serviceTime, func() { conn.ReplyOverloaded(requestID) })
				return
			}
			served = append(served, string(payload))
			time.AfterFunc(serviceTime, func() { conn.Reply(requestID, nil) })
		})
		call := func(name string, startedAt time.Time) error {
			return f.pool.StartWithTiming(f.address, methodTest, Bytes(name), nil, Timing{Age: time.Since(startedAt)}, false).Wait(t.Context(), 0)
		}
		startedAt := time.Now()
		require.ErrorIs(t, call("oldest", startedAt), ErrOverloaded)
		var callers sync.WaitGroup
		for range youngerCount {
			callers.Go(func() {
				time.Sleep(time.Millisecond)
				assert.NoError(t, call("younger", time.Now()))
			})
		}
		require.ErrorIs(t, call("oldest", startedAt), ErrOverloaded)
		require.NoError(t, call("oldest", startedAt))
		callers.Wait()
		require.LessOrEqual(t, slices.Index(served, "oldest"), 2*minCallWindow, "younger calls that were served before the retry of the oldest")
	})
}

func TestTimingIncludesTheWaitInTheClient(t *testing.T) {
	runInMemory(t, fixtureConfig{}, func(t *testing.T, f *fixture) {
		const serviceTime = 20 * timingResolution
		handleWithCapacity(f, new(atomic.Int64))
		require.ErrorIs(t, f.pool.Call(t.Context(), f.address, methodTest, nil, nil), ErrOverloaded)
		timings := make(chan Timing, minCallWindow+1)
		f.server.Handle(methodTest, AllRoles(), func(conn *ServerConn, requestID uint64, _ []byte) {
			timings <- GetTiming(requestID)
			time.AfterFunc(serviceTime, func() { conn.Reply(requestID, nil) })
		})
		for range minCallWindow {
			defer f.pool.Start(f.address, methodTest, nil, nil).Cancel()
			require.Zero(t, <-timings)
		}
		held := f.pool.StartWithTiming(f.address, methodTest, nil, nil, Timing{Age: 3 * serviceTime, Timeout: 5 * serviceTime}, false)
		require.NoError(t, held.Wait(t.Context(), 0))
		received := <-timings
		require.InDelta(t, 4*serviceTime, received.Age, float64(timingResolution))
		require.InDelta(t, 4*serviceTime, received.Timeout, float64(timingResolution))
	})
}

func TestTimingIsLimitedToItsBits(t *testing.T) {
	requestID := encodeRequestID(7, Timing{Age: time.Hour, Timeout: time.Hour})
	require.Equal(t, uint64(7), requestID&sequenceMask)
	require.Equal(t, Timing{Age: timingMask * timingResolution, Timeout: timingMask * timingResolution}, GetTiming(requestID))
	require.Equal(t, uint64(7), encodeRequestID(7, Timing{Age: -time.Hour, Timeout: -time.Hour}))
}

func TestOnlyRequestsOfClientsAreShed(t *testing.T) {
	for _, request := range []struct {
		role     Role
		delay    time.Duration
		position int
		expected bool
	}{
		{RoleClient, maxExcessDelay, FairShare + 1, false},
		{RoleClient, maxRequestDelay, FairShare, false},
		{RoleClient, maxExcessDelay + 1, FairShare + 1, true},
		{RoleClient, maxRequestDelay + 1, 1, true},
		{RoleAdmin, time.Minute, 1, false},
		{RoleServer, time.Minute, FairShare + 1, false},
	} {
		conn := &ServerConn{batchRequestCount: request.position,
			connection: connection{peer: Peer{Role: request.role}, socket: socket{isPolled: true, polled: polledSocket{delay: request.delay}}}}
		assert.Equal(t, request.expected, conn.IsReadTooLate(), "%+v", request)
	}
}
