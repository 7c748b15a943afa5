package rpc

import (
	"testing"
	"time"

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
