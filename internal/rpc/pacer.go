package rpc

import (
	"cmp"
	"time"
)

const (
	// DefaultMaxPollInterval is the default of BatchingConfig.MaxPollInterval.
	DefaultMaxPollInterval = 500 * time.Microsecond
	// minPollInterval is the shortest interval that saves more than its timer costs.
	minPollInterval = 100 * time.Microsecond
	minSleep        = 30 * time.Microsecond
	// pollsPerSync is the number of intervals whose log records share one sync.
	pollsPerSync = 3

	// pacingWindow is the time over which the load is measured.
	pacingWindow = 100 * time.Millisecond
	// intervalDivisor bounds the interval to this fraction of the mean time between two requests of one
	// connection. Clients that wait for each reply are then slowed by a few percent at most.
	intervalDivisor = 16
	// A connection with urgentEventCount requests in a window is probably bound by latency. Up to
	// maxUrgentSockets of them are read without waiting for the interval.
	urgentEventCount = 40
	maxUrgentSockets = 32
)

// BatchingConfig controls how a Server trades latency for CPU time under load from many clients.
type BatchingConfig struct {
	// MaxPollInterval bounds how long a request waits to be read together with others. Zero selects
	// DefaultMaxPollInterval, and a negative value reads every request at once.
	MaxPollInterval time.Duration
	// OnSyncDue, if not nil, is called whenever the log should write what it has. If isPaced, it will be called
	// again soon, so later records may wait for that. It must not block.
	OnSyncDue func(isPaced bool)
}

func (c *BatchingConfig) notify(isPaced bool) {
	if c.OnSyncDue != nil {
		c.OnSyncDue(isPaced)
	}
}

// pacer chooses the interval between two polls. It belongs to the dispatcher.
type pacer struct {
	config BatchingConfig
	origin time.Time

	// interval is zero while every event is served at once.
	interval           time.Duration
	nextPoll, nextSync time.Duration
	urgent             []*polledSocket

	window                  uint32
	windowStart             time.Duration
	eventCount, socketCount int
	busySockets             []*polledSocket
}

func newPacer(config BatchingConfig) pacer {
	config.MaxPollInterval = cmp.Or(config.MaxPollInterval, DefaultMaxPollInterval)
	return pacer{config: config, origin: time.Now(), window: 1}
}

func (p *pacer) getTime() time.Duration { return time.Since(p.origin) }

func (p *pacer) countEvent(polled *polledSocket) {
	if p.eventCount++; polled.window != p.window {
		polled.window, polled.eventCount = p.window, 0
		p.socketCount++
	}
	if polled.eventCount++; polled.eventCount == urgentEventCount && len(p.busySockets) < maxUrgentSockets {
		p.busySockets = append(p.busySockets, polled)
	}
}

// recordPoll schedules the next poll, and reports whether a window has ended.
func (p *pacer) recordPoll() (hasWindowEnded bool) {
	now := p.getTime()
	if elapsed := now - p.windowStart; elapsed >= pacingWindow {
		hasWindowEnded = true
		p.interval, p.urgent = chooseInterval(elapsed, p.eventCount, p.socketCount, p.config.MaxPollInterval), nil
		if p.interval != 0 {
			p.urgent = p.busySockets
		}
		p.window, p.windowStart, p.eventCount, p.socketCount, p.busySockets = p.window+1, now, 0, 0, nil
	}
	p.nextPoll = now + p.interval
	return hasWindowEnded
}

// chooseInterval returns the interval for a window in which socketCount connections had eventCount reads.
func chooseInterval(window time.Duration, eventCount, socketCount int, maxInterval time.Duration) time.Duration {
	if eventCount == 0 {
		return 0
	}
	betweenEvents := window / time.Duration(eventCount)
	interval := min(betweenEvents*time.Duration(socketCount)/intervalDivisor, maxInterval)
	if interval < minPollInterval || interval < betweenEvents {
		return 0
	}
	return interval
}

// finishCycle lets the log sync if that is due.
func (p *pacer) finishCycle() {
	if p.interval == 0 {
		return
	}
	if now := p.getTime(); now >= p.nextSync {
		p.nextSync = now + pollsPerSync*p.interval - p.interval/2
		p.config.notify(true)
	}
}
