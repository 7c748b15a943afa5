package transaction

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// slowPrepareTimeout covers several syncs of a slow disk that a majority needs, and is below the client's wait for a slow
// leader. The router gives up sooner on a leader that no other replica names.
const slowPrepareTimeout = 8 * time.Second

// A plan that has read minLongPlanReads inodes when its context ends is repeated with longPlanTimeout, which is below the
// client's wait for a slow leader.
const (
	minLongPlanReads = 32
	longPlanTimeout  = 8 * time.Second
)

var errLongPlan = fmt.Errorf("%w: reading the ancestors of the directory exceeded the timeout", ErrRetry)

// ErrSlowRegistration is an error of [Replica.RevokeEdges], after which the mutation is also repeated with longPlanTimeout.
var ErrSlowRegistration = fmt.Errorf("%w: an earlier registration of a path through this directory or link has not committed yet", ErrRetry)

// extendDeadline replaces the deadline of ctx. A cancellation before that deadline still ends the result.
func extendDeadline(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	extended, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	stop := context.AfterFunc(ctx, func() {
		if errors.Is(ctx.Err(), context.Canceled) {
			cancel()
		}
	})
	return extended, func() {
		stop()
		cancel()
	}
}

// callPrepare is call for a prepare. If the last prepare of that participant outlasted its ctx, this one gets
// slowPrepareTimeout instead, since every attempt with the same timeout would fail too.
func (x *Executor) callPrepare(ctx context.Context, partitionID uint64, request *pb.TransactionRequest) (*pb.Response, error) {
	callContext := ctx
	if _, isSlow := x.slowParticipants.Load(partitionID); isSlow && ctx.Err() == nil {
		extended, cancel := extendDeadline(ctx, slowPrepareTimeout)
		defer cancel()
		callContext = extended
	}
	response, err := x.call(callContext, partitionID, request)
	if ctx.Err() != nil {
		x.slowParticipants.Store(partitionID, time.Now())
	} else if err == nil {
		x.slowParticipants.Delete(partitionID)
	}
	return response, err
}

// participantSkipDuration exceeds the interval of the router's timeouts while a lost participant is retried.
const participantSkipDuration = 4 * time.Second

// CheckParticipant fails if the last prepare at the partition of a key of mutation has timed out within participantSkipDuration.
func (x *Executor) CheckParticipant(mutation *pb.Mutation) error {
	for _, changed := range x.appendKeys(nil, mutation) {
		partitionID := x.peers.FindOwner(changed.inode)
		if timedOutAt, isSlow := x.slowParticipants.Load(partitionID); isSlow && time.Since(timedOutAt.(time.Time)) < participantSkipDuration {
			return fmt.Errorf("%w: partition %d: the last prepare timed out", ErrRetry, partitionID)
		}
	}
	return nil
}

// minSilence exceeds the time for which a participant lets a prepare wait for its turn.
const minSilence = maxTurnWait + 150*time.Millisecond

// hasSilentParticipant reports whether a partition that isRelevant accepts may be lost.
func (x *Executor) hasSilentParticipant(isRelevant func(partitionID uint64) bool) bool {
	for partitionID, failedAt := range x.silentParticipants.Range {
		if time.Since(failedAt.(time.Time)) >= participantSkipDuration {
			x.silentParticipants.CompareAndDelete(partitionID, failedAt)
		} else if isRelevant(partitionID.(uint64)) {
			return true
		}
	}
	return false
}
