package partition

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestRemovalHistoryIsBoundedAndRefusesEarlierIndexes(t *testing.T) {
	state := newWatchingPartition(t)
	removeNames := func(count int) {
		for range count {
			entry := Entry{Index: state.AppliedIndex() + 1, Term: 1}
			state.BeginEntry(entry)
			step := &pb.Step{Kind: pb.StepKind_STEP_KIND_RELINK_INODE, Inode: inode.Root, Name: fmt.Append(nil, entry.Index)}
			state.applySteps(entry, []*pb.Step{step}, int64(entry.Index), false)
		}
	}
	// readChangeTime reads the name that was removed just after observedIndex, and returns -1 for a refusal.
	readChangeTime := func(observedIndex uint64, acceptsFormerAttributes bool) int64 {
		view, response := state.NewView(), &pb.Response{}
		view.Read(nil, &pb.Read{
			Kind: pb.ReadKind_READ_KIND_GET_ATTRIBUTES, Inode: inode.Root, UsesRemovalHistory: true, AcceptsFormerAttributes: acceptsFormerAttributes,
			Condition: &pb.NameCondition{ObservedIndex: observedIndex, NameHashes: []uint32{uint32(inode.HashName(fmt.Append(nil, observedIndex+1)))}},
		}, response)
		if response.Status == pb.Status_STATUS_INDIRECT {
			return -1
		}
		var attributes inode.Attributes
		require.NoError(t, attributes.Decode(response.Attributes))
		return attributes.ChangeTime
	}
	removeNames(2)
	startIndex := state.AppliedIndex()
	require.EqualValues(t, -1, readChangeTime(startIndex-1, true))
	for _, count := range []int{1, removalsPerGeneration} {
		removeNames(count)
		require.EqualValues(t, startIndex, readChangeTime(startIndex, true))
		require.EqualValues(t, -1, readChangeTime(startIndex, false))
	}
	removeNames(removalsPerGeneration)
	startIndex += removalsPerGeneration
	require.EqualValues(t, -1, readChangeTime(startIndex-1, true))
	require.EqualValues(t, startIndex, readChangeTime(startIndex, true))
	require.Empty(t, state.readWatches.removalIndexes)
	removeNames(2 * removalsPerGeneration)
	require.Nil(t, state.removalHistory)
}
