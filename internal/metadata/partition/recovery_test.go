package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestRecoveryEndsAnIncompleteLoad(t *testing.T) {
	source, p := New(), New()
	defer source.Free()
	defer p.Free()
	source.applyAssignment(Entry{}, &pb.PartitionCommand{Assignment: &pb.PartitionAssignment{Version: 1, Start: inode.Root, AllocationLimit: 100, RootUid: 7}})
	p.applyAssignment(Entry{}, &pb.PartitionCommand{Assignment: &pb.PartitionAssignment{Version: 1, Start: inode.Root, AllocationLimit: 100, AwaitsLoad: true}})
	for records := range source.tables.Records() {
		require.Equal(t, Done, p.applyLoad(&pb.DumpChunk{Records: records}, 1).Disposition)
	}
	p.applyAssignment(Entry{}, &pb.PartitionCommand{Assignment: &pb.PartitionAssignment{Version: 2, Start: inode.Root, AllocationLimit: 100}})
	require.Equal(t, NoRange, p.CheckOwnership(inode.Root))

	p.applyAssignment(Entry{}, &pb.PartitionCommand{Assignment: &pb.PartitionAssignment{Version: 3, Start: inode.Root, AllocationLimit: 100, AllocationFloor: 100, UncheckedRecoveryVersion: 3}})
	require.Equal(t, Done, p.CheckOwnership(inode.Root))
	root, _ := p.tables.GetInode(inode.Root)
	require.True(t, root.IsDirectory())
	require.Zero(t, root.UID)
	require.EqualValues(t, 100, p.nextInode)
}
