package server_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// suspendedClock lacks the time for which its virtual machine was suspended.
type suspendedClock struct {
	clock.Virtual
	lostNanoseconds atomic.Int64
	// stoppedAt is the value of Now during a suspension, or 0.
	stoppedAt      atomic.Int64
	stopsWallClock bool
}

func (c *suspendedClock) Now() time.Duration {
	if stoppedAt := c.stoppedAt.Load(); stoppedAt != 0 {
		return time.Duration(stoppedAt)
	}
	return c.Virtual.Now() - time.Duration(c.lostNanoseconds.Load())
}

func (c *suspendedClock) WallTime() time.Time {
	if c.stopsWallClock {
		return time.Unix(0, int64(c.Now()))
	}
	return c.Virtual.WallTime()
}

func TestDefaultClientResolvesNoStalePathAfterItsClocksHaveStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, writer := startWithDirectories(t, testcluster.Config{}, client.FileSystemOptions{}, 0)
		require.NoError(t, getError(writer.Mkdir(t.Context(), "/old", 0o755)))
		require.NoError(t, getError(writer.Create(t.Context(), "/old/file", 0o644)))
		readerClock := &suspendedClock{stopsWallClock: true}
		connection, host := cluster.Dial(client.Config{Clock: readerClock})
		reader, err := connection.OpenFileSystem(t.Context(), "show")
		require.NoError(t, err)
		require.NoError(t, getError(reader.Stat(t.Context(), "/old/file")))

		for _, node := range cluster.Servers() {
			cluster.Network.Stall(node.Name, host, 6*time.Second)
		}
		start := time.Now()
		require.NoError(t, writer.Rename(t.Context(), "/old", "/new"))
		readerClock.lostNanoseconds.Store(int64(time.Since(start)))
		require.ErrorIs(t, reader.Unlink(t.Context(), "/old/file"), syscall.ENOENT)
	})
}

func TestLeaderServesNoStaleReadAfterItsClockHasStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := testcluster.Config{PrepareNode: func(node *testcluster.Node) { node.Clock = &suspendedClock{stopsWallClock: true} }}
		p := startRootPartitionWith(t, config)
		connection, _ := p.cluster.Dial(client.Config{})
		writer, err := connection.OpenFileSystem(t.Context(), "show")
		require.NoError(t, err)
		leaderClock := p.cluster.GetNode(p.info.LeaderName).Clock.(*suspendedClock)
		start := time.Now()
		leaderClock.stoppedAt.Store(int64(leaderClock.Now()))
		for _, node := range p.cluster.Nodes() {
			if node.Name != p.info.LeaderName {
				p.cluster.Network.Cut(p.info.LeaderName, node.Name)
			}
		}
		require.NoError(t, getError(writer.Create(t.Context(), "/created", 0o644)))
		leaderClock.lostNanoseconds.Store(int64(time.Since(start)))
		leaderClock.stoppedAt.Store(0)
		response := p.startRequest(p.info.LeaderAddress, newRootRead(pb.ReadKind_READ_KIND_LOOKUP, "created"))()
		require.NotEqual(t, pb.Status_STATUS_OK, response.Status, "a deposed leader answered a read")
	})
}
