package client_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

func TestFailoversDoNotKeepAbandonedInode(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		live, closed := f.open(client.Config{}), f.open(client.Config{})
		createRetained := func(u user) uint64 {
			number := f.check(u.Create(f.ctx, "file", 0o644)).Inode
			require.NoError(t, u.UnlinkAndRetain(f.ctx, client.RootInode, "file", number))
			return number
		}
		kept, abandoned := createRetained(live), createRetained(closed)
		require.NoError(t, closed.client.Close())
		for failoverCount := range 20 {
			leader := f.GetNode(f.getPartition(client.RootInode).LeaderName)
			leader.Kill()
			leader.Start()
			if time.Sleep(10 * time.Second); failoverCount < 5 {
				f.check(live.StatAt(f.ctx, abandoned, ""))
			}
		}
		require.ErrorIs(t, getError(live.StatAt(f.ctx, abandoned, "")), syscall.ESTALE)
		f.check(live.StatAt(f.ctx, kept, ""))
	})
}
