package transaction

import (
	"fmt"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// An attempt has no timeout. Each of its requests has one, and every wait for another operation is measured in the duration of
// recent transactions. See journal/transaction-progress.md.

const (
	// minWaitTimeout is how long a request of a client is repeated after conflicts, if transactions are fast.
	minWaitTimeout = 700 * time.Millisecond
	// slowCallTimeout covers several syncs of a slow disk that a majority needs, and is below the client's wait for a slow
	// leader. The router gives up sooner on a leader that no other replica names.
	slowCallTimeout = 8 * time.Second
	// maxTransactionDuration bounds the estimate after a single long stall.
	maxTransactionDuration = 15 * time.Second
)

// estimateDuration returns the expected duration of both phases of a transaction.
func (x *Executor) estimateDuration() time.Duration {
	return min(time.Duration(max(x.lastDuration.Load(), 2*x.lastCommitDuration.Load())), maxTransactionDuration)
}

// turnMemoryFactor is how long the duration of a turn is remembered, in that duration.
const turnMemoryFactor = 8

// turnEstimate is the longest recent turn: the time from the first attempt of a queued mutation to its result. Unlike estimateDuration,
// it includes the reads of the plans and the claims at the participants, which are most of it on a slow network.
type turnEstimate struct {
	mutex    sync.Mutex
	duration time.Duration
	expiry   time.Time
}

func (e *turnEstimate) observeTurn(duration time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now := time.Now()
	if duration = min(duration, maxTransactionDuration); duration >= e.duration || now.After(e.expiry) {
		e.duration, e.expiry = duration, now.Add(turnMemoryFactor*duration)
	}
}

func (e *turnEstimate) getDuration() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if time.Now().After(e.expiry) {
		return 0
	}
	return e.duration
}

// getWaitTimeout returns the age from which a conflict returns a request to its client. The next request keeps its ticket.
func (x *Executor) getWaitTimeout() time.Duration {
	return min(max(2*x.estimateDuration(), minWaitTimeout), slowCallTimeout)
}

// getCallTimeout bounds one request to another partition.
func (x *Executor) getCallTimeout() time.Duration {
	return max(2*x.estimateDuration(), slowCallTimeout)
}

// participantSkipDuration exceeds the interval of the router's timeouts while a lost participant is retried.
const participantSkipDuration = 4 * time.Second

// CheckParticipant fails if the last request to the partition of a key of mutation has failed within participantSkipDuration.
func (x *Executor) CheckParticipant(mutation *pb.Mutation) error {
	for _, changed := range x.appendKeys(nil, mutation) {
		partitionID := x.peers.FindOwner(changed.inode)
		if x.hasSilentParticipant(func(silentID uint64) bool { return silentID == partitionID }) {
			return fmt.Errorf("%w: partition %d: the last request got no response", ErrRetry, partitionID)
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
