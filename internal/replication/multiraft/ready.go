package multiraft

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mulberry-render-works/rangefs/internal/replication/store"
)

// pendingWrite is what follows when a write becomes durable. Writes complete in order.
type pendingWrite struct {
	responses []*raftpb.Message
	// configurationVersion is not 0 if the write makes that version durable.
	configurationVersion uint64
	// term is not 0 if the write stores a hard state.
	term uint64
	// logEnd is not zero if the write stores entries or a snapshot.
	logEnd logPosition
}

// advance runs the library until it has nothing to do. Messages go out before entries apply, so
// that the next entry replicates while this one executes. In a round, it returns between two applies if the inbox has work.
func (g *Group) advance(b *groupBatch) {
	for hasApplied := false; ; {
		if g.leadership != nil {
			g.proposeWaiting(b)
			g.advanceReads()
			g.advanceTransfer()
		}
		if g.raw.HasReady() {
			g.handleReady(b)
			continue
		}
		g.hasSteppedAppend, g.isRepairing = false, false
		for _, response := range g.responses {
			g.send(b, response)
		}
		g.responses = clearSlice(g.responses)
		if len(g.committed) == 0 || hasApplied && b.isInRound && g.hasInput() || !g.applyCommitted(b) {
			return
		}
		hasApplied = true
	}
}

func (g *Group) handleReady(b *groupBatch) {
	ready := g.raw.Ready()
	term, leaderID, role := g.term, g.leaderID, g.role
	if ready.HardState != nil {
		term, g.commitIndex = ready.GetTerm(), ready.GetCommit()
		g.publishedCommitIndex.Store(g.commitIndex)
	}
	if ready.SoftState != nil {
		leaderID, role = ready.Lead, ready.RaftState
	}
	if ready.Snapshot != nil {
		g.lastIndex = ready.Snapshot.GetMetadata().GetIndex()
	}
	if count := len(ready.Entries); count > 0 {
		g.lastIndex = ready.Entries[count-1].GetIndex()
	}
	if term != g.term || leaderID != g.leaderID || role != g.role {
		g.setRole(b, term, leaderID, role)
	}
	for _, state := range ready.ReadStates {
		g.confirmReads(state)
	}
	var voteRequests []*raftpb.Message
	for _, m := range ready.Messages {
		switch m.GetType() {
		case raftpb.MsgVote:
			// The library would send it before the candidate's term is durable, and would count a majority of other
			// votes as a win. After a power loss, that replica could lead the same term again with other entries.
			voteRequests = append(voteRequests, m)
		case raftpb.MsgStorageAppend:
			m.Responses = append(m.Responses, voteRequests...) // It follows them in the Ready that raises the term.
			g.writeLog(m, ready.MustSync)
		case raftpb.MsgStorageApply:
			g.committed = append(g.committed, m)
		default:
			g.send(b, m)
		}
	}
	g.owesAppendResponse, g.isRepairing = false, false
}

// setRole records a change of term, leader or role. Reads see it first, before any message of
// the new role can leave.
func (g *Group) setRole(b *groupBatch, term, leaderID uint64, role raft.StateType) {
	for _, m := range g.members {
		m.spareState = spareState{} // Held appends are dropped, since they could carry the commit index of a later term.
	}
	oldTerm, oldLeaderID, oldLeadership := g.term, g.leaderID, g.leadership
	g.term, g.leaderID, g.role = term, leaderID, role
	g.readQuorum.Store(nil)
	g.publishSupportedTerm()
	g.leadership = nil
	g.laggingVoters.Store(nil)
	if role == raft.StateLeader {
		g.startLeadership()
	}
	g.acceptsRequests.Store(g.leadership != nil)
	g.observeRole(oldLeaderID)
	g.publishStatus()
	if oldLeadership != nil {
		g.endLeadership(oldLeadership)
		if term == oldTerm {
			for _, m := range g.members {
				g.sendControl(b, m, kindStepDown, oldTerm)
			}
		}
	}
	g.observeTransferResult()
}

