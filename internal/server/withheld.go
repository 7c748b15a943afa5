package server

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/lease"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// withholdingLeaseCount is the number of lease durations after which the key of an abandoned mutation is granted again.
// A mutation may wait for one in its coordinator, and then for one in a participant.
const withholdingLeaseCount = 3

// ageRecordInterval is the least time between two commits of the age of withheld keys.
const ageRecordInterval = 250 * time.Millisecond

// withholdingState is a replica's timing of the withheld keys of its partition.
type withholdingState struct {
	hasKeys, isExpiring atomic.Bool
	// nextRecordTime and recordsNewest belong to the maintenance goroutine.
	nextRecordTime time.Duration
	recordsNewest  bool
	// startTimes maps each withholding index to a time of the server's clock after its commit. It and recoveryCount
	// require the replica's mutex.
	startTimes    map[uint64]time.Duration
	recoveryCount uint64
	// termStartTimes keeps the start time of a key for the rest of the term, since a change that releases the key gives no
	// earlier leader a chance to grant it. It requires the replica's mutex.
	termStartTimes map[termLeaseKey]time.Duration
}

// termLeaseKey is a pb.LeaseKey that the leader of term has found withheld.
type termLeaseKey struct {
	term, parent uint64
	name         string
}

// publishWithheldKeys updates startTimes. The caller holds r.mutex.
func (r *replica) publishWithheldKeys() {
	state := &r.withholding
	if !r.state.HasWithheldKeys() {
		state.startTimes = nil
		state.hasKeys.Store(false)
		return
	}
	startTimes, now := map[uint64]time.Duration{}, r.server.clock.Now()
	for index, age := range r.state.WithholdingIndexes() {
		startTimes[index] = now - age
		if startTime, isKnown := state.startTimes[index]; isKnown {
			startTimes[index] = min(startTime, now-age)
		}
	}
	state.startTimes = startTimes
	state.hasKeys.Store(true)
}

// observeRecoveryCount begins a term. It restarts the times after a recovery, since the lost log may have released the keys.
func (r *replica) observeRecoveryCount(recoveryCount uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.withholding.termStartTimes = nil
	if state := &r.withholding; state.recoveryCount != recoveryCount {
		state.startTimes, state.recoveryCount = nil, recoveryCount
		r.publishWithheldKeys()
	}
}

// findWithholdingStart returns a time after which no leader before term has granted key.
func (r *replica) findWithholdingStart(term uint64, key *pb.LeaseKey) (startTime time.Duration, isKnown bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state, termKey := &r.withholding, termLeaseKey{term, key.Parent, string(key.Name)}
	if startTime, isKnown = state.termStartTimes[termKey]; isKnown {
		return startTime, true
	}
	if startTime, isKnown = state.startTimes[r.state.GetWithholdingIndex(key.Parent, key.Name)]; isKnown {
		if state.termStartTimes == nil {
			state.termStartTimes = map[termLeaseKey]time.Duration{}
		}
		state.termStartTimes[termKey] = startTime
	}
	return startTime, isKnown
}

// withholdKeys shortens the inherited wait of block if its keys are withheld, and otherwise withholds them for the next leader.
func (r *replica) withholdKeys(ctx context.Context, block *lease.Block, keys []*pb.LeaseKey) {
	var startTime time.Duration
	isWithheld, canWithhold := true, false
	for _, key := range keys {
		keyStartTime, isKnown := r.findWithholdingStart(block.Term, key)
		startTime, isWithheld = max(startTime, keyStartTime), isWithheld && isKnown
	}
	r.Inspect(func(state *partition.Partition) { canWithhold = slices.ContainsFunc(keys, state.CanWithholdKey) })
	if isWithheld {
		block.LimitInheritedWait(startTime + r.server.grantor.GetFullWait())
	} else if canWithhold && ctx.Err() == nil {
		_, _ = r.Commit(&pb.PartitionCommand{WithholdKeys: true, Revoked: &pb.Revoked{Term: block.Term, Keys: keys}}) // The next attempt repeats a failure.
	}
}

// dropWithheldGrants removes the grants of withheld keys from response. The caller holds r.mutex.
func (r *replica) dropWithheldGrants(response *pb.Response, names [][]byte) {
	if !r.state.HasWithheldKeys() {
		return
	}
	response.Grants = slices.DeleteFunc(response.Grants, func(grant *pb.LeaseGrant) bool {
		name := lease.GetGrantName(grant, names)
		return r.state.GetWithholdingIndex(grant.Parent, nil) != 0 || r.state.GetWithholdingIndex(grant.Parent, name) != 0
	})
}

// recordWithheldAge commits the age of keys whose wait has not ended, since every replica may restart and lose its start
// times. It alternates between the oldest and the newest, whose age covers all. It does not block.
func (r *replica) recordWithheldAge(now time.Duration) {
	if now < r.withholding.nextRecordTime {
		return
	}
	command := new(pb.PartitionCommand)
	r.mutex.RLock()
	term := r.servingTerm.Load()
	for index, age := range r.state.WithholdingIndexes() {
		if age < r.server.grantor.GetFullWait() && (command.WithheldAgeIndex == 0 || index > command.WithheldAgeIndex == r.withholding.recordsNewest) {
			command.WithheldAgeIndex, command.WithheldAgeNanoseconds = index, int64(now-r.withholding.startTimes[index])
		}
	}
	r.mutex.RUnlock()
	if term == 0 || command.WithheldAgeIndex == 0 || r.withholding.isExpiring.Swap(true) {
		return
	}
	command.Revoked, r.withholding.nextRecordTime = &pb.Revoked{Term: term}, now+ageRecordInterval
	r.withholding.recordsNewest = !r.withholding.recordsNewest
	r.server.tasks.spawn(func(context.Context) {
		defer r.withholding.isExpiring.Store(false)
		_, _ = r.Commit(command) // A failure only lengthens the wait.
	})
}

// expireWithheldKeys releases the keys that no mutation has changed in time. It does not block.
func (r *replica) expireWithheldKeys(now time.Duration) {
	var maxIndex uint64
	r.mutex.RLock()
	for index, startTime := range r.withholding.startTimes {
		if now-startTime >= withholdingLeaseCount*r.server.grantor.GetFullWait() {
			maxIndex = max(maxIndex, index)
		}
	}
	r.mutex.RUnlock()
	if maxIndex == 0 || r.withholding.isExpiring.Swap(true) {
		return
	}
	r.server.tasks.spawn(func(context.Context) {
		defer r.withholding.isExpiring.Store(false)
		_, _ = r.Commit(&pb.PartitionCommand{ExpireWithheldIndex: maxIndex}) // The next tick repeats a failure.
	})
}
