package client_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

// createRetainedLink returns an inode in directory that u retains, and that still has name in linkDirectory.
func (f *fixture) createRetainedLink(u user, directory, linkDirectory uint64, name string) uint64 {
	number := f.check(u.CreateAt(f.ctx, directory, "first", 0o644)).Inode
	f.check(u.LinkAt(f.ctx, number, "", linkDirectory, name))
	require.NoError(f.t, u.UnlinkAndRetain(f.ctx, directory, "first", number))
	return number
}

func (f *fixture) requireRetainedUntilRelease(u user, number uint64) {
	time.Sleep(2 * time.Minute)
	f.check(u.StatAt(f.ctx, number, ""))
	require.NoError(f.t, u.ReleaseInode(f.ctx, number))
	require.ErrorIs(f.t, getError(u.StatAt(f.ctx, number, "")), syscall.ESTALE)
}

func TestOverlappingReleaseKeepsLaterRetention(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		number := f.createRetainedLink(u, client.RootInode, client.RootInode, "second")
		result := f.startDelayedCall(u, func() error { return u.ReleaseInode(f.ctx, number) })
		time.Sleep(requestDelay / 2)
		require.NoError(t, u.UnlinkAndRetain(f.ctx, client.RootInode, "second", number))
		require.NoError(t, <-result)
		f.requireRetainedUntilRelease(u, number)
	})
}

func TestLateReleaseKeepsLaterRetention(t *testing.T) {
	runWithTwoPartitions(t, func(t *testing.T, f *fixture, source, target uint64, _ func()) {
		u := f.open(client.Config{})
		for index := 0; f.getPartition(source).LeaderName == f.getPartition(target).LeaderName; index++ {
			target = f.check(u.Mkdir(f.ctx, fmt.Sprint("target-", index), 0o777)).Inode
		}
		number := f.createRetainedLink(u, source, target, "second")
		f.Network.Stall(u.host, f.getPartition(source).LeaderName, time.Second)
		ctx, cancel := context.WithTimeout(f.ctx, 100*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, u.ReleaseInode(ctx, number), client.ErrUnknownOutcome)
		require.NoError(t, u.UnlinkAndRetain(f.ctx, target, "second", number))
		f.requireRetainedUntilRelease(u, number)
	})
}

func TestFailedRetentionKeepsPendingRelease(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		number := f.check(u.Create(f.ctx, "file", 0o644)).Inode
		require.NoError(t, u.UnlinkAndRetain(f.ctx, client.RootInode, "file", number))
		ctx, cancel := context.WithCancel(f.ctx)
		cancel()
		require.ErrorIs(t, u.ReleaseInode(ctx, number), client.ErrUnavailable)
		require.ErrorIs(t, u.UnlinkAndRetain(f.ctx, client.RootInode, "file", number), syscall.ENOENT)
		time.Sleep(20 * time.Second)
		require.ErrorIs(t, getError(u.StatAt(f.ctx, number, "")), syscall.ESTALE)
	})
}
