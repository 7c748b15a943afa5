package transaction

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const silentPartitionID = 2

// silentPeers has one other partition, which owns every inode and never responds.
type silentPeers struct{ Peers }

func (silentPeers) FindOwner(uint64) uint64 { return silentPartitionID }

func (silentPeers) Call(ctx context.Context, _ uint64, _ *pb.TransactionRequest) (*pb.Response, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestParticipantIsSkippedOnlyAfterARecentTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		executor := &Executor{peers: silentPeers{}}
		link := &pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_LINK, Inode: 1, Name: []byte("link"), TargetInode: 1000}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := executor.call(ctx, silentPartitionID, &pb.TransactionRequest{})
		require.ErrorIs(t, err, ErrRetry)
		require.ErrorIs(t, executor.CheckParticipant(link), ErrRetry)
		time.Sleep(5 * time.Second)
		require.NoError(t, executor.CheckParticipant(link))
	})
}