func (g *Group) startLeadership() {
	g.leadership = &leadership{}
	for _, m := range g.members {
		m.followerState = followerState{}
	}
	g.host.counters.leaders.Add(1)
	g.host.counters.elections.Add(1)
	g.host.logger.Debug("replica became leader", "group", g.id, "term", g.term)
}

func (g *Group) endLeadership(l *leadership) {
	g.host.counters.leaders.Add(-1)
	g.replica.RetainEntries(0)
	for _, entry := range l.inflight {
		for _, proposal := range entry.proposals {
			proposal.Fail(ErrLeadershipLost)
		}
	}
	g.failProposals(&l.waiting, ErrNotLeader)
	g.finishReads(&l.reads.inflight, ErrNotLeader)
	g.finishReads(&l.reads.waiting, ErrNotLeader)
	g.finishReads(&l.reads.applying, ErrNotLeader)
	g.finishReads(&l.reads.confirmed, ErrNotLeader)
	if l.change != nil {
		l.change.result <- ErrLeadershipLost
	}
}

// writeLog handles a MsgStorageAppend. If it changes only the commit index, it costs no write.
func (g *Group) writeLog(m *raftpb.Message, mustSync bool) {
	state := store.HardState{Term: m.GetTerm(), Vote: m.GetVote(), Commit: m.GetCommit()}
	write := pendingWrite{responses: m.Responses, term: state.Term}
	if !g.owesAppendResponse && g.leadership == nil {
		write.responses = slices.DeleteFunc(write.responses, func(r *raftpb.Message) bool {
			return r.GetType() == raftpb.MsgAppResp && !r.GetReject() && r.GetIndex() != 0
		})
	}
	if m.Snapshot != nil {
		g.installSnapshot(state)
		write.configurationVersion, mustSync = g.descriptor.ConfigurationVersion, true
		write.logEnd = logPosition{m.Snapshot.GetMetadata().GetTerm(), m.Snapshot.GetMetadata().GetIndex()}
	}
	if count := len(m.Entries); count > 0 {
		write.logEnd = logPosition{m.Entries[count-1].GetTerm(), m.Entries[count-1].GetIndex()}
	}
	if mustSync {
		g.pendingWrites = append(g.pendingWrites, write)
		g.replica.Append(state, m.Entries, g.onDurable)
		return
	}
	if state != (store.HardState{}) {
		g.replica.Append(state, nil, nil)
	}
	if count := len(g.pendingWrites); count == 0 {
		g.releaseResponses(write.responses)
	} else if last := &g.pendingWrites[count-1]; len(last.responses) < maxInboxMessages || g.hasLocalRecipient(write.responses) {
		last.responses = append(last.responses, write.responses...)
	}
}

// hasLocalRecipient reports whether any response is one that a stalled disk may not drop.
func (g *Group) hasLocalRecipient(responses []*raftpb.Message) bool {
	return slices.ContainsFunc(responses, func(r *raftpb.Message) bool { return r.GetTo() == g.replicaID })
}

// postDurable runs on the store's completion goroutine.
func (g *Group) postDurable() {
	g.mutex.Lock()
	g.inbox.durableCount++
	if g.claimAndUnlock() {
		g.host.completions.groups = append(g.host.completions.groups, g)
	}
}

// finishCompletions runs the groups whose writes one sync has made durable. A paced event loop runs them in its next
// cycle, where their messages share packets with others.
func (h *Host) finishCompletions() {
	if transport := h.config.Transport; transport.GetBatchingPolicy().IsPaced() {
		h.completions.groups = slices.DeleteFunc(h.completions.groups, func(g *Group) bool { return transport.Post(&g.task) })
	}
	h.completions.finish()
}

