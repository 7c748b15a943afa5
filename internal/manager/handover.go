package manager

import "time"

// handoverTimeout is how long a leader that has stepped down stands for its successor in the status.
const handoverTimeout = 2 * time.Second

// handover is the time between the report of a leader that has stepped down and the first one of its successor.
// The group serves for most of it.
type handover struct {
	formerLeader *server
	deadline     time.Duration
}

func (c *controller) startHandover(p *partition) {
	p.handover = handover{p.leader, c.clock.Now() + handoverTimeout}
}

// getDisplayedLeader returns the leader that operators see, or nil if the partition is unavailable.
func (c *controller) getDisplayedLeader(p *partition) *server {
	if p.hasLeader() {
		return p.leader
	}
	if p.leader != nil || c.clock.Now() >= p.handover.deadline {
		return nil
	}
	if liveCount, voterCount := p.countVoters(0, c.canReplicaCommit); liveCount <= voterCount/2 {
		return nil
	}
	return p.handover.formerLeader
}
