package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// After a reboot, nothing on a machine shows whether its disk has lost entries that it acknowledged. Each such entry
// that was committed is also in the log of another voter. So a replica asks the other voters where their logs end, and
// until it has applied that much, it helps to elect only a log that is at least as recent as theirs. The disk may also
// have lost a term and a vote, so the replica takes the terms of the answers, votes for no other in them, and supports no
// leader before it has them.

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

func (g *Group) mayVoteFor(request *message) bool {
	return g.mayVote(logPosition{request.logTerm, request.index}, request.isTransferVote())
}

// isErased reports whether m has lost its store. Another store at its address is no proof, since addresses change. On a
// server, the managers' record of this replica must not list the store of m as current. On a manager, that store must be no member.
func (g *Group) isErased(m *member) bool {
	occupantID, recorded := m.peer.occupantStoreID.Load(), g.host.recordedReplicas.Load()
	if occupantID == 0 || recorded == nil {
		return false
	}
	if record := (*recorded)[g.id]; record != nil {
		return !slices.Contains(record.CurrentMemberIds, m.id)
	}
	return !g.host.config.AwaitsMembershipConfirmation && findMemberByStore(g.descriptor, occupantID) == nil
}

// canReportLogEnd also follows the changes of members that the managers have recorded and this replica has not applied.
func (g *Group) canReportLogEnd(m *member) bool {
	isVoter := m.isVoter() && !g.isRecordedAsRemoved(m) || g.isLaterVoter(m.id)
	return isVoter && !g.isErased(m) && !g.host.isWaived(m.peer.storeID)
}

func (g *Group) isLogEndAwaited(m *member) bool {
	return m.logEnd == nil && !m.isSkipped && g.canReportLogEnd(m)
}

// hasLostLog reports whether the voter m has no log, so that it cannot show what it has acknowledged.
func (g *Group) hasLostLog(m *member) bool {
	return g.isErased(m) || m.logEnd != nil && *m.logEnd == logPosition{}
}

// hasSilentQuorum reports whether the voters that have not answered could have committed an entry, or elected a
// leader, together with this replica and the voters that have lost their logs.
func (g *Group) hasSilentQuorum() bool {
	if g.mayHaveLaterSilentQuorum() {
		return true
	}
	return slices.ContainsFunc(g.members, g.isLogEndAwaited) && IsQuorum(g.descriptor, func(voter *pb.GroupMember) bool {
		m := g.getMember(voter.ReplicaId)
		return m == nil || g.isLogEndAwaited(m) || g.hasLostLog(m) // nil is this replica.
	})
}

// hasEnoughAnswers reports whether the answers include every term and entry that the disk can have lost.
func (g *Group) hasEnoughAnswers() bool { return !g.hasSilentQuorum() && !g.needsFence() }

// coversOtherVoters reports whether enough voters have answered, and none with a later entry than position.
func (g *Group) coversOtherVoters(position logPosition) bool {
	return g.hasEnoughAnswers() && !slices.ContainsFunc(g.members, func(m *member) bool {
		return m.logEnd != nil && g.canReportLogEnd(m) && position.isBefore(*m.logEnd)
	})
}

// withholdSupport reduces a response to what the leader needs to send committed entries. Those may remove a silent voter.
func (g *Group) withholdSupport(response *raftpb.Message) {
	response.Context = nil
	if !response.GetReject() {
		response.Index = new(min(response.GetIndex(), g.commitIndex))
	}
}

// reviewCatchUp uses the applied entry, which is durable.
func (g *Group) reviewCatchUp() {
	switch {
	case !g.needsCatchUp.Load():
	case g.host.isDiskCurrent.Load() || g.coversOtherVoters(logPosition{g.appliedTerm, g.appliedIndex}):
		g.needsCatchUp.Store(false)
	default:
		g.publishAwaitedStores()
	}
}

// needsAnswer is also true if the answer of m has preceded the read of a record that the catch-up needs.
func (g *Group) needsAnswer(m *member) bool {
	return m.logEnd == nil || g.hasLostLog(m) || g.hasCoveredVoter() && !g.hasStableAnswer(m) && !g.hasEnoughAnswers()
}

// isAwaitingLogEnd reports whether a query to a live voter may need a repetition.
func (g *Group) isAwaitingLogEnd() bool {
	return g.needsCatchUp.Load() && slices.ContainsFunc(g.members, func(m *member) bool {
		return g.canReportLogEnd(m) && g.needsAnswer(m) && m.peer.isLive()
	})
}

// queryLogEnds asks every voter again while there is no leader, since one may have failed after its answer. The
// frame of a query has a sequence that no copy of this disk has reached.
func (g *Group) queryLogEnds(b *groupBatch) {
	if !g.needsCatchUp.Load() || !g.host.store.HasSyncedInThisRun() {
		return
	}
	for _, m := range g.members {
		if g.canReportLogEnd(m) && m.peer.isLive() && (g.needsAnswer(m) || g.leaderID == raft.None) {
			g.sendFence(m)
			e := envelope{groupID: g.id, flags: flagRequestsLogEnd}
			if g.hasCoveredVoter() {
				e.flags |= flagStableMembers
			}
			if g.host.acceptsUnwitnessedAnswers.Load() {
				e.flags |= flagAcceptsUnwitnessed
			}
			m.peer.queueMessage(e,
				&raftpb.Message{Type: kindQuery.Enum(), To: &m.id, From: &g.replicaID})
			b.markForFlush(m.peer)
		}
	}
}

