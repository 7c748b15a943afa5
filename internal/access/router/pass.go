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

// maxPassExtension bounds the time that a long outage adds to passTimeout. The extension lets a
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

// Pass is one bounded search for the leader's response. It belongs to one goroutine.
type Pass struct {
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
	visited      []string
	hasFollower  bool
	isOverloaded bool

	lastError   error
	lastAddress string
}

// StartedAt returns the clock's time from which the timeout of Wait counts. A queued pass starts when
// its caller turns to it, so that it is not charged for the passes before it.
func (p *Pass) StartedAt() time.Duration {
	if p.isQueued && !p.isAwaited {
		p.startedAt, p.isAwaited = p.caller.clock.Now(), true
	}
	return p.startedAt
}

// SetSilenceTimeout changes the delay of the first probe. It must be called between the start and Wait.
func (p *Pass) SetSilenceTimeout(timeout time.Duration) { p.silenceTimeout = timeout }

// Wait completes the pass, with the results of Caller.Call. It waits for a slow server for as long as
// the other replicas name it as the leader, until timeout after the start of the pass. The last attempt
// gets SilenceTimeout regardless, since an unread refusal would count as an unknown outcome.
func (p *Pass) Wait(ctx context.Context, timeout time.Duration) (Outcome, error) {
	p.deadline = p.StartedAt() + timeout
	var err error
	if !p.isAtFollower || !p.waitForFollower(ctx) {
		err = p.run(ctx)
	}
	if p.termProbe != nil {
		err = p.finishTermProbe(ctx, err)
	}
	if p.acceptsFollower && err == nil {
		p.followReadReplica()
	}
	p.cancel(&p.primary)
	p.cancel(&p.probe)
	return p.outcome, err
}

func (p *Pass) run(ctx context.Context) error {
	timeout := cmp.Or(p.silenceTimeout, SilenceTimeout)
	if p.caller.silences.contains(p.primary.address, p.startedAt) {
		timeout = suspectSilenceTimeout
	}
	if p.isQueued && (p.deadline <= p.startedAt || p.caller.GetLeader(p.entry) != p.knownLeader) {
		timeout = 0 // an earlier pass of the same batch has already waited for this server
	}
	for {
		finished, err := p.waitForAttempt(ctx, max(timeout, time.Nanosecond))
		switch {
		case finished == nil:
			p.silentAddress = cmp.Or(p.silentAddress, p.primary.address)
			err = p.handleSilence(ctx)
		case err == nil && p.handleResponse(finished):
			if p.outcome.HasReplacedSilentLeader = p.silentAddress != "" && p.silentAddress != finished.address; p.outcome.HasReplacedSilentLeader {
				p.caller.silences.add(p.silentAddress, p.startedAt)
			}
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case err == nil && p.haveOtherReplicasMoved():
			return p.getError()
		case err != nil:
			p.handleError(finished, err)
			err = nil
		}
		if err == nil {
			err = p.replacePrimary(ctx)
		}
		if err != nil {
			return err
		}
		now := p.caller.clock.Now()
		// An attempt that outlasts an election waits for an overloaded leader, together with many others.
		age := now - p.primary.sentAt
		timeout = max(SilenceTimeout-age, probeInterval, min((age-passTimeout)/2, maxBackoff, p.deadline-now), min(p.quietUntil, p.deadline)-now)
	}
}

