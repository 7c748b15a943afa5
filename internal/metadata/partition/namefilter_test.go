package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func (f *fixture) addNameFilter() (wasAdded bool) {
	f.apply(&pb.PartitionCommand{AddNameFilter: inode.Root})
	return f.partition.HasNameFilters()
}

func TestNewNameNeedsTheRevocationOfTheFilterInItsTerm(t *testing.T) {
	f := newFixture(t, 100, 0)
	f.apply(f.newCreate("old"))
	drop := &pb.PartitionCommand{DropNameFilters: true}
	for _, command := range []*pb.PartitionCommand{f.newCreate("new"), drop, newPrepare()} {
		require.True(t, f.addNameFilter())
		for _, term := range []uint64{0, f.entry.Term - 1} {
			command.Revoked = &pb.Revoked{Term: term, Keys: []*pb.LeaseKey{newNameFilterKey(inode.Root)}}
			require.True(t, f.apply(command).Disposition == NeedsRevocation || command == drop)
			require.True(t, f.partition.HasNameFilters())
		}
		command.Revoked.Term = f.entry.Term
		require.Equal(t, Done, f.apply(command).Disposition)
		require.False(t, f.partition.HasNameFilters())
	}
}

func TestUnlinkKeepsTheNameFilter(t *testing.T) {
	f := newFixture(t, 100, 0)
	f.apply(f.newCreate("old"))
	require.True(t, f.addNameFilter())
	require.Equal(t, Done, f.apply(f.newUnlink("old")).Disposition)
	require.True(t, f.partition.HasNameFilters())
}

// A resolve revokes nothing, so a filter that was added before it would hide the new name.
func TestDirectoryWithAPendingNameGetsNoFilter(t *testing.T) {
	f := newFixture(t, 100, 0)
	index := f.apply(newPrepare()).IntentIndex
	require.False(t, f.addNameFilter())
	f.apply(newResolve(index))
	require.True(t, f.addNameFilter())
	require.False(t, f.partition.nameFilters[inode.Root].Excludes("moved"))
}