// mayAnswerQueries reports whether this store has synced the sequence of the first query for a log end on c. A copy of the
// sender's disk, which may be on a machine that has not rebooted, is then refused. The sender repeats dropped queries.
func (c *connection) mayAnswerQueries() bool {
	if !c.hasQuery {
		c.hasQuery = true
		c.host.store.SyncWitnessed(func() { c.isQueryWitnessed.Store(true) })
	}
	return c.isQueryWitnessed.Load()
}

// AcceptUnwitnessedAnswers lets voters whose disks are down answer the catch-up. Like a voter that a peer fence skips, they may
// forget this run. So the store must not have moved, and the managers must have seen its claim of a clean shutdown, if it has one.
func (h *Host) AcceptUnwitnessedAnswers() { h.acceptsUnwitnessedAnswers.Store(true) }

func (h *Host) mayAnswerWithoutSync(query *message) bool {
	return query.flags&flagAcceptsUnwitnessed != 0 && h.isDiskDown.Load()
}

// answerLogEndQuery states no term that a crash could undo. The sender repeats a query that gets no answer.
func (g *Group) answerLogEndQuery(b *groupBatch, query *message) {
	logEnd := g.getLogEnd()
	switch isDiskDown := g.host.mayAnswerWithoutSync(query); {
	case isDiskDown && g.leadership == nil:
		// It has acknowledged no later entry, and could not lead with one. A leader may yet commit its own with lost acknowledgements.
		logEnd = g.durableLogEnd
	case g.durableTerm < g.term:
		return
	}
	reportLogEnd(b, query, logEnd, min(g.term, g.durableTerm), g.descriptor, query.flags&flagStableMembers != 0 && g.hasStableMembers())
}

func (g *Group) stepLogEnd(b *groupBatch, sender *member, m *message) {
	g.advance(b)
	if m.flags&flagLogEnd == 0 {
		g.answerLogEndQuery(b, m)
		return
	}
	if !g.needsCatchUp.Load() || g.precedesFence(m) {
		return
	}
	isFirstAnswer := sender.logEnd == nil
	sender.logEnd, sender.reportedVersion = &logPosition{m.logTerm, m.index}, m.configurationVersion
	if sender.stableTerm = 0; m.flags&flagStableMembers != 0 {
		sender.stableTerm = m.term
	}
	coveredTerm := g.skipCoveredVoters()
	g.adoptTerm(b, m.term)
	// The first answer covers the votes before the reboot. With later ones, a candidate could be refused in every term.
	if (isFirstAnswer && m.term == g.term || coveredTerm == g.term) && g.term > initialTerm {
		g.abstain(b)
	}
}

// abstain stores a vote for this replica in the current term, unless it has a vote. The disk may have lost one.
func (g *Group) abstain(b *groupBatch) {
	if state := g.raw.BasicStatus(); state.GetVote() != raft.None {
		return
	}
	g.queryLeader(b) // The library votes only without a leader. The heartbeat that answers this query restores it.
	_ = g.raw.ForgetLeader()
	logEnd := g.getLogEnd()
	g.stepRaft(&raftpb.Message{Type: raftpb.MsgVote.Enum(), To: &g.replicaID, From: &g.replicaID, Term: new(g.term),
		LogTerm: &logEnd.term, Index: &logEnd.index})
	g.advance(b)
}

// reportStoredLogEnd answers request for a replica that is absent, loading or failed. g is the local replica of the group, or
// nil. Unless it is damaged, a failed replica may be loaded again, and may hold the only copy of a committed entry.
func reportStoredLogEnd(b *groupBatch, request *message, g *Group) {
	if g == nil || g.replicaID != request.to || g.isDamaged.Load() {
		reportLogEnd(b, request, logPosition{}, 0, nil, false)
		return
	}
	hardState, _, _ := g.replica.InitialState()
	lastIndex, _ := g.replica.LastIndex()
	// Term fails only if a reload or a deletion has changed the log since. The sender repeats request.
	if lastTerm, err := g.replica.Term(lastIndex); err == nil {
		reportLogEnd(b, request, logPosition{lastTerm, lastIndex}, hardState.GetTerm(), g.replica.Descriptor(), false)
	}
}

func reportLogEnd(b *groupBatch, request *message, logEnd logPosition, term uint64, descriptor *pb.GroupDescriptor, hasStableMembers bool) {
	e := envelope{groupID: request.groupID, flags: flagLogEnd, configurationVersion: descriptor.GetConfigurationVersion()}
	if hasStableMembers {
		e.flags |= flagStableMembers
	}
	request.sender.queueMessage(e,
		&raftpb.Message{Type: kindQuery.Enum(), To: &request.from, From: &request.to, Term: &term, LogTerm: &logEnd.term, Index: &logEnd.index})
	b.markForFlush(request.sender)
}

// reviewCatchUp tells the store which groups have yet to catch up, so that the others need not ask again in this boot.
func (h *Host) reviewCatchUp() {
	recorded := h.recordedReplicas.Load()
	if !h.store.NeedsCatchUp() || recorded == nil {
		return
	}
	groupIDs := h.listMissingReplicas(*recorded)
	for _, g := range h.Groups() {
		// EndCatchUp sets isDiskCurrent before it ends the catch-up of a group.
		if needsCatchUp, isCurrent := g.needsCatchUp.Load(), h.isDiskCurrent.Load(); isCurrent && !g.isAcceptedByQuorum() || !isCurrent && needsCatchUp {
			groupIDs = append(groupIDs, g.id)
		}
	}
	h.store.LimitCatchUp(groupIDs)
}
