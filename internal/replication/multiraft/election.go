package multiraft

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

const (
	// Voters campaign in replica order, campaignStagger apart. In a new group the first member gets
	// more time, because the members are not created at the same moment.
	campaignStagger      = 100 * time.Millisecond
	firstCampaignStagger = time.Second
	minCampaignBackoff   = 100 * time.Millisecond
	maxCampaignBackoff   = 1600 * time.Millisecond
	// A replica that has granted a vote gives the candidate voteGracePeriod before it campaigns.
	voteGracePeriod = 400 * time.Millisecond
	// Of two simultaneous pre-candidates, the lower id has precedence in its first maxPrecedingCampaigns. Those take at least
	// 700 ms, the longest round trip between live peers.
	maxPrecedingCampaigns = 3
	// While a voter's disk is slow, an election gets slowElectionTimeout. That doubles with each term that commits nothing,
	// up to maxSlowElectionDoublings times, and so comes to exceed the two syncs that the election needs. It starts at two of this store's own.
	slowElectionTimeout      = time.Second
	maxSlowElectionDoublings = 5

	// leaderTimeoutTicks is how long an active group tolerates silence between replicas whose stores
	// are live. Failures of a store are detected much sooner.
	leaderTimeoutTicks = 40
	// An active follower queries a silent leader every queryIntervalTicks.
	queryIntervalTicks = 5
	// A leader steps down after maxNoQuorumTicks without a live majority.
	maxNoQuorumTicks = 4
	// It looks for a successor after maxBlockingTicks of mayBlockAMajority, which a working disk with syncs of up to 8 s does not cause.
	maxBlockingTicks = 30
	// A leader on a stalled disk waits minBlockedTicks for its own write. By then the followers have
	// reported whether their disks are slow with the same entry.
	minBlockedTicks = 7

	// transferContext is how the library marks the vote requests that follow MsgTimeoutNow.
	transferContext = "CampaignTransfer"
)

// electionState is the state of a replica that does not lead.
type electionState struct {
	// votingStart is when a lease of the second release that rests on the previous run has expired.
	votingStart   time.Duration
	campaignAt    time.Duration
	campaignCount int
	// slowElectionEnd ends the election that this replica last took part in, if a voter's disk is slow.
	slowElectionEnd time.Duration
	// formerLeaderID is the last leader, who campaigns after all others.
	formerLeaderID uint64
	// deferredVote is the last request that arrived while this replica was not free to vote.
	deferredVote   *message
	silentTicks    int
	suspectsLeader bool
	isQuiescent    bool
}

// observeLeader records a message from a leader whose term is not stale.
func (g *Group) observeLeader(isQuiescent bool) {
	e := &g.election
	e.silentTicks, e.suspectsLeader, e.isQuiescent, e.deferredVote = 0, false, isQuiescent, nil
}

func (g *Group) observeRole(oldLeaderID uint64) {
	e := &g.election
	e.suspectsLeader = false
	switch {
	case g.leaderID != raft.None:
		g.ConfirmMembership()
		e.campaignCount, e.slowElectionEnd, e.formerLeaderID, e.deferredVote = 0, 0, raft.None, nil
	case oldLeaderID != raft.None:
		e.formerLeaderID, e.isQuiescent = oldLeaderID, false
		g.scheduleCampaign()
	}
	if g.handover.term != g.term || g.leaderID != raft.None && g.leaderID != g.replicaID {
		g.handover = handover{}
	}
}

func (e *electionState) getBackoff() time.Duration {
	backoff := min(minCampaignBackoff<<min(e.campaignCount, 8), maxCampaignBackoff)
	return backoff + rand.N(backoff/2)
}

// scheduleCampaign sets the campaign time from the number of voters that precede this one.
func (g *Group) scheduleCampaign() {
	e := &g.election
	rank := 0
	for _, description := range g.descriptor.Members {
		if description.ReplicaId == g.replicaID && e.formerLeaderID != g.replicaID {
			break
		}
		if m := g.getMember(description.ReplicaId); m != nil && m.isVoter() && m.id != e.formerLeaderID && !m.peer.isDown() {
			rank++
		}
	}
	stagger := campaignStagger
	if g.term <= initialTerm {
		stagger = firstCampaignStagger
	}
	e.campaignAt = max(g.host.clock.Now(), e.votingStart) + time.Duration(rank)*stagger
}

