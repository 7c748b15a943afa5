package transaction

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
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

// The coordinator repeats a prepare that got no response. A refusal would abort a transaction whose intent is granted.
func TestRepeatedPrepareKeepsItsTurn(t *testing.T) {
	for name, delay := range map[string]time.Duration{"during the commit": latency / 2, "after the commit": 2 * latency} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t.Context(), t)
				defer c.tasks.Wait()
				executor := c.replicas[1].executor
				steps := []*pb.Step{{Kind: pb.StepKind_STEP_KIND_CHECK_DENTRY, Inode: inode.Root, Name: []byte("name")}}
				sendPrepare := func() {
					request := &pb.TransactionRequest{Prepare: &pb.Prepare{Id: &pb.TransactionID{Coordinator: 2, Counter: 1}, Steps: steps, FirstAttemptTime: 2}}
					outcome, err := executor.Prepare(t.Context(), request)
					assert.NoError(t, err)
					assert.Equal(t, partition.Done, outcome.Disposition)
				}
				require.Equal(t, partition.Done, executor.ClaimKeys(t.Context(), c.replicas[2].executor.buildClaim(priority{firstAttemptTime: 2}, steps, time.Second).Claim))
				c.tasks.Go(sendPrepare)
				time.Sleep(delay)
				if c.countIntents() > 0 { // An older transaction waits for the intent.
					c.tasks.Go(func() {
						executor.ClaimKeys(t.Context(), c.replicas[3].executor.buildClaim(priority{firstAttemptTime: 1}, steps, time.Second).Claim)
					})
					synctest.Wait()
				}
				sendPrepare()
				require.Equal(t, 1, c.countIntents())
			})
		})
	}
}
