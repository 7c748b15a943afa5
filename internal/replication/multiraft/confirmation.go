package multiraft

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

// A leader confirms a read by asking just enough voters for a majority whether they are still in its term. If they
// are, no later term had a leader when the read arrived. Neither end runs the group for that, and every read has its
// own request, so it waits for no earlier one. A read that is refused or times out continues with ReadIndex (read.go),
// which asks every voter and finds a later term. The clock only chooses voters and ends waits.
// See journal/read-confirmation.md.

const (
	// A request times out after timeoutRoundTrips of its peer, within these bounds.
	timeoutRoundTrips      = 4
	minConfirmationTimeout = 20 * time.Millisecond
	maxConfirmationTimeout = 200 * time.Millisecond
	// confirmationScanInterval is the resolution of those timeouts.
	confirmationScanInterval = 10 * time.Millisecond
	// The estimate of a round trip loses 1/roundTripDecayTicks at each tick, so a peer that was slow is tried again.
	roundTripDecayTicks = 64
)

// readQuorum is what a serving leader publishes for its reads. It is immutable.
type readQuorum struct {
	term uint64
	// voters holds the other voters. Any requiredCount of them form a quorum with the leader.
	voters        []*member
	requiredCount int
	// members holds the learners too.
	members []*member
}

// pendingRead is a read that awaits the responses of voters.
type pendingRead struct {
	group             *Group
	done              func(error)
	term, commitIndex uint64
	awaitedCount      atomic.Int32
	hasFailed         atomic.Bool
}

var pendingReadPool = sync.Pool{New: func() any { return new(pendingRead) }}

// sentConfirmation is a confirmationRequest that has no response yet.
type sentConfirmation struct {
	id     uint64
	sentAt time.Duration
	voter  *member
	read   *pendingRead
}

func (g *Group) publishReadQuorum() {
	if !g.isServing() || !g.isVoter {
		g.readQuorum.Store(nil)
		return
	}
	voters := slices.DeleteFunc(slices.Clone(g.members), func(m *member) bool { return !m.isVoter() })
	members := slices.DeleteFunc(slices.Clone(g.members), func(m *member) bool { return m.isGuest })
	g.readQuorum.Store(&readQuorum{term: g.term, voters: voters, requiredCount: countVoters(g.descriptor) / 2, members: members})
}

// publishSupportedTerm must run after a change of the term, before any message of the new term leaves.
func (g *Group) publishSupportedTerm() {
	if g.isStopped.Load() || !g.mayServe(g.term) {
		g.supportedTerm.Store(0)
	} else {
		g.supportedTerm.Store(g.term)
	}
}

// chooseVoters appends the requiredCount available voters with the shortest round trips, or all if there are fewer.
// Groups with the same peers thus choose alike, and share their writes.
func (q *readQuorum) chooseVoters(chosen []*member) []*member {
	for len(chosen) < q.requiredCount {
		var best *member
		for _, m := range q.voters {
			if m.peer.isLive() && !m.refusesConfirmations.Load() && !slices.Contains(chosen, m) &&
				(best == nil || m.peer.roundTripTime.Load() < best.peer.roundTripTime.Load()) {
				best = m
			}
		}
		if best == nil {
			break
		}
		chosen = append(chosen, best)
	}
	return chosen
}

// startConfirmation returns false, and does nothing, if the read needs ReadIndex. confirmer is nil, or a voter of quorum
// that has confirmed the read already.
func (g *Group) startConfirmation(quorum *readQuorum, confirmer *member, done func(error)) bool {
	if quorum == nil || g.host.config.GetClusterVersion() < schema.Version3 {
		return false
	}
	var buffer [maxMembers / 2]*member
	confirmers := buffer[:0]
	if confirmer != nil {
		confirmers = append(confirmers, confirmer)
	}
	voters := quorum.chooseVoters(confirmers)
	if len(voters) < quorum.requiredCount {
		return false
	}
	voters = voters[len(confirmers):]
	read := pendingReadPool.Get().(*pendingRead)
	read.group, read.done, read.term, read.commitIndex = g, done, quorum.term, g.publishedCommitIndex.Load()
	read.awaitedCount.Store(int32(len(voters)) + 1)
	for _, voter := range voters {
		if !voter.peer.sendConfirmation(voter, read) {
			read.countResponse(false)
		}
	}
	read.countResponse(true) // That of the leader.
	return true
}

// countResponse finishes the read at its last response. The caller holds no lock.
func (r *pendingRead) countResponse(isConfirmed bool) {
	if !isConfirmed {
		r.hasFailed.Store(true)
	}
	if r.awaitedCount.Add(-1) > 0 {
		return
	}
	g, done := r.group, r.done
	quorum := g.readQuorum.Load()
	isLeading := quorum != nil && quorum.term == r.term
	isReadable := !r.hasFailed.Load() && isLeading && g.publishedAppliedIndex.Load() >= r.commitIndex
	*r = pendingRead{}
	pendingReadPool.Put(r)
	if !isReadable {
		g.queueReadIndex(done)
		return
	}
	g.queuedReadCount.Add(-1)
	done(nil)
}

