package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
