package router

import (
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// forwardingDelay exceeds the time for which followers name a leader that has failed.
const forwardingDelay = 2 * time.Second

// forwarding is the evidence that only the link to a partition's leader is cut.
type forwarding struct {
	// namedLeader is the address that followers have given as the leader of namedTerm from namedSince to namedAt.
	namedLeader         string
	namedTerm           uint64
	namedSince, namedAt time.Duration
	// forwarder is the last follower that did so after forwardingDelay, or empty.
	forwarder string
}

// observeFollower records the hint in a refusal of the follower at address, and reports whether that is now the forwarder.
func (f *forwarding) observeFollower(address string, refusal *pb.Response, now time.Duration) bool {
	switch {
	case refusal.LeaderAddress == "" || refusal.LeaderAddress == address || refusal.LeaderTerm < f.namedTerm:
		return false
	case refusal.LeaderAddress != f.namedLeader || refusal.LeaderTerm != f.namedTerm || f.forwarder == "" && now-f.namedAt > failureMemory:
		*f = forwarding{namedLeader: refusal.LeaderAddress, namedTerm: refusal.LeaderTerm, namedSince: now}
	case now-f.namedSince >= forwardingDelay:
		f.forwarder = address
	}
	f.namedAt = now
	return f.forwarder == address
}

func getForwardingMethod(method pb.Method) pb.Method {
	switch method {
	case pb.Method_METHOD_READ:
		return pb.Method_METHOD_FORWARD_READ
	case pb.Method_METHOD_MUTATE:
		return pb.Method_METHOD_FORWARD_MUTATE
	case pb.Method_METHOD_TRANSACTION:
		return pb.Method_METHOD_FORWARD_TRANSACTION
	default:
		return pb.Method_METHOD_UNSPECIFIED
	}
}

// getForwarder returns the follower through which to reach address, or an empty string for the direct link.
func (s *LeaderSearch) getForwarder(address string) string {
	if getForwardingMethod(s.method) == pb.Method_METHOD_UNSPECIFIED {
		return ""
	}
	if address == s.knownLeader && s.caller.pool.IsQueued(address) {
		return s.findReplica(address, isConnected)
	}
	if !s.caller.hasForwarders.Load() {
		return ""
	}
	state := s.caller.getState(s.entry)
	if state.forwarder == "" || state.namedLeader != address {
		return ""
	}
	if !s.caller.pool.IsUnreachable(address) {
		s.dropForwarder()
		return ""
	}
	return state.forwarder
}

// dropForwarder selects the direct link until a follower names the leader again.
func (s *LeaderSearch) dropForwarder() {
	s.caller.updateState(s.entry, func(state *leaderState) { state.forwarder = "" })
}

func (s *LeaderSearch) startAttempt(address string, now time.Duration, isQueued bool) attempt {
	started, pool := attempt{address: address, sentAt: now}, s.caller.pool
	timing := s.timing.Advance(now - s.timedAt)
	if forwarder := s.getForwarder(address); forwarder != "" {
		started.call, started.forwarder = pool.StartWithTiming(forwarder, rpc.Method(getForwardingMethod(s.method)), s.request, s.response, timing, false), forwarder
	} else {
		started.call = pool.StartWithTiming(address, rpc.Method(s.method), s.request, s.response, timing, isQueued)
	}
	return started
}
