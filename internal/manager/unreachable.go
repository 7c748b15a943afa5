package manager

import (
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// Only a leader sends snapshots. If it cannot reach the live target of a move, each other voter leads in turn. If none
// can, the move is cancelled and gets another target.

const (
	// unreachableTimeout exceeds the time after which the managers would count a dead target as down.
	unreachableTimeout = serverTimeout + time.Second
	// exclusionPeriod is how long, after the last of them, the unreachable targets of a partition are not tried again.
	exclusionPeriod = time.Minute
)

// reachability is what the leaders of a partition have reported about the targets of its moves.
type reachability struct {
	// failedStoreIDs holds the stores that, as leaders, could not reach the replica learnerID.
	learnerID      uint64
	failedStoreIDs []uint64
	// reporter is the leader that has not reached the learner since reportTime, or nil.
	reporter   *server
	reportTime time.Duration

	excludedStoreIDs []uint64
	exclusionEnd     time.Duration
}

// reviewReachability reports whether no voter can send the incoming replica of p its snapshot.
func (c *controller) reviewReachability(p *partition) (isUnreachable bool) {
	r, incoming, now := &p.reachability, p.record.Incoming, c.clock.Now()
	if r.learnerID != incoming.ReplicaId {
		r.learnerID, r.failedStoreIDs, r.reporter = incoming.ReplicaId, nil, nil
	}
	if !p.hasLeader() || !c.isReplicaLive(p, incoming) || !slices.Contains(p.laggingReplicaIDs, incoming.ReplicaId) {
		r.reporter = nil
		return false
	}
	if r.reporter != p.leader {
		r.reporter, r.reportTime = p.leader, now
	}
	if now-r.reportTime < unreachableTimeout {
		return false
	}
	if !slices.Contains(r.failedStoreIDs, p.leader.getID()) {
		r.failedStoreIDs = append(r.failedStoreIDs, p.leader.getID())
		c.logger.Warn("a leader cannot reach the target of a move; check the network between them", "partition_id", p.record.Id,
			"leader", p.leader.Record.Name, "target", c.servers[incoming.StoreId].Record.Name)
	}
	if c.findUntriedLeader(p) != nil && now-r.reportTime < unreachableTimeout+2*transferTimeout {
		return false
	}
	r.excludedStoreIDs, r.exclusionEnd = append(c.listUnreachableTargets(p), incoming.StoreId), now+exclusionPeriod
	return true
}

// findUntriedLeader returns the voter that should replace a leader which cannot reach the incoming replica, or nil.
func (c *controller) findUntriedLeader(p *partition) *pb.GroupMember {
	r := &p.reachability
	if r.learnerID != p.record.Incoming.ReplicaId || r.reporter != p.leader || !slices.Contains(r.failedStoreIDs, p.leader.getID()) {
		return nil
	}
	for _, member := range p.record.Group.Members {
		if !member.IsLearner && c.canReplicaCommit(p, member) && !slices.Contains(r.failedStoreIDs, member.StoreId) {
			return member
		}
	}
	return nil
}

func (c *controller) listUnreachableTargets(p *partition) []uint64 {
	if c.clock.Now() >= p.reachability.exclusionEnd {
		return nil
	}
	return p.reachability.excludedStoreIDs
}
