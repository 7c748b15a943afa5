package rpc

import (
	"cmp"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// DefaultMaxPollInterval is the default of BatchingConfig.MaxPollInterval.
	DefaultMaxPollInterval = 500 * time.Microsecond
	// minPollInterval is the shortest interval that saves more than its timer costs.
	minPollInterval = 100 * time.Microsecond
	minSleep        = 30 * time.Microsecond
	// eventsPerPoll is the batch beyond which a longer interval adds latency and saves little.
	eventsPerPoll = 24
	// The log records of eventsPerSync events share one sync, or those of pollsPerSync intervals if that is sooner.
	eventsPerSync = 32
	pollsPerSync  = 3

	// pacingWindow is the time over which the load is measured.
	pacingWindow = 100 * time.Millisecond
	// intervalDivisor bounds the interval to this fraction of the mean time between two requests of one
	// connection. Clients that wait for each reply are then slowed by a few percent at most.
	intervalDivisor = 16
	// A connection with urgentEventCount requests in a window is probably bound by latency. Up to
	// maxUrgentSockets of them are read without waiting for the interval.
	urgentEventCount = 40
	maxUrgentSockets = 32
	// A window is busy if one in saturationDivisor of its polls finds no free worker, or if it is paced and serving
	// sockets took one part in utilizationDivisor of the processors' time.
	saturationDivisor  = 6
	utilizationDivisor = 3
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
	interval, syncInterval time.Duration
	nextPoll, nextSync     time.Duration
	urgent                 []*polledSocket

	// Any goroutine may read isBusy, and add to serviceTime, the nanoseconds spent on sockets in this window.
	isBusy         atomic.Bool
	serviceTime    atomic.Int64
	wasWindowBusy  bool
	processorCount int

	window                  uint32
	windowStart             time.Duration
	eventCount, socketCount int
	busySockets             []*polledSocket
	// Of pollCount polls, saturatedPollCount found every worker busy.
	pollCount, saturatedPollCount int
}

func newPacer(config BatchingConfig) pacer {
	config.MaxPollInterval = cmp.Or(config.MaxPollInterval, DefaultMaxPollInterval)
	return pacer{config: config, origin: time.Now(), window: 1, processorCount: runtime.GOMAXPROCS(0)}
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
	p.pollCount++
	if elapsed := now - p.windowStart; elapsed >= pacingWindow {
		hasWindowEnded = true
		p.interval, p.urgent = chooseInterval(elapsed, p.eventCount, p.socketCount, p.config.MaxPollInterval), nil
		if p.interval != 0 {
			p.urgent, p.syncInterval = p.busySockets, chooseSyncInterval(elapsed, p.eventCount, p.interval)
		}
		p.updateBusyState(elapsed)
		p.pollCount, p.saturatedPollCount = 0, 0
		p.window, p.windowStart, p.eventCount, p.socketCount, p.busySockets = p.window+1, now, 0, 0, nil
	}
	p.nextPoll = now + p.interval
	return hasWindowEnded
}

// updateBusyState changes isBusy when two windows in a row agree, so that one garbage collection does not.
func (p *pacer) updateBusyState(window time.Duration) {
	timePerProcessor := time.Duration(p.serviceTime.Swap(0) / int64(p.processorCount))
	isWindowBusy := p.saturatedPollCount*saturationDivisor > p.pollCount || p.interval != 0 && timePerProcessor*utilizationDivisor > window
	if isWindowBusy == p.wasWindowBusy {
		p.isBusy.Store(isWindowBusy)
	}
	p.wasWindowBusy = isWindowBusy
}

// chooseInterval returns the interval for a window in which concurrency callers caused eventCount reads.
func chooseInterval(window time.Duration, eventCount, concurrency int, maxInterval time.Duration) time.Duration {
	if eventCount == 0 {
		return 0
	}
	betweenEvents := window / time.Duration(eventCount)
	interval := min(betweenEvents*time.Duration(concurrency)/intervalDivisor, max(betweenEvents*eventsPerPoll, 2*minPollInterval), maxInterval)
	if interval < minPollInterval || interval < betweenEvents {
		return 0
	}
	return interval
}

// chooseSyncInterval returns the least time between two syncs. It is half a poll short of a multiple of
// pollInterval, since polls are not exactly periodic.
func chooseSyncInterval(window time.Duration, eventCount int, pollInterval time.Duration) time.Duration {
	pollCount := min(max(window*eventsPerSync/time.Duration(eventCount)/pollInterval, 1), pollsPerSync)
	return pollCount*pollInterval - pollInterval/2
}

// finishCycle lets the log sync if that is due.
func (p *pacer) finishCycle() {
	if p.interval == 0 {
		return
	}
	if now := p.getTime(); now >= p.nextSync {
		p.nextSync = now + p.syncInterval
		p.config.notify(true)
	}
}
