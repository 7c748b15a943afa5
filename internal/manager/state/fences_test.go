package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestDelayedFenceUpdateReplacesNothing(t *testing.T) {
	s := newTestState(t)
	fences := []*pb.PeerFence{{PeerStoreId: 2, Groups: []*pb.CoveredGroup{{GroupId: 1, ConfigurationVersion: 1, Term: 2}}}}
	updateFences := func(version uint64, fences []*pb.PeerFence) *pb.FenceSet {
		require.NoError(t, s.updateFences(&pb.FenceSet{StoreId: 1, Version: version, Fences: fences}))
		return s.FenceSets[1]
	}
	first := updateFences(0, fences)
	require.Empty(t, first.Fences)
	updateFences(0, nil)
	require.Empty(t, updateFences(first.Version, fences).Fences, "the read has raised the version")
	require.Equal(t, fences, updateFences(s.FenceSets[1].Version, fences).Fences)
	require.Equal(t, fences, updateFences(0, nil).Fences)

	restored, err := Restore(s.GetCheckpoint())
	require.NoError(t, err)
	require.Equal(t, []*pb.PeerFence{{PeerStoreId: 1, Groups: fences[0].Groups}}, restored.ListIncomingFences(2))
	require.Empty(t, restored.ListIncomingFences(1))
}
