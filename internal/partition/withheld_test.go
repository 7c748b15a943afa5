package partition

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/mulberry-render-works/rangefs/proto"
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
