package rpc

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/processors"
	"github.com/mulberry-render-works/rangefs/internal/transport/batching"
)

const (
	// pacingWindow is the time over which the load is measured.
	pacingWindow = 100 * time.Millisecond
	// A connection with urgentEventCount requests in a window is probably bound by latency. Up to
	// maxUrgentSockets of them are read without waiting for the interval.
	urgentEventCount = 40
	maxUrgentSockets = 32
)

// BatchingConfig controls how a Server trades latency for CPU time under load from many clients.
type BatchingConfig struct {
	// MaxPollInterval bounds how long a request waits to be read together with others. Zero selects
	// batching.DefaultMaxPollInterval, and a negative value reads every request at once.
	MaxPollInterval time.Duration
	// PolicyWithoutLoop applies while there is no event loop to measure the load, as in a simulation.
	PolicyWithoutLoop batching.Policy
}

// GetBatchingPolicy returns the policy for the recent load. The result is immutable.
func (t *Transport) GetBatchingPolicy() *batching.Policy {
	if loop := t.loop.Load(); loop != nil {
		return loop.pacer.policy.Load()
	}
	return &t.batching.PolicyWithoutLoop
}

// IsBusy returns that field of GetBatchingPolicy.
func (t *Transport) IsBusy() bool { return t.GetBatchingPolicy().IsBusy }

// pacer measures the load of an event loop, and applies the resulting policy to its polls. eventLoop.mutex guards it.
type pacer struct {
	maxPollInterval time.Duration
	origin          time.Time
	processorCount  int

	// Any goroutine may read policy, and add to serviceTime, the nanoseconds spent on tasks in this window.
	policy      atomic.Pointer[batching.Policy]
	serviceTime atomic.Int64

	nextPoll time.Duration
	urgent   []*polledSocket

	window      uint32
	windowStart time.Duration
	load        batching.Load
	busySockets []*polledSocket
}

func (p *pacer) initialize(config BatchingConfig) {
	p.maxPollInterval = cmp.Or(config.MaxPollInterval, batching.DefaultMaxPollInterval)
	p.origin, p.window, p.processorCount = time.Now(), 1, processors.GetCount()
	p.policy.Store(&batching.Policy{})
}

func (p *pacer) getTime() time.Duration { return time.Since(p.origin) }

func (p *pacer) countEvent(polled *polledSocket) {
	if p.load.EventCount++; polled.window != p.window {
		polled.window, polled.eventCount = p.window, 0
		p.load.ConnectionCount++
	}
	if polled.eventCount++; polled.eventCount == urgentEventCount && len(p.busySockets) < maxUrgentSockets {
		p.busySockets = append(p.busySockets, polled)
	}
}

// recordPoll schedules the next poll, and reports whether a window has ended.
func (p *pacer) recordPoll(streamCount int) (hasWindowEnded bool) {
	now := p.getTime()
	p.load.PollCount++
	if hasWindowEnded = now-p.windowStart >= pacingWindow; hasWindowEnded {
		p.load.Window, p.load.ServiceTime = now-p.windowStart, time.Duration(p.serviceTime.Swap(0)/int64(p.processorCount))
		p.load.StreamCount = streamCount
		for _, polled := range p.busySockets {
			p.load.UrgentEventCount += polled.eventCount
		}
		policy := p.policy.Load().ChooseNext(p.load, p.maxPollInterval)
		p.policy.Store(&policy)
		if p.urgent = nil; policy.IsPaced() {
			p.urgent = p.busySockets
		}
		p.window, p.windowStart, p.load, p.busySockets = p.window+1, now, batching.Load{}, nil
	}
	p.nextPoll = now + p.policy.Load().PollInterval
	return hasWindowEnded
}
