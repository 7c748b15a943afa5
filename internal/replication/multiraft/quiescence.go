package multiraft

import "go.etcd.io/raft/v3"

// A request to quiesce and its response each wait up to one tick for a write to share.
const quiesceRetryTicks = 4

// A leader that ticks sends a heartbeat even to a quiescent follower every quorumProbeTicks. Otherwise the library
// would see no majority for leaderTimeoutTicks, and step down.
const quorumProbeTicks = leaderTimeoutTicks / 2

// isIdle reports whether the leader has no work, and every live member has its whole log and its
// configuration. The heartbeats of an idle leader tell the followers to stop ticking.
func (g *Group) isIdle() bool {
	l := g.leadership
	if l == nil || g.appliedIndex != g.lastIndex || g.transfer != nil || l.change != nil || l.retainedIndex != 0 ||
		len(l.waiting)+len(l.reads.waiting)+len(l.reads.inflight) > 0 || !g.hasLiveQuorum() {
		return false
	}
	for _, m := range g.members {
		if m.needsReplication() && (m.matchIndex != g.lastIndex || m.durableVersion < g.descriptor.ConfigurationVersion) {
			return false
		}
	}
	return true
}

// needsTicks reports whether anything in the group depends on time. Whatever changes the answer
// without a tick (a request, a message, a peer that fails or returns) runs the group.
func (g *Group) needsTicks() bool {
	e := &g.election
	switch {
	case g.transfer != nil || e.deferredVote != nil || g.isAwaitingLogEnd() || g.isFenceDue():
		return true
	case g.leadership != nil:
		for _, m := range g.members {
			if m.needsReplication() && !m.isQuiescent {
				return true
			}
		}
		return !g.isIdle() || g.host.isDiskStalled.Load() || g.mayBlockAMajority()
	case g.leaderID != raft.None:
		return !e.isQuiescent || e.suspectsLeader
	default:
		return g.isVoter && g.hasLiveQuorum()
	}
}

func (g *Group) updateActivity() {
	isActive := g.needsTicks()
	if isActive == g.isActive {
		return
	}
	g.setActive(isActive)
	if l := g.leadership; l != nil && !isActive {
		l.waiting, l.inflight, l.reads.waiting, l.reads.inflight = nil, nil, nil, nil
		l.readAhead.windows = nil
		g.releaseEntries()
		l.lag.requiredIndex = g.commitIndex
		g.publishLaggingVoters()
	}
}

func (g *Group) setActive(isActive bool) {
	g.isActive = isActive
	g.host.mutex.Lock()
	defer g.host.mutex.Unlock()
	if isActive {
		g.host.activeGroups[g] = struct{}{}
	} else {
		delete(g.host.activeGroups, g)
	}
}

// wakeFollower makes a quiescent follower verify its leader. Without ticks it would keep a leader
// that has stepped down, and ignore vote requests, for ever.
func (g *Group) wakeFollower(b *groupBatch) {
	if g.leadership == nil && g.election.isQuiescent {
		g.election.isQuiescent = false
		g.queryLeader(b)
	}
}
