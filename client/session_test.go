package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestSessionDropsTheIndexOfALostLog(t *testing.T) {
	state, header := &fileSystemState{client: &Client{}}, &pb.Session{}
	for _, response := range []*pb.Response{{AppliedIndex: 100}, {AppliedIndex: 20, RecoveryCount: 1}, {AppliedIndex: 10, RecoveryCount: 1}} {
		state.observeResponse(1, "", response, 0)
	}
	require.True(t, state.beginSequence(1, header, 0))
	require.EqualValues(t, 20, header.ObservedIndex)
}

func TestMutationsBeyondTheSessionWindowStartInOrder(t *testing.T) {
	runWithScript(t, []*pb.Response{{}}, func(t *testing.T, f *FileSystem, s *scriptedServer) {
		var oldest, rest pb.Session
		require.True(t, f.state.beginSequence(1, &oldest, 0))
		require.True(t, f.state.beginSequence(1, &rest, sessionWindow-2))
		cancelled, cancel := context.WithCancel(t.Context())
		defer cancel()
		results := make(chan error)
		for index, ctx := range []context.Context{t.Context(), cancelled, t.Context(), t.Context()} {
			o := f.newOperation(ctx)
			go func() { results <- o.mutateInode(pb.MutationKind_MUTATION_KIND_SET_ATTRIBUTES, uint64(index+1)) }()
			time.Sleep(time.Second)
		}
		cancel()
		require.ErrorIs(t, <-results, ErrUnavailable)
		require.Empty(t, s.getSessions())

		f.state.endSequence(1, oldest.Sequence)
		require.NoError(t, <-results)
		time.Sleep(time.Second)
		require.Len(t, s.getSessions(), 1, "the window has advanced by one")
		start := time.Now()
		f.state.endSequence(1, rest.Sequence)
		require.NoError(t, errors.Join(<-results, <-results))
		require.Less(t, time.Since(start), time.Millisecond)
		sequences := map[uint64]uint64{}
		for _, request := range s.requests {
			sequences[request.Mutation.Inode] = request.Session.Sequence - sessionWindow
		}
		require.Equal(t, map[uint64]uint64{1: 1, 3: 2, 4: 3}, sequences)
	})
}
