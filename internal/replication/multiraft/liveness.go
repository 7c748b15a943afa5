package multiraft

import (
	"maps"
	"slices"
	"time"
)

const (
	tickInterval = 100 * time.Millisecond
	// If more than maxTicksPerInterval groups are active, they take turns. Otherwise their heartbeats
	// and retries would crowd out the work that lets them quiesce.
	maxTicksPerInterval = 2048
	// A connection that delivers nothing for silenceTimeout is closed, and its peer is down.
	silenceTimeout = 700 * time.Millisecond
	// After a reset, a peer is down unless it reconnects within reconnectGracePeriod.
	reconnectGracePeriod = 50 * time.Millisecond
	// If this process has not run for starvationThreshold, its readers have not either. It then judges
	// no peer for the same period.
	starvationThreshold = 300 * time.Millisecond

	// Peers are told when a sync has run for slowDiskThreshold, and for slowDiskPeriod afterwards. At
	// stalledDiskThreshold, leaders yield to a majority that has not said so; a stall that all servers
	// share causes no election.
	slowDiskThreshold    = 300 * time.Millisecond
	slowDiskPeriod       = 3 * time.Second
	stalledDiskThreshold = time.Second
	// From downDiskThreshold, a store counts toward no majority for new entries. It exceeds a sync of a disk that is only slow.
	downDiskThreshold = 5 * time.Second
	// slowSyncMemory is how long a disk that is no longer slow predicts the syncs of an election.
	slowSyncMemory = 2 * downDiskThreshold
	// A slow disk is still the faster one if it completes fasterSyncCount syncs during one of this store.
	fasterSyncCount = 3
)

// signalLiveness makes the liveness goroutine examine the peers now.
func (h *Host) signalLiveness() {
	select {
	case h.livenessSignal <- struct{}{}:
	default:
	}
}

// runLiveness sends the heartbeats, detects failed peers and posts ticks. It never runs a group,
// so no load on the groups delays it.
func (h *Host) runLiveness() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var peers []*peer
	var awaitingTick []*Group
	var tickAt, judgeAt, slowUntil, logFullSince time.Duration
	previous := h.clock.Now()
	for {
		select {
		case <-timer.C:
		case <-h.livenessSignal:
		case <-h.ctx.Done():
			return
		}
		now := h.clock.Now()
		if now-previous > starvationThreshold && previous >= judgeAt {
			judgeAt = now + starvationThreshold
		}
		previous = now
		isTick := now >= tickAt
		if isTick {
			tickAt = now + tickInterval
			// A replica that cannot write its checkpoint must not stop the others, so only a running one counts.
			if isFull := h.isWritingCheckpoint.Load() && h.store.IsLogFull(); !h.isLogFull.Swap(isFull) || !isFull {
				logFullSince = now
			}
			h.isCheckpointStalled.Store(now-logFullSince >= stalledCheckpointThreshold)
			syncStall := h.store.GetSyncStall()
			if syncStall < slowDiskThreshold {
				for _, p := range peers {
					p.syncCount.Store(0)
				}
			}
			stall := max(syncStall, now-logFullSince)
			if stall >= slowDiskThreshold {
				slowUntil = now + slowDiskPeriod
			}
			if now >= slowUntil+slowSyncMemory {
				h.slowSyncDuration.Store(0)
			} else if syncStall >= slowDiskThreshold {
				h.slowSyncDuration.Store(max(h.slowSyncDuration.Load(), int64(min(syncStall, downDiskThreshold))))
			}
			h.isDiskSlow.Store(now < slowUntil)
			h.isDiskDown.Store(syncStall >= downDiskThreshold || h.isCheckpointStalled.Load())
			if isStalled := stall >= stalledDiskThreshold; !h.isDiskStalled.Swap(isStalled) && isStalled {
				// Idle leaders must tick to step down. The managers repair no group whose leader does not report.
				h.postToGroups(slices.DeleteFunc(h.Groups(), func(g *Group) bool { return !g.Status().IsLeader }), eventWake)
			}
		}
		h.mutex.Lock()
		peers = slices.AppendSeq(clearSlice(peers), maps.Values(h.peers))
		h.mutex.Unlock()
		wakeAt := tickAt
		for _, p := range peers {
			wakeAt = min(wakeAt, p.examine(now, isTick, now >= judgeAt))
		}
		h.postPeerChanges(peers)
		if isTick {
			h.publishExhaustedPeers(peers)
			h.reviewCatchUp()
			awaitingTick = h.postTicks(awaitingTick)
		}
		timer.Reset(wakeAt - h.clock.Now())
	}
}

