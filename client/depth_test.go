package client_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

func (f *fixture) createDirectoryChain(u user, depth int) uint64 {
	deepest := client.RootInode
	for range depth {
		deepest = f.check(u.MkdirAt(f.ctx, deepest, "child", 0o755)).Inode
	}
	return deepest
}

func TestKnownBugMoveBelowTooManyAncestorsTimesOut(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{Timeout: 10 * time.Second})
		deepest := f.createDirectoryChain(u, 1500)
		f.check(u.Mkdir(f.ctx, "moved", 0o755))
		f.Network.SetDelay(5*time.Millisecond, 5*time.Millisecond)
		knownbug.ExpectFailure(t, "deep-move-times-out", u.RenameAt(f.ctx, client.RootInode, "moved", deepest, "moved", client.RenameOptions{}))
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
