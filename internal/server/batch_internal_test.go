package server

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestBatchCannotChangeASnapshotOrAHold(t *testing.T) {
	for _, mutation := range []*pb.Mutation{
		{Kind: pb.MutationKind_MUTATION_KIND_CONTROL_SNAPSHOT},
		{Kind: pb.MutationKind_MUTATION_KIND_CONTROL_CONTENTS, ContentsControl: &pb.ContentsControl{ReleaseHold: []byte("nightly")}},
	} {
		encoded, err := mutation.MarshalVT()
		require.NoError(t, err)
		require.ErrorContains(t, splitMutations(protowire.AppendBytes(nil, encoded), new(pb.Mutation), func() {}), "request of its own")
	}
}

// FuzzSplitMutations checks that whatever a batch may put in the log is a command that every replica accepts.
func FuzzSplitMutations(f *testing.F) {
	encoded, err := (&pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_CREATE, Name: []byte("a"), Change: &pb.AttributeChange{Fields: 1}}).MarshalVT()
	require.NoError(f, err)
	element := protowire.AppendBytes(nil, encoded)
	for _, seed := range [][]byte{element, element[:3], {0}, {2, 0xf8, 0x7f}, bytes.Repeat(element, inode.MaxBatchLength+1)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, batch []byte) {
		var mutation pb.Mutation
		count := 0
		_ = splitMutations(batch, &mutation, func() {
			count++
			command, err := (&pb.PartitionCommand{Mutation: &mutation}).MarshalVT()
			require.NoError(t, err)
			require.NoError(t, commandSchema.Check(command))
			require.NoError(t, new(pb.PartitionCommand).UnmarshalVT(command))
			require.NotZero(t, mutation.Kind)
		})
		require.LessOrEqual(t, count, inode.MaxBatchLength)
	})
}