// reviewElection forgets a failed leader, votes and campaigns, each as soon as it is allowed.
func (g *Group) reviewElection(b *groupBatch) {
	e := &g.election
	if g.leaderID != raft.None {
		if leader := g.getMember(g.leaderID); leader == nil || leader.peer.isDown() || e.deferredVote != nil && g.canReplace(leader) {
			e.suspectsLeader = true
		}
		if !e.suspectsLeader {
			return
		}
		_ = g.raw.ForgetLeader()
		g.advance(b)
	}
	if e.deferredVote != nil && g.mayVoteFor(e.deferredVote) {
		g.stepRaft(&e.deferredVote.raft)
		e.deferredVote = nil
		g.advance(b)
	}
	if !g.isVoter || len(g.pendingWrites)+len(g.committed) > 0 || g.host.isDiskStalled.Load() || !g.hasLiveQuorum() {
		return
	}
	if now := g.host.clock.Now(); now >= e.campaignAt && !g.isElectionAwaitingSync(now) && g.mayVote(g.getLogEnd(), false) {
		e.campaignAt = now + e.getBackoff()
		e.campaignCount++
		g.host.counters.campaigns.Add(1)
		_ = g.raw.Campaign()
		g.advance(b)
	}
}

// isWritable reports whether voter is live for this replica, and its disk counts toward a majority.
func (g *Group) isWritable(voter *pb.GroupMember) bool {
	if m := g.getMember(voter.ReplicaId); m != nil {
		return m.peer.isLive() && !m.peer.isDiskDown.Load()
	}
	return !g.host.isDiskDown.Load()
}

// canReplace reports whether the disk of leader is down, and a majority without it is writable. That leader has not stepped down if
// a cut link or its own fence hides a part of that majority from it.
func (g *Group) canReplace(leader *member) bool {
	return leader.peer.isDiskDown.Load() && IsQuorum(g.descriptor, g.isWritable)
}

// mayBlockAMajority reports whether this leader lacks a writable majority, which a writable follower may have over other links. That
// takes more than three voters.
func (g *Group) mayBlockAMajority() bool {
	return len(g.members) > 2 && !g.host.isDiskDown.Load() && !IsQuorum(g.descriptor, g.isWritable) &&
		slices.ContainsFunc(g.members, func(m *member) bool { return m.isVoter() && m.peer.isLive() && !m.peer.isDiskDown.Load() }) &&
		IsQuorum(g.descriptor, func(voter *pb.GroupMember) bool {
			m := g.getMember(voter.ReplicaId)
			return m == nil || !m.peer.isLive() || !m.peer.isDiskDown.Load()
		})
}

func (g *Group) sendQuorumQuery(b *groupBatch, recipient *member, flags uint64) {
	recipient.peer.queueMessage(envelope{groupID: g.id, flags: flags}, &raftpb.Message{Type: kindQuery.Enum(), To: &recipient.id, From: &g.replicaID})
	b.markForFlush(recipient.peer)
}

// stepWritableQuorum ends a leadership that blocks a majority. Without such an answer no successor could be elected, and the
// leader still serves reads.
func (g *Group) stepWritableQuorum(b *groupBatch, sender *member, m *message) {
	g.advance(b)
	switch {
	case m.flags&flagRequestsWritableQuorum != 0:
		if !g.host.isDiskDown.Load() && IsQuorum(g.descriptor, g.isWritable) {
			g.sendQuorumQuery(b, sender, flagWritableQuorum)
		}
	case g.leadership != nil && g.leadership.noQuorumTicks > maxBlockingTicks:
		g.stepDown()
		g.advance(b)
	}
}

// startSlowElectionTimeout runs when this replica requests or grants a vote, or grants a pre-vote.
func (g *Group) startSlowElectionTimeout() {
	failedTermCount := g.term - min(g.term, g.appliedTerm+1)
	timeout := max(slowElectionTimeout<<min(failedTermCount, maxSlowElectionDoublings), 2*time.Duration(g.host.slowSyncDuration.Load()))
	g.election.slowElectionEnd = g.host.clock.Now() + timeout + rand.N(timeout/2)
}

