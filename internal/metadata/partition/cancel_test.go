package partition

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestFirstOfMutationAndCancellationDecides(t *testing.T) {
	const create, cancel = pb.MutationKind_MUTATION_KIND_CREATE, pb.MutationKind_MUTATION_KIND_CANCEL
	for expected, kinds := range map[syscall.Errno][]pb.MutationKind{0: {create, cancel, create}, syscall.ECANCELED: {cancel, create}} {
		state := newWatchingPartition(t)
		for _, kind := range kinds {
			require.Equal(t, expected, applyNextCommand(t, state, &pb.PartitionCommand{
				Session:  &pb.Session{ClientId: 2, Sequence: 1},
				Mutation: &pb.Mutation{Kind: kind, Inode: 1, Name: []byte("file"), Mode: syscall.S_IFREG},
			}).Result.Errno)
		}
		require.Equal(t, expected == 0, state.InodeCount() == 2)
	}
}