func (g *Group) completeWrites(b *groupBatch, count int) {
	for _, write := range g.pendingWrites[:count] {
		g.durableTerm = max(g.durableTerm, write.term)
		g.durableLogEnd = cmp.Or(write.logEnd, g.durableLogEnd)
		g.releaseResponses(write.responses)
		if write.configurationVersion != 0 {
			g.durableVersion = max(g.durableVersion, write.configurationVersion)
			g.queryLeader(b) // The response to the resulting heartbeat reports the version.
		}
	}
	g.pendingWrites = slices.Delete(g.pendingWrites, 0, count)
	if count > 0 && g.role == raft.StateCandidate {
		g.advance(b) // It sends the vote requests, or its own vote has made it the leader.
	}
}

func (g *Group) releaseResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() == g.replicaID {
			g.stepRaft(response)
			g.observeOwnAppend(response)
		} else {
			g.responses = append(g.responses, response)
		}
	}
}

// applyCommitted applies g.committed, or returns false if that is too much work for an inline groupBatch.
func (g *Group) applyCommitted(b *groupBatch) bool {
	size := 0
	for _, m := range g.committed {
		size += sumDataBytes(m.Entries)
	}
	if size > maxInlineBytes || g.isSlow {
		if b.isInline {
			return false
		}
		b.flush()
	}
	start := time.Now()
	for _, m := range g.committed {
		for _, entry := range m.Entries {
			g.applyEntry(b, entry)
		}
		g.releaseResponses(m.Responses)
	}
	g.committed = clearSlice(g.committed)
	g.isSlow = time.Since(start) > maxInlineDuration
	g.releaseEntries()
	return true
}

func sumDataBytes(entries []*raftpb.Entry) (size int) {
	for _, entry := range entries {
		size += len(entry.Data)
	}
	return size
}

func (g *Group) applyEntry(b *groupBatch, entry *raftpb.Entry) {
	if entry.GetIndex() != g.appliedIndex+1 {
		abortOnError(fmt.Errorf("entry %d follows entry %d", entry.GetIndex(), g.appliedIndex), "applying the log")
	}
	batch := &b.batch
	*batch = Batch{Index: entry.GetIndex(), Term: entry.GetTerm(), Commands: batch.Commands}
	if entry.GetType() == raftpb.EntryNormal {
		var err error
		batch.WallTime, err = decodeCommands(entry.Data, func(command []byte) { batch.Commands = append(batch.Commands, command) })
		if err != nil {
			*batch = Batch{}
			abortOnError(err, "decoding a committed entry")
		}
		batch.Proposals = g.takeProposals(batch.Index, batch.Term)
	}
	g.stateMachine.Apply(batch)
	if observe := g.host.config.ObserveApply; observe != nil && batch.Refusal == nil {
		observe(g.id, batch, g.stateMachine)
	}
	batch.Commands, batch.Proposals = clearSlice(batch.Commands), nil
	if batch.Refusal != nil {
		abortOnError(batch.Refusal, fmt.Sprintf("applying entry %d", entry.GetIndex()))
	}
	isNewTerm := entry.GetTerm() != g.appliedTerm
	g.appliedIndex, g.appliedTerm = entry.GetIndex(), entry.GetTerm()
	g.publishedAppliedIndex.Store(g.appliedIndex)
	if entry.GetType() != raftpb.EntryNormal {
		g.applyMemberChange(entry)
	} else if isNewTerm {
		g.publishStatus()
	}
}

// releaseEntries drops from memory the entries that neither this replica nor a live follower needs.
// A follower that is far behind reads from the WAL instead.
func (g *Group) releaseEntries() {
	index := g.appliedIndex
	if g.leadership != nil {
		for _, m := range g.members {
			if !m.isUnlisted && m.peer.isLive() && m.matchIndex+maxCaughtUpLag >= g.appliedIndex {
				index = min(index, m.matchIndex)
			}
		}
	}
	g.replica.ReleaseEntries(index, g.appliedIndex)
}
