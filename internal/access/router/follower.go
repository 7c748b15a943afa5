package router

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	// followerLifetime is how long the replica that a response has named for the next read stays in use.
	followerLifetime = 10 * time.Second
	// followerBackoff is how long the reads of a partition go to its leader after a follower has not responded.
	followerBackoff = 5 * time.Second
	// A client stays with the replica of its first reads for a random time between these bounds, so that the leader's handshakes
	// are spread over that time.
	minFirstReadDuration, maxFirstReadDuration = time.Second, 5 * time.Second
)

// IsFollowerRead reports whether a follower can answer read. A condition depends on what its replica has recorded.
func IsFollowerRead(request *pb.Request) bool {
	read := request.Read
	isPlain := read.GetKind() >= pb.ReadKind_READ_KIND_LOOKUP && read.Kind <= pb.ReadKind_READ_KIND_GET_LAYOUT || read.GetKind() == pb.ReadKind_READ_KIND_READ_EXTENTS
	return isPlain && read.Condition == nil && !read.UsesRemovalHistory && request.SnapshotId == 0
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
	// isForFirstReads keeps the choice although responses name no follower.
	isForFirstReads bool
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
	case now < current.expiresAt && (current.replicaID == 0 || current.isForFirstReads && choice == followerChoice{}):
	case choice == followerChoice{}:
		delete(t.byPartition, partitionID)
	case t.byPartition == nil:
		t.byPartition = map[uint64]followerChoice{partitionID: choice}
	default:
		t.byPartition[partitionID] = choice
	}
	t.count.Store(int32(len(t.byPartition)))
}

// SpreadFirstReads sends the reads of a partition to a random one of replicaIDs for a few seconds. When a farm starts, the leader
// would otherwise have a TLS handshake with every client at once. See journal/handshake-storms.md.
func (c *Caller) SpreadFirstReads(partitionID uint64, replicaIDs []uint64) {
	if len(replicaIDs) == 0 {
		return
	}
	now, duration := c.clock.Now(), minFirstReadDuration+rand.N(maxFirstReadDuration-minFirstReadDuration)
	c.followers.setChoice(partitionID, followerChoice{replicaIDs[rand.N(len(replicaIDs))], now + duration, true}, now)
}

// startFirstAttempt sends the request to leader, or a read to the follower that the last response has named.
func (s *LeaderSearch) startFirstAttempt(leader string, now time.Duration) {
	address := leader
	if s.request.AcceptsFollower = s.method == pb.Method_METHOD_READ && IsFollowerRead(s.request); s.request.AcceptsFollower {
		address = s.chooseReadReplica(leader, now)
		s.isAtFollower = address != leader
	}
	if !s.isAtFollower {
		s.startTermProbe(leader)
	}
	s.primary = s.startAttempt(address, now, s.isQueued)
	s.request.ProbedReplicaId = 0
	// A later attempt looks for the leader, so no follower may answer it.
	s.acceptsFollower, s.request.AcceptsFollower = s.request.AcceptsFollower, false
}

// chooseReadReplica returns the leader or the follower that the last response has named, unless the handshake with that
// replica is queued and another is connected.
func (s *LeaderSearch) chooseReadReplica(leader string, now time.Duration) string {
	address := cmp.Or(s.caller.followers.findAddress(s.entry, now), leader)
	if s.caller.pool.IsQueued(address) {
		return cmp.Or(s.findReplica(address, isConnected), address)
	}
	return address
}

// shouldStayAtFollower reports whether a read at a silent follower would only wait for another handshake at the leader.
func (s *LeaderSearch) shouldStayAtFollower() bool {
	follower, leader := s.caller.pool.GetState(s.primary.address), s.caller.pool.GetState(s.knownLeader)
	return follower.IsInHandshake() && !isConnected(leader) || isConnected(follower) && leader == rpc.StateQueued
}

// waitForFollower waits for the first attempt. Unless the follower answers it, the search continues at the leader.
func (s *LeaderSearch) waitForFollower(ctx context.Context) error {
	c := s.caller
	resetResponse(s.response)
	err := s.primary.call.Wait(ctx, max(s.primary.sentAt+SilenceTimeout-c.clock.Now(), time.Nanosecond))
	for errors.Is(err, rpc.ErrTimeout) && s.shouldStayAtFollower() {
		if c.clock.Now() >= s.deadline {
			s.lastError, s.lastAddress = errSilent, s.primary.address
			return s.getError()
		}
		err = s.primary.call.Wait(ctx, 2*probeInterval)
	}
	if err == nil && s.response.Status == pb.Status_STATUS_OK {
		s.outcome.Address, s.outcome.SentAt, s.primary.call = s.primary.address, s.primary.sentAt, nil
		return nil
	}
	s.cancel(&s.primary)
	now := c.clock.Now()
	if err != nil && ctx.Err() == nil {
		c.followers.setChoice(s.entry.PartitionId, followerChoice{expiresAt: now + followerBackoff}, now)
	}
	s.primary = s.send(s.knownLeader, now)
	return s.run(ctx)
}

// followReadReplica records the replica that the response names for the next read.
func (s *LeaderSearch) followReadReplica() {
	var choice followerChoice
	if replicaID := s.response.ReadReplicaId; replicaID != 0 {
		choice = followerChoice{replicaID: replicaID, expiresAt: s.startedAt + followerLifetime}
	}
	s.caller.followers.setChoice(s.entry.PartitionId, choice, s.startedAt)
}
