package multiraft

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// A rebooted replica needs an answer from each quorum with which it may have committed an entry. A peer fence removes that
// need for a voter that was already down: this store refuses all connections to it, and then waits until the other voters have
// everything that the two could have committed. The group is then covered. The agent records both facts at the managers.
// A record holds only while those voters have its term and its members, so a new term voids it without the managers.
// See journal/peer-fences.md.

// minFencedGroupSize is the only count of voters that is recorded below cluster version 4.
const minFencedGroupSize = 3

var errFenced = errors.New("the peer is fenced")

// peerFences is the state of a host.
type peerFences struct {
	// contacts has a key for each fenced store. Host.mutex guards it and onReturn.
	contacts map[uint64]fencedContact
	onReturn func()
	// mayBeIncomplete is true while the disk may have lost a fence of which the managers have a record. A catch-up
	// then voids all such records by a term fence.
	mayBeIncomplete atomic.Bool
	// recorded holds the argument of SetRecordedFences, or is nil.
	recorded atomic.Pointer[map[coveredPeer]*pb.CoveredGroup]
}

// fencedContact describes the refused connections of the last run of a fenced store.
type fencedContact struct {
	startSequence       uint64
	firstTime, lastTime time.Duration
	// isNew is true if the store has connected since TakeReturnedPeers.
	isNew bool
}

type coveredPeer struct{ groupID, storeID uint64 }

// InitializeFences must precede Start. mayBeIncomplete is true if the store needs a catch-up. onReturn must not block;
// it is called when TakeReturnedPeers has a new result.
func (h *Host) InitializeFences(storeIDs []uint64, mayBeIncomplete bool, onReturn func()) {
	h.mutex.Lock()
	h.fences.onReturn = onReturn
	h.mutex.Unlock()
	h.fences.mayBeIncomplete.Store(mayBeIncomplete)
	h.SetFences(storeIDs)
}

// AwaitsRecordedFences reports whether the store needs a catch-up, and SetRecordedFences has not been called.
func (h *Host) AwaitsRecordedFences() bool { return h.fences.mayBeIncomplete.Load() }

// SetRecordedFences lets the catch-up skip the peers of recorded in their covered groups. recorded has the fences against
// this store, and its own, which must have been passed to SetFences. It must have been read linearizably in this run.
func (h *Host) SetRecordedFences(recorded []*pb.PeerFence) {
	covered := map[coveredPeer]*pb.CoveredGroup{}
	for _, fence := range recorded {
		for _, group := range fence.Groups {
			key := coveredPeer{group.GroupId, fence.PeerStoreId}
			covered[key] = SelectLaterCoverage(covered[key], group)
		}
	}
	h.fences.recorded.Store(&covered)
	h.fences.mayBeIncomplete.Store(false)
	h.wakeCatchUps()
}

// SelectLaterCoverage accepts nil.
func SelectLaterCoverage(a, b *pb.CoveredGroup) *pb.CoveredGroup {
	if cmp.Or(cmp.Compare(a.GetTerm(), b.GetTerm()), cmp.Compare(a.GetConfigurationVersion(), b.GetConfigurationVersion())) < 0 {
		return b
	}
	return a
}

// SetFences replaces the fenced stores. After its return, no message is sent to them.
func (h *Host) SetFences(storeIDs []uint64) {
	var dropped []*connection
	h.mutex.Lock()
	previous := h.fences.contacts
	h.fences.contacts = map[uint64]fencedContact{}
	for _, storeID := range storeIDs {
		h.fences.contacts[storeID] = previous[storeID]
	}
	for storeID, p := range h.peers {
		if _, isFenced := h.fences.contacts[storeID]; isFenced {
			p.mutex.Lock()
			if p.connection != nil {
				dropped = append(dropped, p.connection)
				p.dropConnectionLocked(h.clock.Now(), h.clock.Now())
			}
			p.mutex.Unlock()
		} else if _, wasFenced := previous[storeID]; wasFenced {
			p.mutex.Lock()
			p.dialBackoff = 0
			p.scheduleDialLocked(h.clock.Now())
			p.mutex.Unlock()
			h.signalLiveness()
		}
	}
	h.mutex.Unlock()
	for _, c := range dropped {
		_ = c.stream.Close()
	}
}

