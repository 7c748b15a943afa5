package partition

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func applyNextCommand(t *testing.T, state *Partition, command *pb.PartitionCommand) Outcome {
	entry := Entry{Index: state.AppliedIndex() + 1, Term: 1}
	encoded, err := command.MarshalVT()
	require.NoError(t, err)
	state.BeginEntry(entry)
	outcome, err := new(Applier).Apply(state, entry, encoded)
	require.NoError(t, err)
	return outcome
}

func isConditionRefused(t *testing.T, state *Partition, condition *pb.NameCondition) bool {
	return applyNextCommand(t, state, &pb.PartitionCommand{
		Session:  &pb.Session{ClientId: 1, Sequence: state.AppliedIndex()},
		Mutation: &pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_SET_ATTRIBUTES, Inode: 1, Condition: condition},
	}).Result.IsIndirect
}

func newWatchingPartition(t *testing.T) *Partition {
	state := New()
	t.Cleanup(state.Free)
	applyNextCommand(t, state, &pb.PartitionCommand{Assignment: &pb.PartitionAssignment{Version: 1, Start: 1, AllocationLimit: 100}})
	require.True(t, isConditionRefused(t, state, &pb.NameCondition{ObservedIndex: 1, NameHashes: []uint32{7}}))
	return state
}

func TestConditionWithAnIndexOfALostLogIsRefused(t *testing.T) {
	state := newWatchingPartition(t)
	for observedIndex, expected := range map[uint64]bool{2: false, 1000: true} {
		condition, view, response := &pb.NameCondition{ObservedIndex: observedIndex, NameHashes: []uint32{7}}, state.NewView(), &pb.Response{}
		require.Equal(t, expected, isConditionRefused(t, state, condition))
		view.Read(nil, &pb.Read{Kind: pb.ReadKind_READ_KIND_GET_ATTRIBUTES, Inode: 1, Condition: condition}, response)
		require.Equal(t, expected, response.Status == pb.Status_STATUS_INDIRECT)
	}
}

func TestCheckpointKeepsNameWatchesAndServedTime(t *testing.T) {
	state := newWatchingPartition(t)
	applyNextCommand(t, state, &pb.PartitionCommand{ServedNanoseconds: 5})
	var checkpoint bytes.Buffer
	snapshot := state.Snapshot()
	defer snapshot.Release()
	_, err := snapshot.WriteTo(&checkpoint)
	require.NoError(t, err)
	restored, err := Read(&checkpoint)
	require.NoError(t, err)
	defer restored.Free()
	require.Len(t, restored.mutationWatches.removalIndexes, 1)
	require.Equal(t, state.mutationWatches, restored.mutationWatches)
	require.EqualValues(t, 5, restored.GetServedTime())
}
