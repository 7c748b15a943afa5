package manager

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// serverTimeout is the silence after which a server is down: three heartbeats and some slack.
const serverTimeout = 3500 * time.Millisecond

// reportGap is the time without a further first report after which a new leader places partitions on the majority
// that has reported. It exceeds the backoff of a server that looks for the leader.
const reportGap = 300 * time.Millisecond

// A server is in a crash loop once crashLoopRunCount consecutive runs have each ended within settleDuration of loading.
const crashLoopRunCount = 3

// restartTracker detects a crash loop, in which each run sends a heartbeat and so restarts the repair delay.
type restartTracker struct {
	// runCount counts the runs since one was last stable, and startTime is the first heartbeat of the first of them.
	runCount  int
	startTime time.Duration
	// loadTime is the first heartbeat of the current run, or the last one in which it was loading.
	loadTime time.Duration
}

func (r *restartTracker) observeHeartbeat(now time.Duration, isNewRun, isLoading bool) {
	if isNewRun {
		if r.runCount++; r.runCount == 1 {
			r.startTime = now
		}
	}
	if isNewRun || isLoading {
		r.loadTime = now
	} else if now-r.loadTime >= settleDuration {
		r.runCount = 0
	}
}

type urgency uint8

const (
	urgencyNone urgency = iota
	urgencyUpdate
	urgencyInstruction
)

// connection is the part of an rpc.ServerConn that the controller uses.
type connection interface {
	Push(rpc.Message)
	IsClosed() bool
}

// push is a HeartbeatRequest that the reconciler sends after it has released the mutex.
type push struct {
	conn    connection
	urgency urgency
}

func (c *controller) requestHeartbeat(s *server, level urgency) {
	if s.isLive && level > s.requested {
		s.requested = level
		c.pushes = append(c.pushes, push{s.conn, level})
	}
}

func (c *controller) updateLiveness(s *server) {
	now := c.clock.Now()
	isLive := s.conn != nil && s.IsCurrent() && now-s.heartbeatTime < serverTimeout && !s.conn.IsClosed()
	isCrashing := s.restarts.runCount > crashLoopRunCount && now-s.restarts.startTime >= c.config.RepairDelay
	if isDead := isCrashing || !isLive && c.hasAllReports && now-s.heartbeatTime+s.inheritedSilence >= c.config.RepairDelay; isDead != s.isDead {
		if s.isDead = isDead; isDead && len(s.Partitions) > 0 {
			c.logger.Warn("rebuilding the replicas of a silent server", "server", s.Record.Name, "is_crashing", isCrashing, "replica_count", len(s.Partitions))
			c.examineServer(s)
		}
		c.updatePlacement(s)
	}
	if isLive == s.isLive {
		return
	}
	s.isLive, s.livenessTime = isLive, now
	if isLive {
		c.liveServerCount++
	} else {
		c.liveServerCount--
		c.clearFollowerLoads(s)
		c.logger.Warn("server is down", "server", s.Record.Name, "address", s.Record.Address)
	}
	c.updatePlacement(s)
	for _, p := range s.led {
		if !isLive {
			c.storeReport(p, s, p.report, 0)
			c.startGrace(p)
		}
		c.classifyPartition(p)
	}
}

// listServerSilences returns ManagerHeartbeatResult.ServerSilenceNanoseconds.
func (c *controller) listServerSilences() map[uint64]int64 {
	silences := map[uint64]int64{}
	for storeID, s := range c.servers {
		if s.IsCurrent() && !s.isLive {
			silences[storeID] = int64(c.clock.Now() - s.heartbeatTime + s.inheritedSilence)
		}
	}
	return silences
}

// restoreServerSilences makes a new leader continue the repair delays of its predecessor.
func (c *controller) restoreServerSilences(silences map[uint64]int64) {
	for storeID, s := range c.servers {
		s.inheritedSilence = time.Duration(silences[storeID])
	}
}

// updateInformed lets growth resume without the servers that are down. A partition that nobody has reported counts
// as open during its grace period, so an early decision creates too few partitions, never too many.
// A server that was already down for earlier leaders gets only reportGap, or frequent interruptions would prevent its repair.
func (c *controller) updateInformed() {
	if c.hasAllReports {
		return
	}
	now, currentCount, reportedCount, refusingCount, silentCount := c.clock.Now(), 0, 0, 0, 0
	for _, s := range c.servers {
		if s.IsCurrent() {
			if currentCount++; s.isReported {
				reportedCount++
			} else if s.hasRefused && s.conn == nil {
				refusingCount++
			} else if s.inheritedSilence >= serverTimeout {
				silentCount++
			}
		}
	}
	awaitedCount, haveReportsEnded := currentCount-reportedCount-refusingCount, reportedCount > currentCount/2 && now-c.reportTime >= reportGap
	c.hasAllReports = awaitedCount == 0 || awaitedCount == silentCount && haveReportsEnded || now-c.startTime >= serverTimeout
	if c.hasAllReports || !c.canPlace && haveReportsEnded {
		c.canPlace = true
		for _, f := range c.fileSystems {
			c.markFileSystem(f)
		}
		for _, s := range c.servers {
			if !c.hasAllReports && s.IsCurrent() && s.conn == nil {
				c.probes = append(c.probes, probe{s, s.Record.Address})
			}
		}
	}
}

// probe is a connection attempt to a server that has not reported to a new leader.
type probe struct {
	server  *server
	address string
}

// probeServer ends the wait for a server whose process is not running, as a closed connection does for the old leader.
func (m *manager) probeServer(ctx context.Context, p probe) {
	if _, err := m.node.Pool.GetPeer(ctx, p.address); errors.Is(err, syscall.ECONNREFUSED) {
		m.mutex.Lock()
		p.server.hasRefused = true
		m.mutex.Unlock()
		m.wakeReconciler()
	}
}

// checkServers runs at every tick.
func (c *controller) checkServers() {
	for _, s := range c.servers {
		c.updateLiveness(s)
		isEmpty := len(s.Partitions) == 0 && (len(s.Deletions) == 0 || !s.isLive)
		if s.Record.State == pb.ServerState_SERVER_STATE_REMOVING && isEmpty && c.hasAllReports && c.countReplacedReplicas(s.Record.Name) == 0 {
			c.addCommand(&pb.ManagerCommand{Operation: &pb.ManagerCommand_SetServerState{
				SetServerState: &pb.ServerStateChange{StoreId: s.getID(), State: pb.ServerState_SERVER_STATE_REMOVED}}})
		}
	}
}
