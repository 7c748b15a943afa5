package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// maxPassExtension bounds the time that a long outage adds to searchTimeout. The extension lets a
// request complete over a link so slow that no probe returns in time.
const maxPassExtension = 4 * time.Second

var (
	errSilent    = errors.New("no response in time")
	errNotLeader = errors.New("replica is not the leader")
	errNoReplica = errors.New("server has no replica")
)

// attempt is one copy of the request. It is pending while call is not nil.
type attempt struct {
	call    *rpc.PendingCall
	address string
	sentAt  time.Duration
	// forwarder is the follower through which the request goes to address, or empty.
	forwarder string
}

// LeaderSearch is one bounded search for the leader's response. It belongs to one goroutine.
type LeaderSearch struct {
	caller    *Caller
	entry     *pb.RouteEntry
	method    pb.Method
	request   *pb.Request
	response  *pb.Response
	isQueued  bool
	isAwaited bool
	// acceptsFollower and isAtFollower describe the first attempt.
	acceptsFollower, isAtFollower bool
	termProbe                     *termProbe
	// silenceTimeout replaces SilenceTimeout before the first probe, unless it is zero.
	silenceTimeout time.Duration
	// silentAddress is the first server that did not respond in time.
	silentAddress string

	startedAt time.Duration
	deadline  time.Duration
	// timing is that of the request at timedAt.
	timing  rpc.Timing
	timedAt time.Duration
	// knownLeader was the most likely leader when primary was sent.
	knownLeader string
	primary     attempt
	probe       attempt
	outcome     Outcome
	// wasSilent is set once a wait has timed out. A slow server is not suspected again before quietUntil.
	wasSilent  bool
	quietUntil time.Duration
	// aliveAt is when a probe was last left out because the silent server answered other calls, or had accepted a connection.
	aliveAt time.Duration

	// The current round tries each address once.
	visited     []string
	hasFollower bool
	// overloadedAddress is the last server that has refused an attempt for overload, or empty.
	overloadedAddress string

	lastError   error
	lastAddress string
}

// StartedAt returns the clock's time from which the timeout of Wait counts. A queued search starts when
// its caller turns to it, so that it is not charged for the passes before it.
func (s *LeaderSearch) StartedAt() time.Duration {
	if s.isQueued && !s.isAwaited {
		s.startedAt, s.isAwaited = s.caller.clock.Now(), true
	}
	return s.startedAt
}

// SetSilenceTimeout changes the delay of the first probe. It must be called between the start and Wait.
func (s *LeaderSearch) SetSilenceTimeout(timeout time.Duration) { s.silenceTimeout = timeout }

// Wait completes the search, with the results of Caller.Call. It waits for a slow server for as long as
// the other replicas name it as the leader, until timeout after the start of the search. The last attempt
// gets SilenceTimeout regardless, since an unread refusal would count as an unknown outcome. While the server
// announces a backlog, the search can last for the timeout that it has stated at its start.
func (s *LeaderSearch) Wait(ctx context.Context, timeout time.Duration) (Outcome, error) {
	s.deadline = s.StartedAt() + timeout
	var err error
	if s.isAtFollower {
		err = s.waitForFollower(ctx)
	} else {
		err = s.run(ctx)
	}
	if s.termProbe != nil {
		err = s.finishTermProbe(ctx, err)
	}
	if s.acceptsFollower && err == nil {
		s.followReadReplica()
	}
	s.cancel(&s.primary)
	s.cancel(&s.probe)
	return s.outcome, err
}

func (s *LeaderSearch) run(ctx context.Context) error {
	timeout := cmp.Or(s.silenceTimeout, SilenceTimeout)
	if s.caller.silences.contains(s.primary.address, s.startedAt) {
		timeout = suspectSilenceTimeout
	}
	if s.isQueued && (s.deadline <= s.startedAt || s.caller.GetLeader(s.entry) != s.knownLeader) {
		timeout = 0 // an earlier search of the same batch has already waited for this server
	}
	for {
		finished, err := s.waitForAttempt(ctx, max(timeout, time.Nanosecond))
		switch {
		case finished == nil:
			s.silentAddress = cmp.Or(s.silentAddress, s.primary.address)
			err = s.handleSilence(ctx)
		case err == nil && s.handleResponse(finished):
			if s.outcome.HasReplacedSilentLeader = s.silentAddress != "" && s.silentAddress != finished.address; s.outcome.HasReplacedSilentLeader {
				s.caller.silences.add(s.silentAddress, s.startedAt)
			}
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case err == nil && s.haveOtherReplicasMoved():
			return s.getError()
		case err != nil:
			s.handleError(finished, err)
			err = nil
		}
		if err == nil {
			err = s.replacePrimary(ctx)
		}
		if err != nil {
			return err
		}
		now := s.caller.clock.Now()
		// An attempt that outlasts an election waits for an overloaded leader, together with many others.
		age := now - s.primary.sentAt
		timeout = max(SilenceTimeout-age, probeInterval, min((age-searchTimeout)/2, maxBackoff, s.deadline-now), min(s.quietUntil, s.deadline)-now)
	}
}