// sendConfirmation returns false if the peer has no connection.
func (p *peer) sendConfirmation(voter *member, read *pendingRead) bool {
	now := p.host.clock.Now()
	p.mutex.Lock()
	c := p.connection
	if c == nil {
		p.mutex.Unlock()
		return false
	}
	c.lastConfirmationID++
	c.sentConfirmations = append(c.sentConfirmations, sentConfirmation{c.lastConfirmationID, now, voter, read})
	p.frame = appendConfirmationRequest(p.frame, confirmationRequest{c.lastConfirmationID, read.group.id, voter.id, read.term})
	p.flushAndUnlock()
	p.host.scheduleConfirmationScan()
	return true
}

// handleConfirmationRequest adds a request to the response that finishRead sends.
func (c *connection) handleConfirmationRequest(request confirmationRequest) {
	g := c.host.GetGroup(request.groupID)
	isConfirmed := g != nil && g.replicaID == request.replicaID && g.supportedTerm.Load() == request.term
	if c.response.confirmedCount > 0 && (!isConfirmed || request.id != c.response.lastID+1) {
		c.queueConfirmationResponse()
	}
	c.response.lastID = request.id
	if isConfirmed {
		c.response.confirmedCount++
	}
}

func (c *connection) queueConfirmationResponse() {
	if c.response.lastID == 0 {
		return
	}
	p := c.peer
	p.mutex.Lock()
	if p.connection == c { // The ids have no meaning on another connection.
		p.frame = appendConfirmationResponse(p.frame, c.response)
	}
	p.mutex.Unlock()
	c.burst.markForFlush(p)
	c.response = confirmationResponse{}
}

func (c *connection) handleConfirmationResponse(response confirmationResponse) {
	c.answered = c.takeConfirmations(c.answered, func(sent sentConfirmation) bool { return sent.id <= response.lastID })
	if len(c.answered) == 0 {
		return
	}
	estimate := c.peer.roundTripTime.Load()
	c.peer.roundTripTime.Store(estimate + (int64(c.host.clock.Now()-c.answered[0].sentAt)-estimate)/4)
	c.host.counters.readConfirmations.Add(response.confirmedCount)
	for _, sent := range c.answered {
		isConfirmed := response.lastID-sent.id < response.confirmedCount
		if !isConfirmed {
			sent.voter.refusesConfirmations.Store(true)
		}
		sent.read.countResponse(isConfirmed)
	}
	c.answered = clearSlice(c.answered)
}

// takeConfirmations moves the oldest requests to taken, for as long as accept is true.
func (c *connection) takeConfirmations(taken []sentConfirmation, accept func(sentConfirmation) bool) []sentConfirmation {
	c.peer.mutex.Lock()
	defer c.peer.mutex.Unlock()
	count := 0
	for count < len(c.sentConfirmations) && accept(c.sentConfirmations[count]) {
		count++
	}
	taken = append(taken, c.sentConfirmations[:count]...)
	c.sentConfirmations = slices.Delete(c.sentConfirmations, 0, count)
	return taken
}

// failConfirmations runs when c is no longer the connection of its peer.
func (c *connection) failConfirmations() {
	for _, sent := range c.takeConfirmations(nil, func(sentConfirmation) bool { return true }) {
		sent.read.countResponse(false)
	}
}

func (h *Host) scheduleConfirmationScan() {
	if !h.isScanScheduled.Load() && !h.isScanScheduled.Swap(true) {
		time.AfterFunc(confirmationScanInterval, h.scanConfirmations)
	}
}

// scanConfirmations ends the requests that have timed out, and makes later reads prefer other peers.
func (h *Host) scanConfirmations() {
	h.isScanScheduled.Store(false)
	for _, p := range h.listPeers() {
		p.mutex.Lock()
		c := p.connection
		isAwaited := c != nil && len(c.sentConfirmations) > 0
		p.mutex.Unlock()
		if !isAwaited {
			continue
		}
		h.scheduleConfirmationScan()
		timeout := min(max(timeoutRoundTrips*time.Duration(p.roundTripTime.Load()), minConfirmationTimeout), maxConfirmationTimeout)
		deadline := h.clock.Now() - timeout
		expired := c.takeConfirmations(nil, func(sent sentConfirmation) bool { return sent.sentAt <= deadline })
		if len(expired) > 0 {
			p.roundTripTime.Store(int64(timeout))
		}
		for _, sent := range expired {
			sent.read.countResponse(false)
		}
	}
}