// waitForAttempt ends and returns the first attempt that finishes, or returns nil after timeout.
func (p *Pass) waitForAttempt(ctx context.Context, timeout time.Duration) (*attempt, error) {
	finished := &p.primary
	if p.probe.call != nil {
		call, err := rpc.WaitEither(ctx, timeout, p.primary.call, p.probe.call)
		switch {
		case errors.Is(err, rpc.ErrTimeout):
			return nil, nil
		case err != nil:
			return finished, err
		case call == p.probe.call:
			finished = &p.probe
		}
	}
	resetResponse(p.response)
	err := finished.call.Wait(ctx, timeout)
	if err != nil {
		if errors.Is(err, rpc.ErrTimeout) && !errors.Is(err, rpc.ErrNotSent) {
			return nil, nil
		}
		p.outcome.MayHaveExecuted = p.outcome.MayHaveExecuted || !errors.Is(err, rpc.ErrNotSent)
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

// handleResponse reports whether the response ends the pass.
func (p *Pass) handleResponse(answered *attempt) bool {
	p.outcome.Address, p.outcome.SentAt = cmp.Or(answered.forwarder, answered.address), answered.sentAt
	p.observeLatency(answered)
	p.caller.silences.remove(p.outcome.Address)
	switch p.response.Status {
	case pb.Status_STATUS_NO_REPLICA:
		p.handleError(answered, errNoReplica)
		return false
	case pb.Status_STATUS_NOT_LEADER:
		p.hasFollower = true
		p.handleError(answered, errNotLeader)
		now := p.caller.clock.Now()
		p.caller.updateState(p.entry, func(state *leaderState) {
			state.observeHint(p.response.LeaderAddress, p.response.LeaderTerm, now)
			if answered.forwarder == "" && state.observeFollower(answered.address, p.response, now) {
				p.caller.hasForwarders.Store(true)
			}
		})
		return false
	case pb.Status_STATUS_OK, pb.Status_STATUS_INDIRECT, pb.Status_STATUS_PATH_REFUSED:
		// Only a leader gives these statuses.
		if p.lastError != nil && answered.forwarder == "" {
			now := p.caller.clock.Now()
			p.caller.updateState(p.entry, func(state *leaderState) {
				*state = leaderState{address: answered.address, term: max(state.term, p.response.LeaderTerm), confirmedAt: now}
			})
		}
	}
	return true
}

// observeLatency ignores a response that the server has held on purpose, or that the caller has read late.
func (p *Pass) observeLatency(answered *attempt) {
	table := &p.caller.latencies
	if (!p.wasSilent && !table.hasSamples.Load()) || p.response.Status == pb.Status_STATUS_RETRY {
		return
	}
	now := p.caller.clock.Now()
	if latency := now - answered.sentAt; p.wasSilent || latency < SilenceTimeout {
		table.recordLatency(answered.address, latency, now)
	}
}

func (p *Pass) handleError(failed *attempt, err error) {
	if failed.forwarder != "" && !errors.Is(err, rpc.ErrOverloaded) {
		p.dropForwarder()
	}
	address := failed.address
	p.lastError, p.lastAddress = err, address
	p.isOverloaded = p.isOverloaded || errors.Is(err, rpc.ErrOverloaded)
	if !slices.Contains(p.visited, address) {
		p.visited = append(p.visited, address)
	}
}

// haveOtherReplicasMoved reports whether the probes have found no replica that could name a successor of the silent
// server. Only a newer route can then find the partition.
func (p *Pass) haveOtherReplicasMoved() bool {
	return p.primary.call != nil && !p.hasFollower && !slices.ContainsFunc(p.entry.Replicas, func(replica *pb.GroupMember) bool {
		return replica.Address != p.primary.address && !slices.Contains(p.visited, replica.Address)
	})
}

// handleSilence probes another replica if none was probed recently, or ends the pass.
func (p *Pass) handleSilence(ctx context.Context) error {
	p.lastError, p.lastAddress, p.wasSilent = errSilent, p.primary.address, true
	now := p.caller.clock.Now()
	if duration, isInProgress := p.caller.pool.GetHandshakeDuration(p.primary.address); isInProgress && duration < handshakeSilenceTimeout && now < p.deadline {
		p.quietUntil, p.aliveAt = now+handshakeSilenceTimeout-duration, now
		return nil
	}
	table := &p.caller.latencies
	latency := table.getLatency(p.primary.address, now)
	probeLatency := table.limitLatency(p.primary.address, latency, p.entry, now)
	if p.quietUntil = p.primary.sentAt + probeLatency*3/2; now < min(p.quietUntil, p.deadline) {
		return nil
	}
	if latency > 0 && now < p.deadline && !table.spendProbe(p.primary.address, p.primary.sentAt, probeLatency*3/2, now) {
		p.quietUntil, p.aliveAt = now+SilenceTimeout/2, now
		return nil
	}
	p.quietUntil = now + probeLatency/2
	if now-p.probe.sentAt >= max(SilenceTimeout, table.getLatency(p.probe.address, now)*3/2) {
		p.cancel(&p.probe)
	}
	var target string
	isExpired := now >= p.deadline
	p.caller.updateState(p.entry, func(state *leaderState) {
		limit := passTimeout + 3*latency + min(state.observeFailure(now), maxPassExtension)/2
		if state.address != p.knownLeader || isExpired {
			return
		}
		confirmedAt := max(p.startedAt, p.aliveAt)
		if state.address == p.primary.address {
			confirmedAt = max(confirmedAt, state.confirmedAt)
		}
		isExpired = now-confirmedAt >= limit && len(p.entry.Replicas) > 1
		if !isExpired && p.probe.call == nil && !isNearDeadline(ctx, 0) {
			target = state.claimProbe(p.entry, p.primary.address, now)
		}
	})
	if isExpired {
		return p.getError()
	}
	if target != "" {
		p.probe = p.send(target, now)
	}
	return nil
}

// replacePrimary sends the next attempt if the primary one has failed or another leader has become known.
func (p *Pass) replacePrimary(ctx context.Context) error {
	leader := p.caller.GetLeader(p.entry)
	if p.primary.call != nil && (leader == p.knownLeader || leader == p.primary.address) {
		p.knownLeader = leader
		return nil
	}
	if p.primary.call != nil {
		// The new leader may have refused a probe before it won the election.
		p.visited = p.visited[:0]
	}
	p.cancel(&p.primary)
	p.knownLeader, p.quietUntil = leader, 0
	if p.probe.call != nil && p.probe.address == leader {
		p.primary, p.probe = p.probe, attempt{}
		return nil
	}
	if p.lastAddress == leader && errors.Is(p.lastError, rpc.ErrOverloaded) {
		return p.getError() // The followers would only name the server that has refused.
	}
	target := p.getUnvisitedAddress()
	if target == "" {
		if err := p.waitForNextRound(ctx); err != nil {
			return err
		}
		p.knownLeader = p.caller.GetLeader(p.entry)
		target = p.knownLeader
	}
	now := p.caller.clock.Now()
	if now >= p.deadline {
		return p.getError()
	}
	p.primary = p.send(target, now)
	return nil
}

func (p *Pass) getUnvisitedAddress() string {
	if !slices.Contains(p.visited, p.knownLeader) {
		return p.knownLeader
	}
	for _, replica := range p.entry.Replicas {
		if !slices.Contains(p.visited, replica.Address) {
			return replica.Address
		}
	}
	return ""
}

// waitForNextRound waits for an election. It ends the pass instead if no replica was found, since the
// route may be stale, or if a server is overloaded, since that needs a longer backoff.
func (p *Pass) waitForNextRound(ctx context.Context) error {
	now := p.caller.clock.Now()
	if !p.hasFollower || p.isOverloaded || now >= min(p.startedAt+passTimeout, p.deadline) {
		return p.getError()
	}
	var failureDuration time.Duration
	p.caller.updateState(p.entry, func(state *leaderState) { failureDuration = state.observeFailure(now) })
	p.visited, p.hasFollower = p.visited[:0], false
	return WaitToRetry(ctx, min(GetBackoff(failureDuration), p.deadline-now))
}

func (p *Pass) send(address string, now time.Duration) attempt {
	p.outcome.ExtraAttemptCount++
	return p.startAttempt(address, now, false)
}

func (p *Pass) cancel(pending *attempt) {
	if pending.call != nil && pending.call.Cancel() {
		p.outcome.MayHaveExecuted = true
	}
	pending.call = nil
}

// getError hides rpc.ErrNotSent if it is true only of the last attempt.
func (p *Pass) getError() error {
	cause := p.lastError
	if p.isOverloaded {
		return fmt.Errorf("partition %d: %w: %w", p.entry.PartitionId, ErrNoLeader, rpc.ErrOverloaded)
	}
	if p.outcome.MayHaveExecuted && errors.Is(cause, rpc.ErrNotSent) {
		cause = errors.New(cause.Error())
	}
	return fmt.Errorf("partition %d: %w: %s: %w", p.entry.PartitionId, ErrNoLeader, p.lastAddress, cause)
}
