package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

func TestListDeletedShowsAcknowledgedUnlink(t *testing.T) {
	runWithTwoPartitions(t, func(t *testing.T, f *fixture, source, target uint64, _ func()) {
		f.setTrashRetention(0)
		u := f.open(client.Config{})
		f.Network.SetDelay(time.Millisecond, 5*time.Millisecond)
		node := client.Node{Mode: 0o600, Initial: client.AttributeChange{Fields: client.FieldLayout, Layout: []byte("object-key")}}
		if f.getPartition(target).Id == f.getPartition(client.RootInode).Id {
			target = source
		}
		// The listing starts in the root's partition, and so races the resolve there.
		for range 20 {
			info := f.check(u.Mknod(f.ctx, "file", node))
			require.NoError(t, u.RenameAt(f.ctx, client.RootInode, "file", target, "file", client.RenameOptions{}))
			require.NoError(t, u.UnlinkAt(f.ctx, target, "file"))
			require.Equal(t, []uint64{info.Inode}, f.listDeletedNumbers(u))
			require.NoError(t, u.AcknowledgeDeleted(f.ctx, info.Inode))
		}
	})
}
