package server

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/server/transaction"
)

// This server grants no lease. During a rolling upgrade, its predecessor as a leader may have granted some, for which
// a change of a directory must wait.

var errLeasesOutstanding = fmt.Errorf("%w: waiting for the path-cache leases of an earlier release to expire", transaction.ErrRetry)

// getInheritedLeaseWait returns how long a new leader waits for the leases of earlier ones.
func (r *replica) getInheritedLeaseWait(status multiraft.Status) time.Duration {
	if firstTerm := r.state.FirstTerm(); firstTerm == 0 || firstTerm == status.Term {
		return 0
	}
	if remaining, isValid := decodeHandover(status.Handover, status.Term-1); isValid {
		return remaining
	}
	return schema.LeaseDuration
}

// getLeaseWait returns how long clients may still use the leases of earlier leaders.
func (r *replica) getLeaseWait() time.Duration {
	if r.server.node.GetClusterVersion() >= schema.Version3 {
		return 0
	}
	return max(r.getStatus().leaseExpiry-r.server.clock.Now(), 0)
}

// WaitForLeases implements transaction.Replica.
func (r *replica) WaitForLeases(ctx context.Context) (term uint64, err error) {
	if term = r.GetServingTerm(); term == 0 {
		return 0, multiraft.ErrNotLeader
	}
	for wait := r.getLeaseWait(); wait > 0; wait = r.getLeaseWait() {
		if clock.Sleep(ctx, wait) != nil {
			return 0, errLeasesOutstanding
		}
	}
	return term, nil
}

// encodeHandover returns what the leader of term passes to its successor.
func (r *replica) encodeHandover(term uint64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(nil, term), uint64(r.getLeaseWait()))
}

// decodeHandover returns the lease wait that the leader of previousTerm passed on, if it passed one.
func decodeHandover(handover []byte, previousTerm uint64) (remaining time.Duration, isValid bool) {
	term, termSize := binary.Uvarint(handover)
	if termSize <= 0 || term != previousTerm {
		return 0, false
	}
	nanoseconds, size := binary.Uvarint(handover[termSize:])
	return time.Duration(nanoseconds), size > 0
}
