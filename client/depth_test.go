package client_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

func TestDirectoryMovesBelowManyAncestors(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u, deepest := f.open(client.Config{}), client.RootInode
		for range 1000 {
			deepest = f.check(u.MkdirAt(f.ctx, deepest, "child", 0o755)).Inode
		}
		f.check(u.Mkdir(f.ctx, "moved", 0o755))
		f.Network.SetDelay(2*time.Millisecond, 2*time.Millisecond)
		require.NoError(t, u.RenameAt(f.ctx, client.RootInode, "moved", deepest, "moved", client.RenameOptions{}))
		require.ErrorIs(t, u.RenameAt(f.ctx, client.RootInode, "child", deepest, "cycle", client.RenameOptions{}), syscall.EINVAL)
	})
}
