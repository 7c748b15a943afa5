package router

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// followerLifetime is how long the replica that a response has named for the next read stays in use.
	followerLifetime = 10 * time.Second
	// followerBackoff is how long the reads of a partition go to its leader after a follower has not responded.
	followerBackoff = 5 * time.Second
)

// IsFollowerRead reports whether a follower can answer read. A condition depends on what its replica has recorded.
func IsFollowerRead(read *pb.Read) bool {
	isPlain := read.GetKind() >= pb.ReadKind_READ_KIND_LOOKUP && read.Kind <= pb.ReadKind_READ_KIND_GET_LAYOUT || read.GetKind() == pb.ReadKind_READ_KIND_READ_EXTENTS
	return isPlain && read.Condition == nil && !read.UsesRemovalHistory
}

// followerTable holds the replica for the next read of each partition whose leader spreads its reads.
type followerTable struct {
	// count lets requests skip the mutex while byPartition is empty.
	count atomic.Int32

	mutex       sync.Mutex
	byPartition map[uint64]followerChoice
	nextPruneAt time.Duration
}

// followerChoice has a replicaID of zero during a backoff.
type followerChoice struct {
	replicaID uint64
	expiresAt time.Duration
}

// findAddress returns the follower for a read of entry, or an empty string.
func (t *followerTable) findAddress(entry *pb.RouteEntry, now time.Duration) string {
	if t.count.Load() == 0 {
		return ""
	}
	t.mutex.Lock()
	choice := t.byPartition[entry.PartitionId]
	t.mutex.Unlock()
	for _, replica := range entry.Replicas {
		if replica.ReplicaId == choice.replicaID && now < choice.expiresAt {
			return replica.Address
		}
	}
	return ""
}

// setChoice has no effect during a backoff. The zero choice selects the leader.
func (t *followerTable) setChoice(partitionID uint64, choice followerChoice, now time.Duration) {
	if choice == (followerChoice{}) && t.count.Load() == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now >= t.nextPruneAt {
		t.nextPruneAt = now + followerLifetime
		maps.DeleteFunc(t.byPartition, func(_ uint64, old followerChoice) bool { return old.expiresAt <= now })
	}
	switch current := t.byPartition[partitionID]; {
	case current.replicaID == 0 && now < current.expiresAt:
	case choice == followerChoice{}:
		delete(t.byPartition, partitionID)
	case t.byPartition == nil:
		t.byPartition = map[uint64]followerChoice{partitionID: choice}
	default:
		t.byPartition[partitionID] = choice
	}
	t.count.Store(int32(len(t.byPartition)))
}

// startFirstAttempt sends the request to leader, or a read to the follower that the last response has named.
func (p *Pass) startFirstAttempt(leader string, now time.Duration) {
	address := leader
	if p.request.AcceptsFollower = p.method == pb.Method_METHOD_READ && IsFollowerRead(p.request.Read); p.request.AcceptsFollower {
		if follower := p.caller.followers.findAddress(p.entry, now); follower != "" && follower != leader {
			address, p.isAtFollower = follower, true
		}
	}
	if !p.isAtFollower {
		p.startTermProbe(leader)
	}
	p.primary = p.startAttempt(address, now, p.isQueued)
	p.request.ProbedReplicaId = 0
	// A later attempt looks for the leader, so no follower may answer it.
	p.acceptsFollower, p.request.AcceptsFollower = p.request.AcceptsFollower, false
}

// waitForFollower reports whether the follower has answered the first attempt. Otherwise it sends the read to the leader.
func (p *Pass) waitForFollower(ctx context.Context) bool {
	c := p.caller
	resetResponse(p.response)
	err := p.primary.call.Wait(ctx, max(p.primary.sentAt+SilenceTimeout-c.clock.Now(), time.Nanosecond))
	if err == nil && p.response.Status == pb.Status_STATUS_OK {
		p.outcome.Address, p.outcome.SentAt, p.primary.call = p.primary.address, p.primary.sentAt, nil
		return true
	}
	p.cancel(&p.primary)
	now := c.clock.Now()
	if err != nil && ctx.Err() == nil {
		c.followers.setChoice(p.entry.PartitionId, followerChoice{expiresAt: now + followerBackoff}, now)
	}
	p.primary = p.send(p.knownLeader, now)
	return false
}

// followReadReplica records the replica that the response names for the next read.
func (p *Pass) followReadReplica() {
	var choice followerChoice
	if replicaID := p.response.ReadReplicaId; replicaID != 0 {
		choice = followerChoice{replicaID, p.startedAt + followerLifetime}
	}
	p.caller.followers.setChoice(p.entry.PartitionId, choice, p.startedAt)
}
