package multiraft

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	maxMembers         = 32
	maxUnlistedMembers = 4
)

// member is another replica of a group. Reads use id, peer and the atomic fields without owning the group.
type member struct {
	id          uint64
	description *pb.GroupMember
	peer        *peer
	// isUnlisted is true for a sender that the local descriptor does not list: it was removed, or this
	// replica has not yet applied its addition.
	isUnlisted bool
	// The peer's counters when the group last examined them.
	connectionCount, restartCount uint32
	// isSkipped is true if a peer fence shows that the catch-up needs no answer from the member.
	isSkipped bool
	// logEnd is the last answer to queryLogEnds, or nil.
	logEnd *logPosition
	// reportedVersion is the configuration version in that answer.
	reportedVersion uint64
	// stableTerm is the term in that answer if it has flagStableMembers, or 0.
	stableTerm uint64
	// refusesConfirmations is true from a refused confirmationRequest until the member next supports the leader.
	refusesConfirmations atomic.Bool
	// announcedCommitIndex is the last commit index that SendCommitIndex has sent. awaitsCommitIndex requests another.
	announcedCommitIndex atomic.Uint64
	awaitsCommitIndex    atomic.Bool
	// unsentRead may take more reads while unsentFrameNumber is the peer's frameNumber. peer.mutex guards both.
	unsentRead        *pendingRead
	unsentFrameNumber uint64
	followerState
}

// followerState is what the leader has learned about a member in its term.
type followerState struct {
	matchIndex uint64
	// countedIndex is the part of matchIndex that the library has been given. earlyResponse, or nil, has the rest.
	countedIndex   uint64
	earlyResponse  *message
	durableVersion uint64
	// respondingRun is the peer's restartCount at the last response. After a restart the replica may be loading.
	respondingRun uint32
	// snapshotIndex is the index of a snapshot after which the member still needs the log, or 0.
	snapshotIndex     uint64
	isSendingSnapshot bool
	// refusesSnapshot is true from a refusal until the member takes a snapshot or an entry.
	refusesSnapshot bool
	// withholdsSupport is true if the last response did not support the leader, and withholdingTicks counts the ticks since the first such.
	withholdsSupport bool
	withholdingTicks int
	// hasProgressed is true if matchIndex has risen since the last tick.
	hasProgressed bool
	// quiesceWaitTicks delays the repetition of an unanswered request to quiesce.
	quiesceWaitTicks int
	isQuiescent      bool
	spareState
}

func (m *member) isVoter() bool { return !m.isUnlisted && !m.description.IsLearner }

func (m *member) needsReplication() bool { return !m.isUnlisted && m.peer.isLive() }

func (g *Group) getMember(replicaID uint64) *member {
	for _, m := range g.members {
		if m.id == replicaID {
			return m
		}
	}
	return nil
}

func (g *Group) addMember(description *pb.GroupMember, isUnlisted bool) *member {
	p := g.host.attachPeer(description, g)
	m := &member{id: description.ReplicaId, description: description, peer: p, isUnlisted: isUnlisted,
		connectionCount: p.connectionCount.Load(), restartCount: p.restartCount.Load()}
	g.members = append(g.members, m)
	return m
}

func (g *Group) removeMember(m *member) {
	g.members = slices.DeleteFunc(g.members, func(other *member) bool { return other == m })
	g.host.detachPeer(m.peer, g)
}

// resolveSender returns the member that sent m, or nil if m came from the wrong store.
func (g *Group) resolveSender(m *message) *member {
	if sender := g.getMember(m.from); sender != nil {
		if sender.peer.storeID != m.sender.storeID {
			return nil
		}
		return sender
	}
	unlisted := slices.DeleteFunc(slices.Clone(g.members), func(other *member) bool { return !other.isUnlisted || other.id == g.leaderID })
	if len(unlisted) >= maxUnlistedMembers {
		g.removeMember(unlisted[0])
	}
	return g.addMember(&pb.GroupMember{ReplicaId: m.from, StoreId: m.sender.storeID, Address: m.sender.getAddress()}, true)
}