// waitForAttempt ends and returns the first attempt that finishes, or returns nil after timeout.
func (s *LeaderSearch) waitForAttempt(ctx context.Context, timeout time.Duration) (*attempt, error) {
	finished := &s.primary
	if s.probe.call != nil {
		call, err := rpc.WaitEither(ctx, timeout, s.primary.call, s.probe.call)
		switch {
		case errors.Is(err, rpc.ErrTimeout):
			return nil, nil
		case err != nil:
			return finished, err
		case call == s.probe.call:
			finished = &s.probe
		}
	}
	resetResponse(s.response)
	err := finished.call.Wait(ctx, timeout)
	if err != nil {
		if errors.Is(err, rpc.ErrTimeout) && !errors.Is(err, rpc.ErrNotSent) {
			return nil, nil
		}
		s.outcome.MayHaveExecuted = s.outcome.MayHaveExecuted || !errors.Is(err, rpc.ErrNotSent)
	}
	finished.call = nil
	return finished, err
}

// resetResponse keeps the capacity of an empty Attributes, which cannot be in use.
func resetResponse(response *pb.Response) {
	attributes := response.Attributes
	*response = pb.Response{}
	if len(attributes) == 0 {
		response.Attributes = attributes
	}
}

// handleResponse reports whether the response ends the search.
func (s *LeaderSearch) handleResponse(answered *attempt) bool {
	s.outcome.Address, s.outcome.SentAt = cmp.Or(answered.forwarder, answered.address), answered.sentAt
	s.observeLatency(answered)
	s.caller.silences.remove(s.outcome.Address)
	switch s.response.Status {
	case pb.Status_STATUS_NO_REPLICA:
		s.handleError(answered, errNoReplica)
		return false
	case pb.Status_STATUS_NOT_LEADER:
		s.hasFollower = true
		s.handleError(answered, errNotLeader)
		now := s.caller.clock.Now()
		s.caller.updateState(s.entry, func(state *leaderState) {
			state.observeHint(s.response.LeaderAddress, s.response.LeaderTerm, now)
			if answered.forwarder == "" && state.observeFollower(answered.address, s.response, now) {
				s.caller.hasForwarders.Store(true)
			}
		})
		return false
	case pb.Status_STATUS_OK, pb.Status_STATUS_INDIRECT, pb.Status_STATUS_PATH_REFUSED:
		// Only a leader gives these statuses.
		if s.lastError != nil && answered.forwarder == "" {
			now := s.caller.clock.Now()
			s.caller.updateState(s.entry, func(state *leaderState) {
				*state = leaderState{address: answered.address, term: max(state.term, s.response.LeaderTerm), confirmedAt: now}
			})
		}
	}
	return true
}

// observeLatency ignores a response that the server has held on purpose, or that the caller has read late.
func (s *LeaderSearch) observeLatency(answered *attempt) {
	table := &s.caller.latencies
	if (!s.wasSilent && !table.hasSamples.Load()) || s.response.Status == pb.Status_STATUS_RETRY {
		return
	}
	now := s.caller.clock.Now()
	if latency := now - answered.sentAt; s.wasSilent || latency < SilenceTimeout {
		table.recordLatency(answered.address, latency, now)
	}
}

func (s *LeaderSearch) handleError(failed *attempt, err error) {
	if failed.forwarder != "" && !errors.Is(err, rpc.ErrOverloaded) {
		s.dropForwarder()
	}
	address := failed.address
	s.lastError, s.lastAddress = err, address
	if errors.Is(err, rpc.ErrOverloaded) {
		s.overloadedAddress = address
	}
	if !slices.Contains(s.visited, address) {
		s.visited = append(s.visited, address)
	}
}

// haveOtherReplicasMoved reports whether the probes have found no replica that could name a successor of the silent
// server. Only a newer route can then find the partition.
func (s *LeaderSearch) haveOtherReplicasMoved() bool {
	return s.primary.call != nil && !s.hasFollower && !slices.ContainsFunc(s.entry.Replicas, func(replica *pb.GroupMember) bool {
		return replica.Address != s.primary.address && !slices.Contains(s.visited, replica.Address)
	})
}

