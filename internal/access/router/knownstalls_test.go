package router

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

// checkStall returns an error if the time since failedAt exceeds the bound for a silent failure.
func checkStall(t *testing.T, failedAt time.Time) error {
	stall := time.Since(failedAt)
	require.Less(t, stall, 7*time.Second)
	if stall > 1500*time.Millisecond {
		return fmt.Errorf("the call has ended %v after the failure of its server", stall)
	}
	return nil
}

func TestKnownBugBacklogNoticeDelaysFailover(t *testing.T) {
	runWithGroup(t, func(t *testing.T, g *group) {
		g.update(func() { g.leaderDelay, g.backlog = 5*time.Second, 6*time.Second })
		failedAt := time.Now().Add(100 * time.Millisecond)
		time.AfterFunc(time.Until(failedAt), func() {
			g.network.Pause("a")
			g.update(func() { g.leader, g.term, g.leaderDelay, g.backlog = "b:1", 2, 0, 0 })
		})
		outcome, err := g.call(t.Context(), 10*time.Second)
		require.NoError(t, err)
		require.Equal(t, "b:1", outcome.Address)
		knownbug.RequireFailure(t, "notice-delays-failover", checkStall(t, failedAt))
	})
}

// readAfterFailure pauses server-1 after delay, makes server-3 the leader, and repeats a read for up to 15 s from then.
func (g *tlsGroup) readAfterFailure(t *testing.T, delay time.Duration) (failedAt time.Time, err error) {
	failedAt = time.Now().Add(delay)
	time.AfterFunc(delay, func() {
		g.network.Pause("server-1")
		g.leader.Store(new("server-3:1"))
	})
	defer g.network.Resume("server-1")
	for ; ; time.Sleep(10 * time.Millisecond) {
		if _, err = g.call(t, pb.Method_METHOD_READ, searchTimeout); !errors.Is(err, ErrNoLeader) || time.Since(failedAt) > 15*time.Second {
			return failedAt, err
		}
	}
}

// The leader fails just after a notice, and before forwardingDelay. So no follower is connected yet.
func TestKnownBugHandshakeNoticeDelaysFailover(t *testing.T) {
	runWithTLSGroup(t, 1, func(t *testing.T, g *tlsGroup) {
		failedAt, err := g.readAfterFailure(t, 1010*time.Millisecond)
		require.NoError(t, err)
		knownbug.RequireFailure(t, "notice-delays-failover", checkStall(t, failedAt))
	})
}

// The follower server-2 keeps the handshake in its queue for the whole test. The new leader has no queue.
func TestKnownBugQueuedFollowerHidesTheNewLeader(t *testing.T) {
	runWithTLSGroup(t, 2, func(t *testing.T, g *tlsGroup) {
		g.pool.Connect("server-2:1")
		_, err := g.readAfterFailure(t, time.Second)
		if err != nil {
			require.ErrorIs(t, err, ErrNoLeader)
		}
		knownbug.RequireFailure(t, "notice-delays-failover", err)
	})
}
