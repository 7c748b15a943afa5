package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// After a reboot, nothing on a machine shows whether its disk has lost entries that it acknowledged. Each such entry
// that was committed is also in the log of another voter. So a replica asks the other voters where their logs end, and
// until it has applied that much, it helps to elect only a log that is at least as recent as theirs.

// logPosition is the last entry of a log. The zero value stands for a replica that has no usable log.
type logPosition struct{ term, index uint64 }

func (p logPosition) isBefore(other logPosition) bool {
	return p.term < other.term || p.term == other.term && p.index < other.index
}

// getLogEnd requires that the library has no Ready.
func (g *Group) getLogEnd() logPosition {
	term, _ := (*logStorage)(g).Term(g.lastIndex) // The last term is never compacted.
	return logPosition{term, g.lastIndex}
}

// mayElect reports whether this replica may vote for a candidate, or be one, whose log ends at logEnd.
func (g *Group) mayElect(logEnd logPosition) bool {
	return !g.needsCatchUp.Load() || g.coversOtherVoters(logEnd)
}

func (g *Group) mayVoteFor(request *message) bool {
	return g.mayElect(logPosition{request.logTerm, request.index})
}

// isLogEndAwaited excludes a store that was erased, and one of the first release, which cannot answer. The latter has
// at least compared this store's sequence with its own record before it connected.
func (m *member) isLogEndAwaited() bool {
	return m.isVoter() && m.logEnd == nil && !m.peer.cannotReportLogEnd.Load()
}

// coversOtherVoters reports whether no voter has reported a later entry than position, and the voters that have not
// answered could not have committed an entry together with this replica.
func (g *Group) coversOtherVoters(position logPosition) bool {
	silentCount := 0
	for _, m := range g.members {
		if m.isLogEndAwaited() {
			silentCount++
		} else if m.isVoter() && m.logEnd != nil && !m.peer.cannotReportLogEnd.Load() && position.isBefore(*m.logEnd) {
			return false
		}
	}
	return silentCount == 0 || silentCount < countVoters(g.descriptor)/2
}

// reviewCatchUp uses the applied entry, which is durable.
func (g *Group) reviewCatchUp() {
	if g.needsCatchUp.Load() && g.coversOtherVoters(logPosition{g.appliedTerm, g.appliedIndex}) {
		g.needsCatchUp.Store(false)
	}
}

// isAwaitingLogEnd reports whether a query to a live voter may need a repetition.
func (g *Group) isAwaitingLogEnd() bool {
	return g.needsCatchUp.Load() && slices.ContainsFunc(g.members, func(m *member) bool { return m.isLogEndAwaited() && m.peer.isLive() })
}

// queryLogEnds asks every voter again while there is no leader, since one may have failed after its answer.
func (g *Group) queryLogEnds(b *burst) {
	if !g.needsCatchUp.Load() {
		return
	}
	for _, m := range g.members {
		if m.isVoter() && m.peer.isLive() && !m.peer.cannotReportLogEnd.Load() && (m.logEnd == nil || g.leaderID == raft.None) {
			m.peer.queueMessage(envelope{groupID: g.id, flags: flagRequestsLogEnd},
				&raftpb.Message{Type: kindQuery.Enum(), To: &m.id, From: &g.replicaID})
			b.markForFlush(m.peer)
		}
	}
}

func (g *Group) stepLogEnd(b *burst, sender *member, m *message) {
	if m.flags&flagLogEnd != 0 {
		sender.logEnd = &logPosition{m.logTerm, m.index}
		return
	}
	g.advance(b)
	reportLogEnd(b, m, g.getLogEnd())
}

func reportLogEnd(b *burst, request *message, logEnd logPosition) {
	request.sender.queueMessage(envelope{groupID: request.groupID, flags: flagLogEnd},
		&raftpb.Message{Type: kindQuery.Enum(), To: &request.from, From: &request.to, LogTerm: &logEnd.term, Index: &logEnd.index})
	b.markForFlush(request.sender)
}

// reviewCatchUp tells the store when every replica has caught up, so that a restart in this boot need not ask again.
func (h *Host) reviewCatchUp() {
	if h.store.NeedsCatchUp() && !slices.ContainsFunc(h.Groups(), func(g *Group) bool { return g.needsCatchUp.Load() }) {
		h.store.MarkCaughtUp()
	}
}
