package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// With more than three voters, a catch-up can end while one is silent. That one may be a leader or a candidate that holds
// an acknowledgement or a vote which the disk has lost, and could add that of a voter which has already answered. So the
// replica first moves itself and the others to a new term, the fence, and counts only answers from there on. No leader's
// term is above those of the first answers, and no candidate's above the fence, in which the replica abstains.

// fenceDelayTicks is how long the last voters get to answer, since a fence costs an election.
const fenceDelayTicks = 5

// recordDelayTicks is how long the managers get to state their records of peer fences, which a term fence would void.
const recordDelayTicks = 30

// termFence is the state of a replica that catches up.
type termFence struct {
	// term is 0 until the fence is set.
	term        uint64
	waitedTicks int
}

// needsFence reports whether a voter is silent, and the answers do not exclude it from their terms, or whether the record
// of a lost peer fence may still hold.
func (g *Group) needsFence() bool {
	return g.fence.term == 0 && (g.host.AwaitsRecordedFences() ||
		slices.ContainsFunc(g.members, g.isLogEndAwaited) || slices.ContainsFunc(g.listRecordedVoters(), g.isUnknownVoter))
}

// isFenceDue reports whether the catch-up awaits nothing but the fence.
func (g *Group) isFenceDue() bool {
	return g.needsCatchUp.Load() && g.needsFence() && !g.hasSilentQuorum()
}

func (g *Group) tickFence(b *groupBatch) {
	if g.fence.waitedTicks++; !g.isFenceDue() {
		g.fence.waitedTicks = 0
	}
	if g.fence.waitedTicks < fenceDelayTicks || g.fence.waitedTicks < recordDelayTicks && g.host.AwaitsRecordedFences() {
		return
	}
	for _, m := range g.members {
		m.logEnd, m.stableTerm = nil, 0 // First, or the answers from before the fence would let the replica serve in its term.
	}
	g.fence.term = g.term + 1
	g.adoptTerm(b, g.fence.term)
	g.abstain(b)
}

// precedesFence reports whether the sender of an answer could still support a silent voter. Term 0 means that it has no log.
func (g *Group) precedesFence(answer *message) bool {
	return answer.term != 0 && answer.term < g.fence.term
}

// sendFence moves m to the term of the fence, if it is in an earlier one.
func (g *Group) sendFence(m *member) {
	if g.fence.term != 0 && m.logEnd == nil {
		g.sendTerm(m, g.fence.term)
	}
}

func (g *Group) sendTerm(m *member, term uint64) {
	m.peer.queueMessage(envelope{groupID: g.id}, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), To: &m.id, From: &g.replicaID, Term: &term})
}

// adoptTerm makes the replica a follower in term, if that is a later one, as any response of that term does.
func (g *Group) adoptTerm(b *groupBatch, term uint64) {
	if term > g.term {
		g.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), To: &g.replicaID, From: new(raft.LocalAppendThread), Term: &term})
		g.advance(b)
	}
}
