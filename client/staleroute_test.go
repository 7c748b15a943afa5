package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// runWithStaleRoute gives test a client with a session in the root's partition, whose route has directory there too.
func runWithStaleRoute(t *testing.T, test func(t *testing.T, f *fixture, stale user, directory uint64)) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 1, PartitionThreshold: 5}, func(t *testing.T, f *fixture) {
		u, stale := f.open(client.Config{}), f.open(client.Config{DisablePathCache: true})
		for _, name := range generateNames("early", 3) {
			f.check(stale.Create(f.ctx, name, 0o644))
		}
		f.requireCreated(u.CreateBatch(f.ctx, client.RootInode, getCreateRequests(generateNames("frame", 10))))
		time.Sleep(10 * time.Second)
		test(t, f, stale, f.createRemoteDirectory(u, "remote").Inode)
	})
}

func TestCancellationDoesNotFollowARouteChange(t *testing.T) {
	runWithStaleRoute(t, func(t *testing.T, f *fixture, stale user, directory uint64) {
		isCancelled, err := stale.CancelAfterOneAttempt(f.ctx, directory)
		require.NoError(t, err)
		f.check(stale.CreateAt(f.ctx, directory, "file", 0o644))
		require.False(t, isCancelled)
	})
}

func TestRedirectedFenceForgetsNoMutationOfTheFormerPartition(t *testing.T) {
	runWithStaleRoute(t, func(t *testing.T, f *fixture, stale user, directory uint64) {
		require.Equal(t, 1, stale.CountUnfencedAfterFence(f.ctx, directory))
		require.Zero(t, stale.CountUnfencedAfterFence(f.ctx, client.RootInode))
	})
}
