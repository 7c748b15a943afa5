package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
)

func TestTransactionFinishesOnSlowDisk(t *testing.T) {
	runWithTwoPartitions(t, func(t *testing.T, f *fixture, source, target uint64, _ func()) {
		u := f.open(client.Config{})
		f.check(u.CreateAt(f.ctx, source, "file", 0o644))
		for _, replica := range f.getPartition(target).Replicas {
			f.GetNode(replica.ServerName).Disk.SetSyncLatency(800 * time.Millisecond)
			defer f.GetNode(replica.ServerName).Disk.SetSyncLatency(0)
		}
		require.NoError(t, u.RenameAt(f.ctx, source, "file", target, "file", client.RenameOptions{}))
	})
}

// Each exchange takes an intent on the name that the decision of the other needs.
func TestOpposedExchangesDoNotAbortEachOtherOnSlowDisks(t *testing.T) {
	const syncLatency = 200 * time.Millisecond
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		directories := []uint64{client.RootInode, f.createRemoteDirectory(u, "remote").Inode}
		for _, directory := range directories {
			f.check(u.CreateAt(f.ctx, directory, "file", 0o644))
		}
		f.Network.SetDelay(time.Millisecond, time.Millisecond)
		for _, server := range f.Servers() {
			server.Disk.SetSyncLatency(syncLatency)
			defer server.Disk.SetSyncLatency(0)
		}
		for range 20 {
			var exchanges errgroup.Group
			for index, directory := range directories {
				exchanges.Go(func() error {
					return u.RenameAt(f.ctx, directory, "file", directories[1-index], "file", client.RenameOptions{Exchange: true})
				})
			}
			require.Less(t, measure(func() { require.NoError(t, exchanges.Wait()) }), 30*syncLatency)
			time.Sleep(2 * time.Second)
		}
	})
}