// handleSilence probes another replica if none was probed recently, or ends the search.
func (s *LeaderSearch) handleSilence(ctx context.Context) error {
	s.lastError, s.lastAddress, s.wasSilent = errSilent, s.primary.address, true
	now := s.caller.clock.Now()
	if s.waitForHandshake(now) {
		return nil
	}
	if backlog := s.caller.pool.GetAnnouncedBacklog(s.primary.address); backlog > 0 {
		if s.deadline = max(s.deadline, min(now+backlog, s.timedAt+s.timing.Timeout)); now < s.deadline {
			s.quietUntil, s.aliveAt = now+backlog, now+backlog
			return nil
		}
	}
	table := &s.caller.latencies
	latency := table.getLatency(s.primary.address, now)
	probeLatency := table.limitLatency(s.primary.address, latency, s.entry, now)
	if s.quietUntil = s.primary.sentAt + probeLatency*3/2; now < min(s.quietUntil, s.deadline) {
		return nil
	}
	if latency > 0 && now < s.deadline && !table.spendProbe(s.primary.address, s.primary.sentAt, probeLatency*3/2, now) {
		s.quietUntil, s.aliveAt = now+SilenceTimeout/2, now
		return nil
	}
	s.quietUntil = now + probeLatency/2
	if now-s.probe.sentAt >= max(SilenceTimeout, table.getLatency(s.probe.address, now)*3/2) {
		s.cancel(&s.probe)
	}
	var target string
	var unconfirmedDuration time.Duration
	isExpired := now >= s.deadline
	s.caller.updateState(s.entry, func(state *leaderState) {
		limit := searchTimeout + 3*latency + min(state.observeFailure(now), maxPassExtension)/2
		if state.address != s.knownLeader || isExpired {
			return
		}
		confirmedAt := max(s.startedAt, s.aliveAt)
		if state.address == s.primary.address {
			confirmedAt = max(confirmedAt, state.confirmedAt)
		}
		isExpired = now-confirmedAt >= limit && len(s.entry.Replicas) > 1
		if !isExpired && s.probe.call == nil && !isNearDeadline(ctx, 0) {
			target = state.claimProbe(s.entry, s.primary.address, now)
			unconfirmedDuration = now - state.unconfirmedSince
		}
	})
	if isExpired {
		return s.getError()
	}
	if target != "" {
		s.probe = s.send(s.limitHandshakes(target, unconfirmedDuration), now)
	}
	return nil
}

// replacePrimary sends the next attempt if the primary one has failed or another leader has become known.
func (s *LeaderSearch) replacePrimary(ctx context.Context) error {
	leader := s.caller.GetLeader(s.entry)
	if s.primary.call != nil && (leader == s.knownLeader || leader == s.primary.address) {
		s.knownLeader = leader
		return nil
	}
	if s.primary.call != nil {
		// The new leader may have refused a probe before it won the election.
		s.visited = s.visited[:0]
	}
	s.cancel(&s.primary)
	s.knownLeader, s.quietUntil = leader, 0
	if s.probe.call != nil && s.probe.address == leader {
		s.primary, s.probe = s.probe, attempt{}
		return nil
	}
	if s.lastAddress == leader && errors.Is(s.lastError, rpc.ErrOverloaded) {
		return s.getError() // The followers would only name the server that has refused.
	}
	target := s.getUnvisitedAddress()
	if target == "" {
		if err := s.waitForNextRound(ctx); err != nil {
			return err
		}
		s.knownLeader = s.caller.GetLeader(s.entry)
		target = s.knownLeader
	}
	now := s.caller.clock.Now()
	if now >= s.deadline {
		return s.getError()
	}
	s.primary = s.send(target, now)
	return nil
}

func (s *LeaderSearch) getUnvisitedAddress() string {
	if !slices.Contains(s.visited, s.knownLeader) {
		return s.knownLeader
	}
	for _, replica := range s.entry.Replicas {
		if !slices.Contains(s.visited, replica.Address) {
			return replica.Address
		}
	}
	return ""
}

// waitForNextRound waits for an election. It ends the search instead if no replica was found, since the
// route may be stale, or if a server is overloaded, since that needs a longer backoff.
func (s *LeaderSearch) waitForNextRound(ctx context.Context) error {
	now := s.caller.clock.Now()
	if !s.hasFollower || s.overloadedAddress != "" || now >= min(s.startedAt+searchTimeout, s.deadline) {
		return s.getError()
	}
	var failureDuration time.Duration
	s.caller.updateState(s.entry, func(state *leaderState) { failureDuration = state.observeFailure(now) })
	s.visited, s.hasFollower = s.visited[:0], false
	return WaitToRetry(ctx, min(GetBackoff(failureDuration), s.deadline-now))
}

func (s *LeaderSearch) send(address string, now time.Duration) attempt {
	s.outcome.ExtraAttemptCount++
	return s.startAttempt(address, now, false)
}

func (s *LeaderSearch) cancel(pending *attempt) {
	if pending.call != nil && pending.call.Cancel() {
		s.outcome.MayHaveExecuted = true
	}
	pending.call = nil
}

// getError hides rpc.ErrNotSent if it is true only of the last attempt.
func (s *LeaderSearch) getError() error {
	cause := s.lastError
	if s.overloadedAddress != "" {
		return fmt.Errorf("partition %d: %w: %s: %w", s.entry.PartitionId, ErrNoLeader, s.overloadedAddress, rpc.ErrOverloaded)
	}
	if s.outcome.MayHaveExecuted && errors.Is(cause, rpc.ErrNotSent) {
		cause = errors.New(cause.Error())
	}
	return fmt.Errorf("partition %d: %w: %s: %w", s.entry.PartitionId, ErrNoLeader, s.lastAddress, cause)
}