// isElectionAwaitingSync reports whether a campaign would cancel an election whose votes may be waiting for a slow disk.
func (g *Group) isElectionAwaitingSync(now time.Duration) bool {
	return now < g.election.slowElectionEnd &&
		slices.ContainsFunc(g.members, func(m *member) bool { return m.isVoter() && m.peer.isLive() && m.peer.isDiskSlow.Load() })
}

func (g *Group) stepVoteRequest(b *groupBatch, sender *member, m *message) {
	g.ConfirmMembership() // Only a confirmed replica campaigns, and its log may be too short to win.
	g.advance(b)
	g.learnCommitIndex(b, m)
	switch {
	case m.isTransferVote() && m.term > g.term && g.mayVoteFor(m):
		// The leader of the previous term has started this election.
	case g.leadership != nil && g.host.isDiskDown.Load() && !sender.isUnlisted:
		g.stepDown() // The sender has found canReplace, and a heartbeat would end its campaign.
		g.advance(b)
		return
	case g.leadership != nil:
		if !sender.isUnlisted {
			g.broadcastHeartbeat()
		}
		return
	case g.leaderID != raft.None || !g.mayVoteFor(m):
		g.election.deferredVote = m
		g.wakeFollower(b)
		if m.from == g.leaderID {
			g.queryLeader(b)
		}
		return
	case m.kind == raftpb.MsgPreVote && g.host.store.GetSyncStall() >= downDiskThreshold:
		return // It could not sync its vote, and the term of that election would void the records of peer fences.
	case m.kind == raftpb.MsgPreVote && g.winsSimultaneousCampaign(m):
		return
	case m.kind == raftpb.MsgPreVote:
		g.adoptTerm(b, m.term-1) // A term fence relies on no candidate being more than one term ahead of a majority.
	}
	g.stepRaft(&m.raft)
	g.advance(b)
}

// winsSimultaneousCampaign reports whether a pre-vote request crossed that of this replica, which has the same log
// and the lower id. If each granted the other's, both would vote for themselves and wait for a timeout.
func (g *Group) winsSimultaneousCampaign(request *message) bool {
	if g.role != raft.StatePreCandidate || g.election.campaignCount > maxPrecedingCampaigns ||
		request.from < g.replicaID || request.term != g.term+1 || request.index != g.lastIndex {
		return false
	}
	lastTerm, err := g.replica.Term(g.lastIndex)
	return err == nil && request.logTerm == lastTerm
}

// observeOwnVote yields to a candidate that got this replica's vote. A refusal usually means that this
// replica has the longer log, so it campaigns without waiting for its turn.
func (g *Group) observeOwnVote(isGranted bool) {
	e := &g.election
	if isGranted {
		e.campaignAt = max(e.campaignAt, g.host.clock.Now()+voteGracePeriod)
		e.campaignCount = max(e.campaignCount, 1)
		g.startSlowElectionTimeout()
	} else if e.campaignCount == 0 {
		e.campaignAt = 0
	}
}

func (g *Group) stepQuery(b *groupBatch, sender *member, m *message) {
	g.advance(b)
	switch {
	case g.leadership != nil && !sender.isUnlisted:
		g.broadcastHeartbeat()
	case m.term != 0 && m.term <= g.term && (m.term < g.term || g.role != raft.StateCandidate):
		// Either this replica will never lead in that term again, or it has removed the sender.
		g.sendControl(b, sender, kindStepDown, m.term)
	case g.role == raft.StatePreCandidate && !sender.isUnlisted:
		g.election.campaignAt = 0 // The sender did not exist when the last request was sent.
	}
}

func (g *Group) handleStepDown(m *message) {
	if g.leaderID == m.from && g.term <= m.term {
		g.election.suspectsLeader = true
	}
}

func (g *Group) queryLeader(b *groupBatch) {
	if leader := g.getMember(g.leaderID); leader != nil {
		g.sendControl(b, leader, kindQuery, g.term)
	}
}

