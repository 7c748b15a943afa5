package router

import (
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/mulberry-render-works/rangefs/proto"
)

const (
	// maxLatency bounds the latency that a server is assumed to have.
	maxLatency = 4 * time.Second
	// maxProbeLatency keeps the stall after the silent failure of a slow leader within 1.5 s.
	maxProbeLatency = 700 * time.Millisecond
	// latencyMemory is how long a slow response predicts the next.
	latencyMemory = 10 * time.Second
)

type latencySample struct{ latency, expiresAt time.Duration }

// latencyTable holds the servers whose last response took SilenceTimeout or more. Their silence means overload
// rather than failure, and probes or duplicates would add to it. See journal/overload-amplification.md.
type latencyTable struct {
	// hasSamples lets a response skip the mutex while no server is slow.
	hasSamples atomic.Bool
	mutex      sync.Mutex
	samples    map[string]latencySample
}

// getLatency returns zero unless the server at address is slow.
func (t *latencyTable) getLatency(address string, now time.Duration) time.Duration {
	if !t.hasSamples.Load() {
		return 0
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if sample := t.samples[address]; now < sample.expiresAt {
		return sample.latency
	}
	return 0
}

func (t *latencyTable) recordLatency(address string, latency, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.samples == nil {
		t.samples = map[string]latencySample{}
	}
	if latency >= SilenceTimeout {
		t.samples[address] = latencySample{min(latency, maxLatency), now + latencyMemory}
	} else if latency < SilenceTimeout/2 {
		delete(t.samples, address)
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
// far as every replica is slow, since a successor would then answer no sooner.
func (t *latencyTable) limitLatency(latency time.Duration, entry *pb.RouteEntry, now time.Duration) time.Duration {
	for _, replica := range entry.Replicas {
		if latency > maxProbeLatency {
			latency = min(latency, max(t.getLatency(replica.Address, now), maxProbeLatency))
		}
	}
	return latency
}