// examine does what is due for the peer, and returns when to examine it again at the latest. The
// deferred calls run after the mutex is released.
func (p *peer) examine(now time.Duration, isTick, mayTimeOut bool) time.Duration {
	p.mutex.Lock()
	c := p.connection
	if c != nil && isTick {
		if count := c.readCount.Load(); count != c.heardReadCount || count%2 == 1 {
			c.heardReadCount, c.heardAt = count, now
		}
		isSilent := mayTimeOut && now-c.heardAt >= silenceTimeout
		if isSilent || !c.isNeededByPeer && !p.sharesGroups.Load() {
			p.dropConnectionLocked(now, now)
			defer c.stream.Close()
		} else {
			p.queueHeartbeatLocked()
			defer p.flush()
		}
	}
	if isTick {
		p.roundTripTime.Add(-p.roundTripTime.Load() / roundTripDecayTicks)
	}
	wakeAt := now + tickInterval
	if mayTimeOut && p.state.Load() == peerConnecting {
		if now < p.downAt {
			wakeAt = min(wakeAt, p.downAt)
		} else {
			p.state.Store(peerDown)
			p.hasChanged = true
			if p.runID != 0 && p.sharesGroups.Load() {
				defer p.host.logger.Warn("peer is down", "store", p.storeID, "address", p.address)
			}
		}
	}
	if p.connection == nil && !p.isDialing && p.sharesGroups.Load() {
		if now < p.dialAt {
			wakeAt = min(wakeAt, p.dialAt)
		} else {
			p.isDialing = true
			defer p.host.startGoroutine(p.dial)
		}
	}
	p.mutex.Unlock()
	return wakeAt
}

// postPeerChanges notifies the groups of each peer that has changed. It also forgets unused peers.
func (h *Host) postPeerChanges(peers []*peer) {
	var changed []*Group
	h.mutex.Lock()
	for _, p := range peers {
		p.mutex.Lock()
		hasChanged := p.hasChanged
		p.hasChanged = false
		if len(p.groups) == 0 && p.connection == nil && !p.isDialing {
			delete(h.peers, p.storeID)
		}
		p.mutex.Unlock()
		if hasChanged {
			changed = slices.AppendSeq(changed, maps.Keys(p.groups))
		}
	}
	h.mutex.Unlock()
	h.postToGroups(changed, eventPeerChange)
}

// postTicks ticks the next of the awaiting groups, or else of all active groups, and returns the rest.
func (h *Host) postTicks(awaiting []*Group) []*Group {
	if len(awaiting) == 0 {
		h.mutex.Lock()
		awaiting = slices.Collect(maps.Keys(h.activeGroups))
		h.mutex.Unlock()
	}
	count := min(len(awaiting), maxTicksPerInterval)
	h.postToGroups(awaiting[:count], eventTick)
	return awaiting[count:]
}

func (h *Host) postToGroups(groups []*Group, e event) {
	if len(groups) > 0 {
		h.submit(slices.DeleteFunc(groups, func(g *Group) bool { return !g.postEvent(e) })...)
	}
}

func (p *peer) queueHeartbeatLocked() {
	h := heartbeat{flags: flagReportsLogEnd, runID: p.host.runID}
	if p.sharesGroups.Load() {
		h.flags |= flagSharesGroups
	}
	if p.host.isDiskSlow.Load() {
		h.flags |= flagDiskSlow
	}
	if p.host.isDiskDown.Load() {
		h.flags |= flagDiskDown
	}
	if p.host.isMemoryExhausted.Load() {
		h.flags |= flagMemoryExhausted
	}
	if p.host.isMemoryLow.Load() {
		h.flags |= flagMemoryLow
	}
	if p.host.isMemoryCritical.Load() {
		h.flags |= flagMemoryCritical
	}
	if p.host.isStopping.Load() {
		h.flags |= flagStopping
	}
	p.frame = appendHeartbeat(p.frame, h)
}

func (c *connection) handleHeartbeat(h heartbeat) {
	p := c.peer
	p.mutex.Lock()
	if p.connection != c {
		p.mutex.Unlock()
		return
	}
	p.occupantStoreID.Store(0)
	if !c.hasHeartbeat {
		c.hasHeartbeat = true
		if p.runID != 0 && p.runID != h.runID {
			p.restartCount.Add(1)
		}
		if p.state.Swap(peerLive) == peerDown && p.runID != 0 {
			defer c.host.logger.Info("peer is up", "store", p.storeID, "address", p.address)
		}
		p.runID, p.hasChanged = h.runID, true
		p.connectionCount.Add(1)
		c.host.signalLiveness()
	}
	c.isNeededByPeer = h.flags&flagSharesGroups != 0
	p.isDiskSlow.Store(h.flags&flagDiskSlow != 0)
	p.isDiskDown.Store(h.flags&flagDiskDown != 0)
	p.isMemoryExhausted.Store(h.flags&flagMemoryExhausted != 0)
	p.isMemoryLow.Store(h.flags&flagMemoryLow != 0)
	p.isMemoryCritical.Store(h.flags&flagMemoryCritical != 0)
	p.isStopping.Store(h.flags&flagStopping != 0)
	p.mutex.Unlock()
}
