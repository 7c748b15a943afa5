package multiraft

import "slices"

// lagSampleTicks is the interval at which a leader samples its commit index. A voter lags if it lacks an entry that
// was committed at the sample before the last, so the judgement does not depend on the rate of writes.
const lagSampleTicks = 10

// maxWithholdingTicks exceeds the time for which a rebooted replica withholds its support if the other voters answer it.
const maxWithholdingTicks = 20

// isUnsupportive reports whether m has withheld its support for so long that it probably awaits a silent voter.
func (m *member) isUnsupportive() bool { return m.withholdingTicks > maxWithholdingTicks }

// lagTracker is a leader's record of its earlier commit indexes.
type lagTracker struct {
	tickCount                   int
	sampledIndex, requiredIndex uint64
}

// tickLag runs at each tick of a leader.
func (g *Group) tickLag() {
	lag := &g.leadership.lag
	if lag.tickCount%lagSampleTicks == 0 {
		lag.requiredIndex, lag.sampledIndex = max(lag.requiredIndex, lag.sampledIndex), g.commitIndex
	}
	lag.tickCount++
	for _, m := range g.members {
		if m.withholdsSupport {
			m.withholdingTicks++
		}
	}
	g.publishLaggingVoters()
}

func (g *Group) publishLaggingVoters() {
	var replicaIDs []uint64
	for _, m := range g.members {
		if m.isVoter() && (m.matchIndex < g.leadership.lag.requiredIndex || m.isUnsupportive()) {
			replicaIDs = append(replicaIDs, m.id)
		}
	}
	if !slices.Equal(replicaIDs, g.ListLaggingVoters()) {
		g.laggingVoters.Store(new(replicaIDs))
	}
}

// ListLaggingVoters returns, on a leader, the replica ids of the voters that cannot acknowledge a new entry now because
// they lack earlier ones, or withhold their support after a reboot. It does not block, and the result is immutable.
func (g *Group) ListLaggingVoters() []uint64 {
	if replicaIDs := g.laggingVoters.Load(); replicaIDs != nil {
		return *replicaIDs
	}
	return nil
}

// IsLoading reports whether WaitLoaded would block.
func (h *Host) IsLoading() bool {
	select {
	case <-h.loaded:
		return false
	default:
		return true
	}
}
