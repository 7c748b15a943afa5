package manager

import (
	"cmp"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

// A server that is much slower than the others keeps its replicas, and loses its leaders. See journal/slow-servers.md.

const (
	// A server is slow once a persistent delay exceeds both its minimum and slowDelayRatio times the median of the
	// cluster. It stays slow until its mean delay has been below half of that for slowHoldDuration.
	slowDelayRatio         = 5
	minSlowSyncDelay       = 100 * time.Millisecond
	minSlowSchedulingDelay = 25 * time.Millisecond
	minSlowNetworkDelay    = 50 * time.Millisecond
	slowHoldDuration       = 5 * time.Second
	// A throttled server is slow only while it leads. So each relapse within relapseInterval doubles the wait for leaders.
	relapseInterval   = 10 * time.Minute
	minRelapseBackoff = 15 * time.Second
	maxRelapseBackoff = 5 * time.Minute
)

// slowness is what the managers know about the speed of a server.
type slowness struct {
	// The delays are those of the last heartbeat.
	syncDelay, schedulingDelay, networkDelay *pb.DelaySummary
	cause                                    pb.SlowCause
	// observationTime is when the server was last found slow, or zero.
	observationTime time.Duration
	relapseBackoff  time.Duration
}

func (s *server) isSlow() bool { return s.slowness.cause != pb.SlowCause_SLOW_CAUSE_NONE }

// getReturnTime returns the time from which a live server counts as available for balancing. It may be in the future.
func (s *server) getReturnTime() time.Duration {
	if s.slowness.observationTime == 0 {
		return s.livenessTime
	}
	return max(s.livenessTime, s.slowness.observationTime+slowHoldDuration+s.slowness.relapseBackoff)
}

// findDelayedServers returns the live servers whose delay makes or keeps them slow.
func (c *controller) findDelayedServers(minimum time.Duration, getDelay func(*server) *pb.DelaySummary) (delayed []*server) {
	exceeds := func(s *server, threshold time.Duration) bool {
		delay := getDelay(s)
		return time.Duration(delay.GetPersistentNanoseconds()) >= threshold || s.isSlow() && time.Duration(delay.GetMeanNanoseconds()) >= threshold/2
	}
	for _, s := range c.servers {
		if s.isLive && exceeds(s, minimum) {
			delayed = append(delayed, s)
		}
	}
	if len(delayed) == 0 {
		return nil
	}
	var means []time.Duration
	for _, s := range c.servers {
		if delay := getDelay(s); s.isLive && delay != nil {
			means = append(means, time.Duration(delay.MeanNanoseconds))
		}
	}
	slices.Sort(means)
	return slices.DeleteFunc(delayed, func(s *server) bool { return !exceeds(s, slowDelayRatio*means[(len(means)-1)/2]) })
}

// reviewSlowServers runs at every tick.
func (c *controller) reviewSlowServers() {
	causes := map[*server]pb.SlowCause{}
	for _, s := range c.findDelayedServers(minSlowNetworkDelay, func(s *server) *pb.DelaySummary { return s.slowness.networkDelay }) {
		causes[s] = pb.SlowCause_SLOW_CAUSE_NETWORK
	}
	for _, s := range c.findDelayedServers(minSlowSyncDelay, func(s *server) *pb.DelaySummary { return s.slowness.syncDelay }) {
		causes[s] = pb.SlowCause_SLOW_CAUSE_DISK
	}
	// A process that does not run also measures long syncs and round trips, so this cause takes precedence.
	for _, s := range c.findDelayedServers(minSlowSchedulingDelay, func(s *server) *pb.DelaySummary { return s.slowness.schedulingDelay }) {
		causes[s] = pb.SlowCause_SLOW_CAUSE_SCHEDULING
	}
	for _, s := range c.servers {
		if cause, isDelayed := causes[s]; isDelayed {
			c.markSlow(s, cause)
		} else if s.isSlow() && c.clock.Now()-s.slowness.observationTime >= slowHoldDuration {
			s.slowness.cause = pb.SlowCause_SLOW_CAUSE_NONE
			c.logger.Info("server is no longer slow", "server", s.Record.Name)
			c.updatePlacement(s)
		}
		if s.isSlow() && s.isLive && !c.config.DisableBalancing {
			c.evacuateLeaders(s)
		}
	}
}

func (c *controller) markSlow(s *server, cause pb.SlowCause) {
	now, state := c.clock.Now(), &s.slowness
	if !s.isSlow() {
		if state.observationTime != 0 && now-state.observationTime < relapseInterval {
			state.relapseBackoff = min(max(2*state.relapseBackoff, minRelapseBackoff), maxRelapseBackoff)
		} else {
			state.relapseBackoff = 0
		}
		state.cause = cause
		c.logger.Warn("server is much slower than the others", "server", s.Record.Name, "cause", cause, "leader_count", len(s.led),
			"sync_delay", time.Duration(state.syncDelay.GetMeanNanoseconds()), "scheduling_delay", time.Duration(state.schedulingDelay.GetMeanNanoseconds()),
			"network_delay", time.Duration(state.networkDelay.GetMeanNanoseconds()))
		c.updatePlacement(s)
	}
	state.observationTime = now
}

// needsSlowDisk reports whether every commit of p waits for a slow disk. A change of its leader then takes several slow syncs.
func (c *controller) needsSlowDisk(p *partition) bool {
	return !multiraft.IsQuorum(p.record.Group, func(voter *pb.GroupMember) bool {
		return c.servers[voter.StoreId].slowness.cause != pb.SlowCause_SLOW_CAUSE_DISK
	})
}

// evacuateLeaders transfers each partition that source leads to the least loaded voter that is not slow.
func (c *controller) evacuateLeaders(source *server) {
	for _, p := range source.led {
		if p.transferTarget != 0 || p.isCreating() {
			continue
		}
		var targets []*server
		for _, member := range p.record.Group.Members {
			if s := c.servers[member.StoreId]; !member.IsLearner && !s.isSlow() && c.canReplicaCommit(p, member) {
				targets = append(targets, s)
			}
		}
		// If every commit needs a slow disk, another leader is no faster, and its election takes several slow syncs.
		hasFastQuorum := multiraft.IsQuorum(p.record.Group, func(voter *pb.GroupMember) bool {
			// A disk that has become as slow may be marked a heartbeat later.
			other := &c.servers[voter.StoreId].slowness
			return other.cause != pb.SlowCause_SLOW_CAUSE_DISK &&
				time.Duration(other.syncDelay.GetMeanNanoseconds()) < max(time.Duration(source.slowness.syncDelay.GetMeanNanoseconds())/2, minSlowSyncDelay)
		})
		if len(targets) == 0 || source.slowness.cause == pb.SlowCause_SLOW_CAUSE_DISK && !hasFastQuorum {
			continue
		}
		getRank := func(s *server) int {
			if !c.isSettled(s) {
				return 1
			}
			return 0
		}
		c.startTransfer(p, slices.MinFunc(targets, func(a, b *server) int {
			return cmp.Or(cmp.Compare(getRank(a), getRank(b)), cmp.Compare(a.averageLoad, b.averageLoad),
				cmp.Compare(c.placement.GetLeaderCount(a.getID()), c.placement.GetLeaderCount(b.getID())))
		}))
	}
}
