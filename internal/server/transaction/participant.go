package transaction

import (
	"context"
	"fmt"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

var errPending = fmt.Errorf("%w: the transaction is still being driven", ErrRetry)

// Prepare commits an intent, after revoking the leases on what it changes. The intent then blocks lookups,
// and so grants, until it is resolved.
func (d *Driver) Prepare(ctx context.Context, prepare *pb.Prepare) (partition.Outcome, error) {
	guard := &leaseGuard{replica: d.replica}
	defer guard.close()
	var keys []*pb.LeaseKey
	d.inspect(func(state *partition.Partition) { keys = state.GetLeaseKeys(prepare.Steps) })
	if err := guard.revoke(ctx, keys); err != nil {
		return partition.Outcome{}, err
	}
	return d.replica.Commit(&pb.PartitionCommand{Prepare: prepare, Revoked: guard.revoked})
}

// Query returns the participants of a transaction of this partition if it committed, none if it aborted,
// and an error while it is pending.
func (d *Driver) Query(ctx context.Context, id *pb.TransactionID) (participants []*pb.Participant, err error) {
	// The barrier must follow this test. A driver that has lost its leadership gives up a transaction whose
	// decision may still apply, and only a barrier that starts after that shows whether it did.
	key := partition.GetTransactionKey(id)
	d.mutex.Lock()
	_, isActive := d.active[key]
	d.mutex.Unlock()
	term := d.replica.GetServingTerm()
	if err := d.replica.WaitReadBarrier(ctx); err != nil {
		return nil, err
	}
	d.inspect(func(state *partition.Partition) { participants = state.GetDecision(key) })
	if participants == nil && isActive {
		return nil, errPending
	}
	// A replica that has stopped serving after the barrier may have discarded its state.
	if participants == nil && (term == 0 || d.replica.GetServingTerm() != term) {
		return nil, fmt.Errorf("%w: the coordinator's leader has changed", ErrRetry)
	}
	return participants, nil
}
