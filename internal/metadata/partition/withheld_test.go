package partition

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestCheckpointKeepsKeysThatWereRevokedInTheirTerm(t *testing.T) {
	state := newWatchingPartition(t)
	for _, term := range []uint64{2, 1} {
		applyNextCommand(t, state, &pb.PartitionCommand{WithholdKeys: true, Revoked: &pb.Revoked{Term: term, Keys: []*pb.LeaseKey{{Parent: term}}}})
	}
	var checkpoint bytes.Buffer
	snapshot := state.Snapshot()
	defer snapshot.Release()
	_, err := snapshot.WriteTo(&checkpoint)
	require.NoError(t, err)
	restored, err := Read(&checkpoint)
	require.NoError(t, err)
	defer restored.Free()
	require.Equal(t, map[dentryKey]uint64{{parent: 1}: state.AppliedIndex()}, restored.withheldKeys)
}

func TestAgeCoversOnlyKeysThatStayedWithheld(t *testing.T) {
	state := newWatchingPartition(t)
	withholdKey := func() uint64 {
		applyNextCommand(t, state, &pb.PartitionCommand{WithholdKeys: true, Revoked: &pb.Revoked{Term: 1, Keys: []*pb.LeaseKey{{Parent: 1}}}})
		return state.AppliedIndex()
	}
	recordAge := func(index, term uint64) map[uint64]time.Duration {
		applyNextCommand(t, state, &pb.PartitionCommand{WithheldAgeIndex: index, WithheldAgeNanoseconds: 7, Revoked: &pb.Revoked{Term: term}})
		return getAgesByIndex(state)
	}
	first := withholdKey()
	require.Equal(t, map[uint64]time.Duration{first: 0}, recordAge(first, 2))
	require.Equal(t, map[uint64]time.Duration{first: 7}, recordAge(first, 1))
	applyNextCommand(t, state, &pb.PartitionCommand{ExpireWithheldIndex: first})
	second := withholdKey()
	require.Equal(t, map[uint64]time.Duration{second: 0}, recordAge(first, 1))

	expected, restored := recordAge(second, 1), new(Partition)
	restored.restoreWithheldKeys(state.encodeWithheldKeys())
	require.Equal(t, expected, getAgesByIndex(restored))

	recovery := state.GetAssignment().CloneVT()
	recovery.Version++
	recovery.UncheckedRecoveryVersion = recovery.Version
	applyNextCommand(t, state, &pb.PartitionCommand{Assignment: recovery})
	require.Equal(t, map[uint64]time.Duration{second: 0}, getAgesByIndex(state))
}

func getAgesByIndex(state *Partition) map[uint64]time.Duration {
	ages := map[uint64]time.Duration{}
	for key, index := range state.withheldKeys {
		ages[index] = state.withheldAges[key]
	}
	return ages
}

func TestVersion3DropsWithheldKeysAndNameFilters(t *testing.T) {
	state := newWatchingPartition(t)
	applyNextCommand(t, state, &pb.PartitionCommand{WithholdKeys: true, Revoked: &pb.Revoked{Term: 1, Keys: []*pb.LeaseKey{{Parent: 1}}}})
	applyNextCommand(t, state, &pb.PartitionCommand{AddNameFilter: 1})
	require.True(t, state.HasWithheldKeys() && state.HasNameFilters())
	applyNextCommand(t, state, &pb.PartitionCommand{Version: pb.CommandVersion_COMMAND_VERSION_3, Kind: pb.CommandKind_COMMAND_KIND_AGE_SESSIONS})
	require.False(t, state.HasWithheldKeys() || state.HasNameFilters())
}
