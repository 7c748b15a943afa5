package manager

import (
	"time"

	"github.com/mulberry-render-works/rangefs/internal/rpc"
	pb "github.com/mulberry-render-works/rangefs/proto"
)

// serverTimeout is the silence after which a server is down: three heartbeats and some slack.
const serverTimeout = 3500 * time.Millisecond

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
	if isDead := !isLive && c.isInformed && now-s.heartbeatTime >= c.config.RepairDelay; isDead != s.isDead {
		if s.isDead = isDead; isDead && len(s.Partitions) > 0 {
			c.logger.Warn("rebuilding the replicas of a silent server", "server", s.Record.Name, "replica_count", len(s.Partitions))
			c.examineServer(s)
		}
	}
	if isLive == s.isLive {
		return
	}
	s.isLive, s.livenessTime = isLive, now
	if isLive {
		c.liveServerCount++
	} else {
		c.liveServerCount--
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

func (c *controller) updateInformed() {
	if c.isInformed {
		return
	}
	if c.clock.Now()-c.startTime < serverTimeout {
		for _, s := range c.servers {
			if s.IsCurrent() && !s.isReported {
				return
			}
		}
	}
	c.isInformed = true
	for _, f := range c.fileSystems {
		c.markFileSystem(f)
	}
}

// checkServers runs at every tick. pause is the time for which this process did not run, during
// which no server could have been heard.
func (c *controller) checkServers(pause time.Duration) {
	for _, s := range c.servers {
		s.heartbeatTime = min(s.heartbeatTime+pause, c.clock.Now())
		c.updateLiveness(s)
		isEmpty := len(s.Partitions) == 0 && (len(s.Deletions) == 0 || !s.isLive)
		if s.Record.State == pb.ServerState_SERVER_STATE_REMOVING && isEmpty && c.isInformed {
			c.addCommand(&pb.ManagerCommand{Operation: &pb.ManagerCommand_SetServerState{
				SetServerState: &pb.ServerStateChange{StoreId: s.getID(), State: pb.ServerState_SERVER_STATE_REMOVED}}})
		}
	}
}