func (g *Group) tickFollower(b *groupBatch) {
	e := &g.election
	if g.leaderID == raft.None || e.isQuiescent {
		return
	}
	e.silentTicks++
	if e.silentTicks >= leaderTimeoutTicks {
		e.suspectsLeader = true
	} else if e.silentTicks%queryIntervalTicks == 0 {
		g.queryLeader(b)
	}
}

func (g *Group) tickLeader(b *groupBatch) {
	g.tickLag()
	l := g.leadership
	g.tickReads()
	l.readAhead.dropOldWindows()
	g.updateRetention()
	if l.noQuorumTicks++; g.hasLiveQuorum() && !g.mayBlockAMajority() {
		l.noQuorumTicks = 0
	}
	if l.blockedTicks++; len(g.pendingWrites) == 0 && !g.host.isDiskStalled.Load() {
		l.blockedTicks = 0
	}
	isStalled := l.blockedTicks >= minBlockedTicks && g.host.isDiskStalled.Load()
	if l.noQuorumTicks > maxNoQuorumTicks && !g.hasLiveQuorum() || isStalled && g.hasFasterQuorum() {
		g.stepDown()
		return
	}
	if l.noQuorumTicks > maxBlockingTicks && l.noQuorumTicks%queryIntervalTicks == 1 && g.host.config.GetClusterVersion() >= schema.Version4 {
		for _, m := range g.members {
			if m.isVoter() && m.peer.isLive() {
				g.sendQuorumQuery(b, m, flagRequestsWritableQuorum)
			}
		}
	}
	l.tickCount++
	g.raw.Tick()
	l.isTicking = true
	g.advance(b)
	l.isTicking = false
	for _, m := range g.members {
		m.hasProgressed, m.quiesceWaitTicks = false, max(m.quiesceWaitTicks-1, 0)
	}
}

// hasFasterQuorum reports whether the other voters whose disks are healthy, or much faster than this one, form a majority.
func (g *Group) hasFasterQuorum() bool {
	return IsQuorum(g.descriptor, func(voter *pb.GroupMember) bool {
		m := g.getMember(voter.ReplicaId)
		return m != nil && m.peer.isLive() && (!m.peer.isDiskSlow.Load() || m.peer.syncCount.Load() >= fasterSyncCount)
	})
}

// stepLocal steps a message that the library otherwise generates only from its timers.
func (g *Group) stepLocal(kind raftpb.MessageType) {
	g.stepRaft(&raftpb.Message{Type: &kind, From: new(raft.LocalAppendThread)})
}

func (g *Group) broadcastHeartbeat() { g.stepLocal(raftpb.MsgBeat) }

// stepDown makes a leader with other voters a follower in the same term. The first check clears the
// library's record of recent responses, so the second finds no majority.
func (g *Group) stepDown() {
	g.stepLocal(raftpb.MsgCheckQuorum)
	g.stepLocal(raftpb.MsgCheckQuorum)
}

// handlePeerChange reacts to members whose stores have reconnected or restarted. Messages to and
// from them may have been lost.
func (g *Group) handlePeerChange(b *groupBatch) {
	hasReconnected := false
	for _, m := range g.members {
		connectionCount, restartCount := m.peer.connectionCount.Load(), m.peer.restartCount.Load()
		if m.id == g.leaderID && restartCount != m.restartCount {
			g.election.suspectsLeader = true
		}
		if connectionCount != m.connectionCount {
			hasReconnected, m.isQuiescent, m.hasProgressed = true, false, false
			g.raw.ReportUnreachable(m.id)
			if m.id == g.leaderID {
				g.wakeFollower(b)
			}
		}
		m.connectionCount, m.restartCount = connectionCount, restartCount
	}
	switch e := &g.election; {
	case g.leadership != nil && hasReconnected:
		g.broadcastHeartbeat()
	case g.leaderID != raft.None || g.role == raft.StateCandidate:
	case hasReconnected:
		e.campaignCount = 0
		g.scheduleCampaign()
	case e.campaignCount == 0:
		previous := e.campaignAt
		g.scheduleCampaign()
		e.campaignAt = min(e.campaignAt, previous)
	}
}