func (h *Host) refusePeer(remote *rpc.Peer) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.refusePeerLocked(remote)
}

// refusePeerLocked reports whether a new connection to remote must be closed, and notes that the store is reachable.
func (h *Host) refusePeerLocked(remote *rpc.Peer) bool {
	previous, isFenced := h.fences.contacts[remote.StoreID]
	if !isFenced {
		return false
	}
	now := h.clock.Now()
	contact := fencedContact{startSequence: remote.StartSequence, firstTime: now, lastTime: now, isNew: true}
	if previous.startSequence == remote.StartSequence {
		contact.firstTime = previous.firstTime
	}
	if h.fences.contacts[remote.StoreID] = contact; !previous.isNew {
		h.fences.onReturn()
	}
	return true
}

// TakeReturnedPeers returns, by store id, the fenced stores that were reachable since the last call, and for how long each is
// known to have run.
func (h *Host) TakeReturnedPeers() map[uint64]time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	uptimes := map[uint64]time.Duration{}
	for storeID, contact := range h.fences.contacts {
		if contact.isNew {
			contact.isNew = false
			uptimes[storeID], h.fences.contacts[storeID] = contact.lastTime-contact.firstTime, contact
		}
	}
	return uptimes
}

// HasLivePeer reports whether any store is connected.
func (h *Host) HasLivePeer() bool { return slices.ContainsFunc(h.listPeers(), (*peer).isLive) }

// ListDownPeers returns the unreachable stores that share groups with this one.
func (h *Host) ListDownPeers() (storeIDs []uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for storeID, p := range h.peers {
		if p.isDown() && len(p.groups) > 0 {
			storeIDs = append(storeIDs, storeID)
		}
	}
	return storeIDs
}

// ListSharedGroups returns the local replicas whose stored descriptor has a member on storeID, also those that have failed.
func (h *Host) ListSharedGroups(storeID uint64) []*Group {
	return slices.DeleteFunc(h.Groups(), func(g *Group) bool { return findMemberByStore(g.GetLatestDescriptor(), storeID) == nil })
}

// isCoverable is false for a joint configuration.
func isCoverable(descriptor *pb.GroupDescriptor) bool {
	return countVoters(descriptor) >= minFencedGroupSize && FindOutgoingVoter(descriptor) == nil
}

func isVoterStore(descriptor *pb.GroupDescriptor, storeID uint64) bool {
	member := findMemberByStore(descriptor, storeID)
	return member != nil && !member.IsLearner
}

// IsCoverable reports whether the voters are this replica, one on storeID, and at least a third. It does not block.
func (g *Group) IsCoverable(storeID uint64) bool {
	descriptor := g.GetLatestDescriptor()
	return isCoverable(descriptor) && isVoterStore(descriptor, storeID) && isVoterStore(descriptor, g.host.storeID)
}

// MayBeCovered reports whether IsCoverable is true, this replica has caught up, and a voter other than storeID leads. It does not block.
func (g *Group) MayBeCovered(storeID uint64) bool {
	status := g.Status()
	return status.Leader != nil && status.Leader.StoreId != storeID && isVoterStore(status.Descriptor, status.Leader.StoreId) &&
		!g.needsCatchUp.Load() && !g.MayBeDiscarded() && status.Descriptor.ConfigurationVersion == g.GetLatestDescriptor().ConfigurationVersion &&
		g.IsCoverable(storeID)
}

// MayRecordCoverage reports whether every server would void a record of this group before it lifts the fence. It does not block.
func (g *Group) MayRecordCoverage() bool {
	return g.host.config.GetClusterVersion() >= schema.Version4 || countVoters(g.GetLatestDescriptor()) == minFencedGroupSize
}

// CoverageTarget is the end of a leader's log at some time after a fence began. The zero value means that none is set.
type CoverageTarget struct{ term, index, configurationVersion uint64 }

