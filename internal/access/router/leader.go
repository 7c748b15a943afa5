package router

import (
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// probeInterval separates the probes of one partition, however many calls wait for it.
	probeInterval = 50 * time.Millisecond
	// failureMemory is the gap between two failures after which they belong to different outages.
	failureMemory = 3 * time.Second
	// maxLeaderCount bounds Caller.leaders, which would otherwise keep deleted partitions for ever.
	maxLeaderCount = 1 << 16
)

// leaderState is what the passes of one Caller have learned about one partition.
type leaderState struct {
	address string
	term    uint64
	// confirmedAt is when a follower last named address.
	confirmedAt time.Duration
	// unconfirmedSince is the time of the first probe after confirmedAt.
	unconfirmedSince time.Duration
	nextProbeAt      time.Duration
	// probeCount rotates the probes over the replicas.
	probeCount int
	// failingSince and failedAt delimit the current outage. Both are zero without one.
	failingSince time.Duration
	failedAt     time.Duration
	forwarding
}

// GetLeader returns the address of the most likely leader of entry.
func (c *Caller) GetLeader(entry *pb.RouteEntry) string { return c.getState(entry).address }

func (c *Caller) getState(entry *pb.RouteEntry) leaderState {
	c.mutex.RLock()
	state := c.leaders[entry.PartitionId]
	c.mutex.RUnlock()
	state.mergeEntry(entry)
	return state
}

func (c *Caller) updateState(entry *pb.RouteEntry, update func(*leaderState)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state, found := c.leaders[entry.PartitionId]
	if !found && len(c.leaders) >= maxLeaderCount {
		clear(c.leaders)
	}
	state.mergeEntry(entry)
	update(&state)
	c.leaders[entry.PartitionId] = state
}

// mergeEntry adopts the hint of entry if it is newer. Without any hint, the first replica is the guess.
func (s *leaderState) mergeEntry(entry *pb.RouteEntry) {
	if s.address != "" && s.term >= entry.LeaderTerm {
		return
	}
	s.term = entry.LeaderTerm
	for _, replica := range entry.Replicas {
		if s.address == "" || replica.ReplicaId == entry.LeaderReplicaId {
			s.address = replica.Address
		}
	}
}

// observeHint records the leader that a follower named, unless a later term is known.
func (s *leaderState) observeHint(address string, term uint64, now time.Duration) {
	if address != "" && term >= s.term {
		s.address, s.term, s.confirmedAt = address, term, now
	}
}

// observeFailure records that the partition did not respond, and returns the duration of the outage.
func (s *leaderState) observeFailure(now time.Duration) time.Duration {
	if s.failedAt == 0 || now-s.failedAt > failureMemory {
		s.failingSince = now
	}
	s.failedAt = now
	return now - s.failingSince
}

// claimProbe returns the replica to probe while silent does not respond, or an empty string if
// another call has probed recently or there is no other replica.
func (s *leaderState) claimProbe(entry *pb.RouteEntry, silent string, now time.Duration) string {
	if now < s.nextProbeAt {
		return ""
	}
	s.nextProbeAt = now + max(probeInterval, GetBackoff(now-s.failingSince))
	if s.unconfirmedSince <= s.confirmedAt {
		s.unconfirmedSince = now
	}
	for range entry.Replicas {
		s.probeCount++
		if address := entry.Replicas[s.probeCount%len(entry.Replicas)].Address; address != silent {
			return address
		}
	}
	return ""
}
