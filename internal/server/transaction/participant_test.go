package transaction

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// emptyReplica has the state of a closed replica, and changes its serving term right after a read barrier.
type emptyReplica struct {
	Replica
	term, termAfterBarrier uint64
}

func (r *emptyReplica) GetServingTerm() uint64          { return r.term }
func (r *emptyReplica) LockState() *partition.Partition { return partition.New() }
func (r *emptyReplica) UnlockState()                    {}

func (r *emptyReplica) WaitReadBarrier(context.Context) error {
	r.term = r.termAfterBarrier
	return nil
}

func TestOnlyAServingCoordinatorReportsAnAbort(t *testing.T) {
	for termAfterBarrier, expected := range map[uint64]error{5: nil, 0: ErrRetry, 6: ErrRetry} {
		executor := &Executor{replica: &emptyReplica{term: 5, termAfterBarrier: termAfterBarrier}}
		participants, err := executor.Query(t.Context(), &pb.TransactionID{})
		require.ErrorIs(t, err, expected, "term %d", termAfterBarrier)
		require.Empty(t, participants)
	}
}
