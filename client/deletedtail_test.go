package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestListDeletedDoesNotEndAtStaleTail(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 1, PartitionThreshold: 5, TrashRetention: -1}, func(t *testing.T, f *fixture) {
		u, stale := f.open(client.Config{}), f.open(client.Config{})
		f.requireCreated(u.CreateBatch(f.ctx, client.RootInode, getCreateRequests(generateNames("frame", 10))))
		time.Sleep(30 * time.Second)
		f.createRemoteDirectory(u, "remote")
		node := client.Node{Initial: client.AttributeChange{Fields: client.FieldLayout, Layout: []byte("object-key")}}
		number := f.check(u.Mknod(f.ctx, "remote/file", node)).Inode
		require.NoError(t, u.Unlink(f.ctx, "remote/file"))
		// Only one of the concurrent calls refreshes a route that a response has announced.
		f.Network.SetDelay(time.Millisecond, time.Millisecond)
		results := make(chan []uint64, 8)
		for range cap(results) {
			go func() { results <- f.listDeletedNumbers(stale) }()
		}
		time.Sleep(time.Second)
		for range cap(results) {
			require.Equal(t, []uint64{number}, <-results)
		}
	})
}
