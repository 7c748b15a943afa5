package client_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

func (f *fixture) createDirectoryChain(u user, depth int) uint64 {
	deepest := client.RootInode
	for range depth {
		deepest = f.check(u.MkdirAt(f.ctx, deepest, "child", 0o755)).Inode
	}
	return deepest
}

func TestMoveBelowTooManyAncestorsIsRefused(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{Timeout: 10 * time.Second})
		deepest := f.createDirectoryChain(u, 2048)
		tooDeep := f.check(u.MkdirAt(f.ctx, f.check(u.MkdirAt(f.ctx, deepest, "child", 0o755)).Inode, "child", 0o755)).Inode
		source := f.createRemoteDirectory(u, "source").Inode
		for f.getPartition(source).Id == f.getPartition(tooDeep).Id { // A move within one partition has no bound.
			source = f.check(u.MkdirAt(f.ctx, source, "source", 0o755)).Inode
		}
		f.check(u.MkdirAt(f.ctx, source, "moved", 0o755))
		f.Network.SetDelay(time.Millisecond, time.Millisecond)
		require.ErrorIs(t, u.RenameAt(f.ctx, source, "moved", tooDeep, "moved", client.RenameOptions{}), syscall.ENAMETOOLONG)
		require.NoError(t, u.RenameAt(f.ctx, source, "moved", deepest, "moved", client.RenameOptions{}))
		f.RequireConsistent()
	})
}

func TestDirectoryMovesBelowManyAncestors(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		deepest := f.createDirectoryChain(u, 1000)
		f.check(u.Mkdir(f.ctx, "moved", 0o755))
		f.Network.SetDelay(2*time.Millisecond, 2*time.Millisecond)
		require.NoError(t, u.RenameAt(f.ctx, client.RootInode, "moved", deepest, "moved", client.RenameOptions{}))
		require.ErrorIs(t, u.RenameAt(f.ctx, client.RootInode, "child", deepest, "cycle", client.RenameOptions{}), syscall.EINVAL)
	})
}
