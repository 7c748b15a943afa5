package client_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/server"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func runAtMemoryLimit(t *testing.T, test func(t *testing.T, f *fixture)) {
	const memoryLimit = 8 << 30
	runWithCluster(t, testcluster.Config{Server: server.Config{MemoryLimit: memoryLimit}}, client.FileSystemOptions{}, func(t *testing.T, f *fixture) {
		f.createWithLayout(f.open(client.Config{}), "file")
		for _, node := range f.Servers() {
			node.MemoryUsage.Store(memoryLimit)
		}
		time.Sleep(2 * time.Second)
		test(t, f)
	})
}

func TestTruncationContinuesAtMemoryLimit(t *testing.T) {
	runAtMemoryLimit(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.open(client.Config{}).Truncate(f.ctx, "file", 1))
	})
}

func TestRefusedCreatesDoNotBlockDeletions(t *testing.T) {
	runAtMemoryLimit(t, func(t *testing.T, f *fixture) {
		requests := getCreateRequests(generateNames("refused", 512))
		for range 128 {
			require.ErrorIs(t, f.open(client.Config{}).CreateBatch(f.ctx, client.RootInode, requests)[0].Err, syscall.ENOSPC)
		}
		require.NoError(t, f.open(client.Config{Timeout: time.Second}).Unlink(f.ctx, "file"))
	})
}
