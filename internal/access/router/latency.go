package router

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// maxLatency bounds the latency that a server is assumed to have.
	maxLatency = 4 * time.Second
	// maxProbeLatency keeps the stall after the silent failure of a slow leader within 1.5 s.
	maxProbeLatency = 700 * time.Millisecond
	// latencyMemory is how long a slow response predicts the next.
	latencyMemory = 10 * time.Second
)

type latencySample struct {
	latency, expiresAt time.Duration
	// isLastResponseFast means that the server's latest response took less than half of SilenceTimeout.
	isLastResponseFast bool
}

// getDecayedLatency returns the latency of s, which falls to half over latencyMemory and is zero afterwards.
func (s latencySample) getDecayedLatency(now time.Duration) time.Duration {
	if now >= s.expiresAt {
		return 0
	}
	return time.Duration(float64(s.latency) * (1 + float64(s.expiresAt-now)/float64(latencyMemory)) / 2)
}

// latencyTable holds the recent peak latency of the servers for which it is SilenceTimeout or more. Their silence means
// overload rather than failure, and probes or duplicates would add to it. A fast response does not lower the peak, since
// an overloaded server gives some too. See journal/bug-overload-collapse.md.
type latencyTable struct {
	// hasSamples lets a response skip the mutex while no server is slow.
	hasSamples atomic.Bool
	mutex      sync.Mutex
	samples    map[string]latencySample
}

// getLatency returns zero unless the server at address is slow.
func (t *latencyTable) getLatency(address string, now time.Duration) time.Duration {
	return t.getSample(address).getDecayedLatency(now)
}

func (t *latencyTable) getSample(address string) latencySample {
	if !t.hasSamples.Load() {
		return latencySample{}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.samples[address]
}

func (t *latencyTable) recordLatency(address string, latency, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.samples == nil {
		t.samples = map[string]latencySample{}
	}
	if latency >= max(SilenceTimeout, t.samples[address].getDecayedLatency(now)) {
		t.samples[address] = latencySample{latency: min(latency, maxLatency), expiresAt: now + latencyMemory}
	} else if sample, exists := t.samples[address]; exists {
		sample.isLastResponseFast = latency < SilenceTimeout/2
		t.samples[address] = sample
	}
	// Each call examines an arbitrary sample, which removes those of servers that are no longer used.
	for other, sample := range t.samples {
		if now >= sample.expiresAt {
			delete(t.samples, other)
		}
		break
	}
	t.hasSamples.Store(len(t.samples) > 0)
}

// limitLatency returns the part of a leader's latency by which probes are delayed. It exceeds maxProbeLatency only as
// far as every replica is still slow, since a successor would then answer no sooner.
func (t *latencyTable) limitLatency(latency time.Duration, entry *pb.RouteEntry, now time.Duration) time.Duration {
	for _, replica := range entry.Replicas {
		if latency <= maxProbeLatency {
			break
		}
		sample := t.getSample(replica.Address)
		if sample.isLastResponseFast {
			return maxProbeLatency
		}
		latency = min(latency, max(sample.getDecayedLatency(now), maxProbeLatency))
	}
	return latency
}