// setDescriptor makes g.members match an applied descriptor.
func (g *Group) setDescriptor(descriptor *pb.GroupDescriptor) {
	g.descriptor = descriptor
	local := findMemberByID(descriptor, g.replicaID)
	g.isVoter = local != nil && !local.IsLearner && g.appliedIndex > 0
	for _, m := range slices.Clone(g.members) {
		description := findMemberByID(descriptor, m.id)
		switch {
		case description != nil && description.StoreId == m.peer.storeID:
			m.description, m.isUnlisted = description, false
		case description == nil && m.id == g.leaderID:
			m.isUnlisted = true
		default:
			g.removeMember(m)
		}
	}
	for _, description := range descriptor.Members {
		if description != local && g.getMember(description.ReplicaId) == nil {
			g.addMember(description, false)
		}
	}
}

func (g *Group) hasLiveQuorum() bool { return g.hasLiveQuorumOf(g.descriptor) }

// canCommit reports whether the leader's disk works, and the voters that can acknowledge a new entry form a quorum.
func (g *Group) canCommit() bool {
	return !g.host.isDiskDown.Load() && IsQuorum(g.descriptor, func(voter *pb.GroupMember) bool {
		m := g.getMember(voter.ReplicaId)
		return m == nil || m.peer.isLive() && !m.peer.isDiskDown.Load() && !m.refusesSnapshot && !m.isUnsupportive() // nil is this replica.
	})
}

func (g *Group) hasLiveQuorumOf(descriptor *pb.GroupDescriptor) bool {
	return IsQuorum(descriptor, func(voter *pb.GroupMember) bool {
		m := g.getMember(voter.ReplicaId)
		return m == nil || m.peer.isLive() // nil is this replica.
	})
}

func findMemberByID(descriptor *pb.GroupDescriptor, replicaID uint64) *pb.GroupMember {
	for _, description := range descriptor.Members {
		if description.ReplicaId == replicaID {
			return description
		}
	}
	return nil
}

func findMemberByStore(descriptor *pb.GroupDescriptor, storeID uint64) *pb.GroupMember {
	for _, description := range descriptor.Members {
		if description.StoreId == storeID {
			return description
		}
	}
	return nil
}

func countVoters(descriptor *pb.GroupDescriptor) int {
	count := 0
	for _, description := range descriptor.Members {
		if !description.IsLearner {
			count++
		}
	}
	return count
}

func validateDescriptor(descriptor *pb.GroupDescriptor) error {
	if descriptor == nil || slices.Contains(descriptor.Members, nil) {
		return errors.New("group descriptor or one of its members is missing")
	}
	if len(descriptor.Members) > maxMembers || countVoters(descriptor) == 0 {
		return fmt.Errorf("group %d has %d voters among %d members, expected at least 1 among at most %d",
			descriptor.GroupId, countVoters(descriptor), len(descriptor.Members), maxMembers)
	}
	if descriptor.ConfigurationVersion == 0 || descriptor.ConfigurationVersion > maxCounter {
		return fmt.Errorf("group %d has an invalid configuration version %d", descriptor.GroupId, descriptor.ConfigurationVersion)
	}
	for _, m := range descriptor.Members {
		if !isValidReplicaID(m.ReplicaId) || m.StoreId == 0 {
			return fmt.Errorf("group %d has an invalid member: replica %d on store %d", descriptor.GroupId, m.ReplicaId, m.StoreId)
		}
		if findMemberByID(descriptor, m.ReplicaId) != m || findMemberByStore(descriptor, m.StoreId) != m {
			return fmt.Errorf("group %d lists replica %d or store %d twice", descriptor.GroupId, m.ReplicaId, m.StoreId)
		}
	}
	return validateJointConfiguration(descriptor)
}