// CheckCoverage returns the term and the configuration in which the group is covered, or nil. The store storeID must have
// been fenced since before the first call with target.
//
// Another voter that leads has synced its term, and every entry that is ever committed in an earlier one. If this replica
// leads, a quorum without storeID must have acknowledged the whole log as of some time after the fence.
func (g *Group) CheckCoverage(ctx context.Context, storeID uint64, target *CoverageTarget) (covered *pb.CoveredGroup) {
	_ = g.execute(ctx, func(b *groupBatch) error { // After an error, the group is not covered.
		g.advance(b)
		status, version := g.Status(), g.descriptor.ConfigurationVersion
		if !g.MayBeCovered(storeID) || status.Term != g.term || status.Leader.ReplicaId != g.leaderID || status.Descriptor.ConfigurationVersion != version {
			return nil
		}
		if target.term != g.term || target.configurationVersion != version {
			*target = CoverageTarget{g.term, g.lastIndex, version}
		}
		if g.leadership == nil || IsQuorum(g.descriptor, func(voter *pb.GroupMember) bool {
			m := g.getMember(voter.ReplicaId)
			return m == nil || m.peer.storeID != storeID && m.matchIndex >= target.index // nil is this replica.
		}) {
			covered = &pb.CoveredGroup{GroupId: g.id, ConfigurationVersion: version, Term: g.term}
		}
		return nil
	})
	return covered
}

// EndTerm moves the replica and the reachable voters to the next term, if it is still in term. That costs an election.
func (g *Group) EndTerm(ctx context.Context, term uint64) {
	_ = g.execute(ctx, func(b *groupBatch) error { // The caller observes the term.
		if g.advance(b); g.term != term {
			return nil
		}
		g.adoptTerm(b, term+1)
		for _, m := range g.members {
			g.sendTerm(m, term+1)
			b.markForFlush(m.peer)
		}
		return nil
	})
}

// getCoveredTerm returns the term of the record of a fence between this store and m in the applied configuration, or 0.
func (g *Group) getCoveredTerm(m *member) uint64 {
	recorded := g.host.fences.recorded.Load()
	if recorded == nil || !g.isVoter || !m.isVoter() || !isCoverable(g.descriptor) {
		return 0
	}
	if record := (*recorded)[coveredPeer{g.id, m.peer.storeID}]; record.GetConfigurationVersion() == g.descriptor.ConfigurationVersion {
		return record.Term
	}
	return 0
}

func (g *Group) hasCoveredVoter() bool {
	return slices.ContainsFunc(g.members, func(m *member) bool { return g.getCoveredTerm(m) != 0 })
}

// hasStableAnswer reports whether the voter m has answered in the applied configuration, and has no later change of members.
// With other voters, the two ends of a fence could have committed an entry through a new leader. Only a query that follows the
// read of the records asks for flagStableMembers.
func (g *Group) hasStableAnswer(m *member) bool {
	return m.isVoter() && m.stableTerm != 0 && m.reportedVersion == g.descriptor.ConfigurationVersion && !g.hasLostLog(m)
}

// skipCoveredVoters makes the catch-up skip the voters without a stable answer, if the others form a quorum with this replica,
// and each has a record in the highest term of those answers. It returns that term, or 0. One record is not enough for two
// silent voters, since the one without a fence could have led both the other and this replica.
func (g *Group) skipCoveredVoters() (term uint64) {
	var silent []*member
	for _, m := range g.members {
		switch {
		case m.isSkipped:
			return 0
		case g.hasStableAnswer(m):
			term = max(term, m.stableTerm)
		case m.isVoter():
			silent = append(silent, m)
		}
	}
	if len(silent) == 0 || 2*len(silent) >= countVoters(g.descriptor) || slices.ContainsFunc(silent, func(m *member) bool { return g.getCoveredTerm(m) != term }) {
		return 0
	}
	for _, m := range silent {
		m.isSkipped = true
	}
	return term
}

// hasStableMembers reports whether the log has no unapplied change of members. It is false if that needs a long read.
func (g *Group) hasStableMembers() bool {
	if g.appliedIndex >= g.lastIndex {
		return true
	}
	entries, err := g.replica.Entries(g.appliedIndex+1, g.lastIndex+1, readAheadBytes)
	return err == nil && uint64(len(entries)) == g.lastIndex-g.appliedIndex && !slices.ContainsFunc(entries, isMemberChange)
}
