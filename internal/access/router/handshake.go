package router

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

func isConnected(state rpc.ConnectionState) bool    { return state == rpc.StateConnected }
func isDisconnected(state rpc.ConnectionState) bool { return state == rpc.StateDisconnected }

// findReplica returns a random replica other than excluded whose connection matches, or an empty string.
func (s *LeaderSearch) findReplica(excluded string, matches func(rpc.ConnectionState) bool) string {
	replicas := s.entry.Replicas
	offset := rand.IntN(max(len(replicas), 1))
	for index := range replicas {
		if address := replicas[(offset+index)%len(replicas)].Address; address != excluded && matches(s.caller.pool.GetState(address)) {
			return address
		}
	}
	return ""
}

// waitForHandshake reports whether a TLS handshake explains the silence of the primary attempt, so that no probe is needed.
// While the leader has the handshake in its queue, a connected follower forwards the request. After forwardingDelay, one
// follower is dialed for that purpose. See journal/handshake-storms.md.
func (s *LeaderSearch) waitForHandshake(now time.Duration) bool {
	address, pool := s.primary.address, s.caller.pool
	if now >= s.deadline || !pool.GetState(address).IsInHandshake() {
		return false
	}
	switch {
	case s.primary.forwarder != "":
	case s.getForwarder(address) != "":
		s.cancel(&s.primary)
		s.primary = s.send(address, now)
	case now-s.primary.sentAt >= forwardingDelay && pool.IsQueued(address) &&
		s.findReplica(address, func(state rpc.ConnectionState) bool { return !isDisconnected(state) }) == "":
		if follower := s.findReplica(address, isDisconnected); follower != "" {
			pool.Connect(follower)
		}
	}
	s.quietUntil, s.aliveAt = now+probeInterval, now
	return true
}

// limitHandshakes returns the replica to probe in place of target, if that would need a new connection: one whose handshake is in
// progress, or a connected one unless probes have been unconfirmed for SilenceTimeout. In a group of over three replicas, that may be
// in the leader's zone and as silent, so the first probe of a search prefers none, unless handshakes have been queued lately.
func (s *LeaderSearch) limitHandshakes(target string, unconfirmedDuration time.Duration) string {
	if hasMetNoFollower := len(s.visited) > 0 && !s.hasFollower; hasMetNoFollower || !isDisconnected(s.caller.pool.GetState(target)) {
		return target
	}
	prefersConnected := unconfirmedDuration < SilenceTimeout && (s.hasFollower || len(s.entry.Replicas) <= 3 || s.caller.pool.HadQueuedHandshake(latencyMemory))
	substitute := s.findReplica(s.primary.address, func(state rpc.ConnectionState) bool {
		return state.IsInHandshake() || isConnected(state) && prefersConnected
	})
	return cmp.Or(substitute, target)
}
