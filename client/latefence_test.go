package client_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

func TestUnlinkThatArrivesAfterReleaseRetainsNothing(t *testing.T) {
	runWithTwoPartitions(t, func(t *testing.T, f *fixture, source, target uint64, _ func()) {
		u := f.open(client.Config{Timeout: 100 * time.Millisecond})
		for index := 0; f.getPartition(source).LeaderName == f.getPartition(target).LeaderName; index++ {
			target = f.check(u.Mkdir(f.ctx, fmt.Sprint("target-", index), 0o777)).Inode
		}
		number := f.check(u.CreateAt(f.ctx, source, "file", 0o644)).Inode
		require.NoError(t, u.RenameAt(f.ctx, source, "file", target, "file", client.RenameOptions{}))
		f.check(u.CreateAt(f.ctx, target, "other", 0o644))
		f.Network.Stall(u.host, f.getPartition(target).LeaderName, time.Second)
		require.ErrorIs(t, u.UnlinkAndRetain(f.ctx, target, "file", number), client.ErrUnknownOutcome)
		require.NoError(t, u.ReleaseInode(f.ctx, number))
		// The creates keep the client's session in the inode's partition alive.
		for index := range 12 {
			time.Sleep(10 * time.Second)
			f.check(u.CreateAt(f.ctx, source, fmt.Sprint("other-", index), 0o644))
		}
		require.ErrorIs(t, getError(u.StatAt(f.ctx, target, "file")), syscall.ENOENT)
		require.ErrorIs(t, getError(u.StatAt(f.ctx, number, "")), syscall.ESTALE)
		require.Zero(t, u.countRequests(func() { time.Sleep(time.Minute) }))
	})
}

func TestLateAcknowledgmentKeepsEqualRangeOfLaterTruncation(t *testing.T) {
	runWithTwoPartitions(t, func(t *testing.T, f *fixture, _, _ uint64, _ func()) {
		u, late := f.open(client.Config{}), f.open(client.Config{})
		initial := client.AttributeChange{Fields: client.FieldLayout | client.FieldSize, Layout: []byte("extent"), Size: 100}
		number, discarded := f.check(u.Mknod(f.ctx, "file", client.Node{Mode: 0o644, Initial: initial})).Inode, client.ByteRange{End: 100}
		f.check(late.SetAttr(f.ctx, "file", client.AttributeChange{Fields: client.FieldSize}))
		result := f.startDelayedCall(late, func() error { return late.AcknowledgeDiscarded(f.ctx, number, discarded) })
		time.Sleep(requestDelay * 3 / 2)
		require.NoError(t, u.AcknowledgeDiscarded(f.ctx, number, discarded))
		f.check(u.SetAttr(f.ctx, "file", initial))
		f.check(u.SetAttr(f.ctx, "file", client.AttributeChange{Fields: client.FieldSize}))
		require.ErrorIs(t, <-result, syscall.ENODATA)
	})
}
