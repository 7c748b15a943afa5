package multiraft

import (
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// The inbox of a group that is loading or busy drops messages beyond these limits. Raft repairs the loss.
const (
	maxInboxMessages = 4096
	maxInboxBytes    = 16 << 20
)

// followerApplyCount is the number of committed entries that a follower applies together.
const followerApplyCount = 8

// deliver posts a received message of size bytes to its group, which b runs when it finishes.
func (h *Host) deliver(b *groupBatch, m *message, size int) {
	h.counters.messagesReceived.Add(1)
	g := h.GetGroup(m.groupID)
	isRunning := g != nil && g.replicaID == m.to && !g.hasFailed.Load()
	// A deleted replica is silent: it has a successor that the sender does not know. One that loads may never finish, and the
	// sender has lifted its fence against it.
	if m.kind == kindQuery && m.flags&flagRequestsLogEnd != 0 && (!isRunning || !g.isLoaded.Load()) && !h.store.IsReplicaDeleted(m.groupID, m.to) {
		reportStoredLogEnd(b, m, g)
	}
	if !isRunning {
		return
	}
	g.mutex.Lock()
	if len(g.inbox.messages) >= maxInboxMessages || g.inboxBytes >= maxInboxBytes {
		g.mutex.Unlock()
		return
	}
	g.inbox.messages = append(g.inbox.messages, m)
	g.inboxBytes += size
	if g.claimAndUnlock() && !h.config.Transport.Defer(&g.task) {
		b.groups = append(b.groups, g)
	}
}

// step processes one received message.
func (g *Group) step(b *groupBatch, m *message) {
	sender := g.resolveSender(m)
	if sender == nil {
		g.host.counters.messagesRejected.Add(1)
		return
	}
	switch m.kind {
	case raftpb.MsgApp, raftpb.MsgSnap, raftpb.MsgHeartbeat:
		g.stepFromLeader(b, m)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		g.stepResponse(sender, m)
	case raftpb.MsgPreVote, raftpb.MsgVote:
		g.stepVoteRequest(b, sender, m)
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		g.stepRaft(&m.raft)
		g.advance(b) // A new leader must know its role before it examines a response.
		g.learnCommitIndex(b, m)
	case raftpb.MsgTimeoutNow:
		g.stepTimeoutNow(b, m)
	case kindQuery:
		switch {
		case m.flags&(flagRequestsLogEnd|flagLogEnd) != 0:
			g.stepLogEnd(b, sender, m)
		case m.flags&(flagRequestsWritableQuorum|flagWritableQuorum) != 0:
			g.stepWritableQuorum(b, sender, m)
		default:
			g.stepQuery(b, sender, m)
		}
	case kindStepDown:
		g.handleStepDown(m)
	}
}

// stepRaft ignores the library's errors, which only say that it dropped a message from a non-member.
func (g *Group) stepRaft(m *raftpb.Message) { _ = g.raw.Step(m) }

func (g *Group) stepFromLeader(b *groupBatch, m *message) {
	if m.kind == raftpb.MsgHeartbeat && g.hasSteppedAppend {
		g.advance(b)
	}
	if m.term >= g.term {
		g.observeLeader(m.flags&flagQuiesce != 0)
		g.ConfirmMembership()
		g.observeLeaderLog(m)
		if m.kind == raftpb.MsgHeartbeat && m.commit > g.lastIndex {
			// The commit index of a heartbeat is at most what this replica has acknowledged as durable.
			g.host.store.ReportOldDisk(fmt.Sprintf("replica %d of group %d acknowledged log index %d, but its log ends at %d",
				g.replicaID, g.id, m.commit, g.lastIndex))
			return
		}
	}
	if m.kind != raftpb.MsgHeartbeat {
		if len(m.raft.Entries) > 0 && g.host.refusesEntries() {
			return
		}
		g.deferCommit(m)
		g.hasSteppedAppend = true
		g.owesAppendResponse = g.owesAppendResponse || m.flags&flagCommitOnly == 0
	}
	g.stepRaft(&m.raft)
	if g.leadership != nil && m.term > g.term {
		// The library would forward a ReadIndex or a transfer to the new leader, so the role must change first.
		g.handleReady(b)
	}
}

// deferCommit hides the commit index of an append until followerApplyCount entries can apply or a tick has passed.
// A follower answers no request from its state. See journal/peak-latency.md.
func (g *Group) deferCommit(m *message) {
	if !g.isCommitDue && !g.host.config.AppliesPromptly && !g.needsCatchUp.Load() && m.commit < g.commitIndex+followerApplyCount && mayDeferCommit(m.raft.Entries) {
		m.commit = min(m.commit, g.commitIndex)
	} else {
		g.isCommitDue = false
	}
}

// mayDeferCommit excludes large appends, since a long apply delays acknowledgements. It also excludes a change of
// members. A replica that stores one must know that the previous change is committed, or it could campaign with a
// configuration that is two changes old.
func mayDeferCommit(entries []*raftpb.Entry) bool {
	return len(entries) > 0 && sumDataBytes(entries) <= maxInlineBytes/followerApplyCount &&
		!slices.ContainsFunc(entries, isMemberChange)
}

func (g *Group) stepResponse(sender *member, m *message) {
	if g.leadership != nil && m.term == g.term && !sender.isUnlisted {
		context := m.raft.Context
		if m.index > g.lastIndex || len(context) == 8 && binary.LittleEndian.Uint64(context) > g.leadership.reads.lastContext {
			g.host.counters.messagesRejected.Add(1)
			return
		}
		if m.kind == raftpb.MsgAppResp && !m.isRejection {
			if m.index > sender.matchIndex {
				sender.matchIndex, sender.hasProgressed, sender.refusesSnapshot = m.index, true, false
			}
			g.finishTiming(sender)
		} else {
			g.isRepairing = true
		}
		sender.isQuiescent, sender.respondingRun = m.flags&flagQuiesce != 0, sender.peer.restartCount.Load()
		sender.durableVersion = max(sender.durableVersion, m.configurationVersion)
		// Only a replica that supports this leader states its configuration version.
		if sender.withholdsSupport = m.configurationVersion == 0; !sender.withholdsSupport {
			sender.withholdingTicks = 0
			sender.refusesConfirmations.Store(false)
		}
		if m.kind == raftpb.MsgAppResp && !m.isRejection && m.index > g.leadership.syncedIndex {
			sender.earlyResponse = m
			g.stepEarlyResponse(sender)
			return
		}
		if m.kind == raftpb.MsgAppResp && !m.isRejection {
			sender.countedIndex = max(sender.countedIndex, m.index)
		}
	}
	g.stepRaft(&m.raft)
}

// stepEarlyResponse counts the acknowledgement of sender up to the leader's synced index. A follower whose disk is
// rolled back asks the others for their logs, so an entry may commit only when the leader can no longer lose it.
func (g *Group) stepEarlyResponse(sender *member) {
	m, index := sender.earlyResponse, min(sender.matchIndex, g.leadership.syncedIndex)
	if m == nil || index <= sender.countedIndex {
		return
	}
	if index == sender.matchIndex {
		sender.earlyResponse = nil
	}
	m.index, sender.countedIndex = index, index
	g.stepRaft(&m.raft)
}

// observeOwnAppend handles the leader's acknowledgement of its own write.
func (g *Group) observeOwnAppend(response *raftpb.Message) {
	if g.leadership == nil || response.GetType() != raftpb.MsgAppResp || response.GetTerm() != g.term {
		return
	}
	g.leadership.syncedIndex = response.GetIndex()
	for _, m := range g.members {
		g.stepEarlyResponse(m)
	}
}

// send queues a message of the library. One that is not urgent waits for the next write to its peer,
// at most until the next heartbeat between the stores. The cached role must be current.
func (g *Group) send(b *groupBatch, m *raftpb.Message) {
	recipient := g.getMember(m.GetTo())
	if recipient == nil {
		return
	}
	e, isUrgent := envelope{groupID: g.id}, true
	switch m.GetType() {
	case raftpb.MsgApp:
		recipient.isQuiescent, recipient.quiesceWaitTicks = false, 0
		if len(m.Entries) > 0 && g.holdAppend(b, recipient, m) {
			return
		}
		if len(m.Entries) == 0 && !g.isRepairing {
			// The next append or heartbeat carries the commit index, and the follower applies in that round.
			if l := g.leadership; l != nil && l.change == nil && g.transfer == nil {
				return
			}
			e.flags, isUrgent = flagCommitOnly, false
		}
	case raftpb.MsgHeartbeat:
		switch l := g.leadership; {
		case l == nil:
			return
		case len(m.Context) == 8:
			l.reads.lastContext = binary.LittleEndian.Uint64(m.Context)
		case l.isTicking && recipient.hasProgressed:
			return // Appends are reaching the member.
		case !g.isIdle():
		case l.isTicking && (recipient.isQuiescent && l.tickCount%quorumProbeTicks != 0 || recipient.quiesceWaitTicks > 0):
			return
		default:
			e.flags, isUrgent = flagQuiesce, !l.isTicking
		}
		recipient.isQuiescent, recipient.quiesceWaitTicks = false, 0
		if e.flags == flagQuiesce {
			recipient.quiesceWaitTicks = quiesceRetryTicks
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if !g.mayServe(m.GetTerm()) {
			g.withholdSupport(m)
		} else if m.GetTerm() == g.term && m.GetTo() == g.leaderID {
			e.configurationVersion = g.durableVersion
			if g.election.isQuiescent && m.GetType() == raftpb.MsgHeartbeatResp {
				e.flags, isUrgent = flagQuiesce, false
			}
		}
	case raftpb.MsgPreVote:
		g.attachAppliedEntry(m)
	case raftpb.MsgVote:
		g.attachAppliedEntry(m)
		g.election.campaignAt = g.host.clock.Now() + 2*g.election.getBackoff() // The votes need a sync.
		g.startSlowElectionTimeout()
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		g.attachAppliedEntry(m)
		g.observeOwnVote(!m.GetReject())
	case raftpb.MsgTimeoutNow:
		if g.transfer == nil {
			return
		}
		m.Context = g.transfer.handover
	case raftpb.MsgSnap:
		g.queueSnapshot(recipient)
		return
	}
	g.sendHeldAppend(b, recipient)
	recipient.peer.queueMessage(e, m)
	if isUrgent {
		b.markForFlush(recipient.peer)
	}
}

// sendControl queues a kindQuery or kindStepDown message.
func (g *Group) sendControl(b *groupBatch, recipient *member, kind raftpb.MessageType, term uint64) {
	recipient.peer.queueMessage(envelope{groupID: g.id},
		&raftpb.Message{Type: &kind, To: &recipient.id, From: &g.replicaID, Term: &term})
	b.markForFlush(recipient.peer)
}
