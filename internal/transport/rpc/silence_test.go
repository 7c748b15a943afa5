package rpc

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAnnouncedBacklogKeepsASilentConnectionOpen(t *testing.T) {
	runInMemory(t, fixtureConfig{}, func(t *testing.T, f *fixture) {
		const duration = 5 * time.Second
		f.server.Handle(methodTest, AllRoles(), func(conn *ServerConn, requestID uint64, _ []byte) {
			conn.AnnounceBacklog(duration)
			conn.connection.flushCorked()
			time.Sleep(duration) // The connection answers no ping.
			conn.Reply(requestID, nil)
		})
		call := f.pool.Start(f.address, methodTest, nil, nil)
		require.ErrorIs(t, call.Wait(t.Context(), time.Second), ErrTimeout)
		require.InDelta(t, duration-time.Second, f.pool.GetAnnouncedBacklog(f.address), float64(100*time.Millisecond))
		require.Contains(t, f.pool.DescribeConnection(f.address), "1 requests unanswered and 0 held back, the server has announced a backlog")
		require.NoError(t, call.Wait(t.Context(), 0))
	})
}

// 100 calls per second arrive at a server that answers 10, and refuses a request one second before its timeout.
func TestLongBacklogWaitsInTheClient(t *testing.T) {
	runInMemory(t, fixtureConfig{}, func(t *testing.T, f *fixture) {
		const timeout, serviceTime, callCount = 20 * time.Second, 100 * time.Millisecond, 6000
		var servedCount, refusedCount atomic.Int64
		var idleAt, nextNoticeAt time.Time
		f.server.Handle(methodTest, AllRoles(), func(conn *ServerConn, requestID uint64, _ []byte) {
			wait := max(time.Until(idleAt), 0) + serviceTime
			if time.Now().After(nextNoticeAt) {
				conn.AnnounceBacklog(maxBacklogNotice)
				nextNoticeAt = time.Now().Add(maxBacklogNotice / 2)
			}
			if wait > GetTiming(requestID).Timeout-time.Second {
				refusedCount.Add(1)
				conn.ReplyError(requestID, ErrTimeout)
				return
			}
			idleAt = time.Now().Add(wait)
			time.AfterFunc(wait, func() { conn.Reply(requestID, nil) })
		})
		var callers sync.WaitGroup
		for range callCount {
			time.Sleep(serviceTime / 10)
			callers.Go(func() {
				call := f.pool.StartWithTiming(f.address, methodTest, nil, nil, Timing{Timeout: timeout}, false)
				defer call.Cancel()
				if call.Wait(t.Context(), timeout) == nil {
					servedCount.Add(1)
				}
			})
		}
		callers.Wait()
		require.GreaterOrEqual(t, servedCount.Load(), int64(callCount/10))
		require.Zero(t, refusedCount.Load())
	})
}

func TestCancellationDuringABacklogOmitsTheTimeout(t *testing.T) {
	runInMemory(t, fixtureConfig{}, func(t *testing.T, f *fixture) {
		timings := make(chan Timing, 1)
		var backlog atomic.Int64
		f.server.Handle(methodTest, AllRoles(), func(conn *ServerConn, requestID uint64, _ []byte) {
			conn.AnnounceBacklog(time.Duration(backlog.Load()))
			timings <- GetTiming(requestID)
		})
		timing := Timing{Age: 2 * time.Second, Timeout: 20 * time.Second}
		cancelCall := func() Timing {
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(100*time.Millisecond, cancel)
			require.ErrorIs(t, f.pool.StartWithTiming(f.address, methodTest, nil, nil, timing, false).Wait(ctx, 0), context.Canceled)
			return <-timings
		}
		require.NotZero(t, cancelCall().Timeout)
		backlog.Store(int64(time.Second))
		require.Equal(t, timing, cancelCall(), "there was no backlog at the first cancellation")
		require.Equal(t, Timing{Age: timing.Age}, cancelCall())
		time.Sleep(cancellationMemory)
		require.NotZero(t, cancelCall().Timeout)
	})
}

// The push stalls the reader, as a lack of CPU would, while the reply is in the socket or in the same read.
func TestReplyThatHasArrivedIsNoTimeout(t *testing.T) {
	f := newLongTimeoutTCPFixture(t, nil)
	isStalled := make(chan struct{})
	pool := f.newPool(t, PoolConfig{OnPush: func(string, []byte) {
		close(isStalled)
		time.Sleep(100 * time.Millisecond)
	}})
	f.server.Handle(methodTest, AllRoles(), func(conn *ServerConn, requestID uint64, _ []byte) {
		conn.Push(nil) // The connection is corked, so both frames share a write.
		conn.Reply(requestID, nil)
	})
	call := pool.Start(f.address, methodTest, nil, nil)
	<-isStalled
	require.NoError(t, call.Wait(t.Context(), time.Millisecond))
}

func TestRequestIsReadTooLateOnlyBeyondTheFairShareOrAfterALongDelay(t *testing.T) {
	f := newLongTimeoutTCPFixture(t, nil)
	f.server.Handle(methodTest, AllRoles(), func(conn *ServerConn, requestID uint64, _ []byte) {
		if conn.IsReadTooLate() {
			conn.ReplyOverloaded(requestID)
			return
		}
		time.Sleep(time.Millisecond)
		conn.Reply(requestID, nil)
	})
	var refusedCount, servedCount atomic.Int64
	runClients(t, f, 8*runtime.GOMAXPROCS(0), func(pool *Pool) {
		calls, start := make([]*PendingCall, 4*FairShare), time.Now()
		for index := range calls {
			calls[index] = pool.Queue(f.address, methodTest, Bytes(nil), nil)
		}
		for index, call := range calls {
			if err := call.Wait(t.Context(), 0); errors.Is(err, ErrOverloaded) {
				assert.True(t, index >= FairShare || time.Since(start) > maxRequestDelay, "request %d was refused early", index)
				refusedCount.Add(1)
			} else if err == nil {
				servedCount.Add(1)
			}
		}
	})
	waitUntil(t, func() bool { return servedCount.Load() > 1000 && refusedCount.Load() > 100 })
}
