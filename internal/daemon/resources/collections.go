package resources

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

const (
	// The interval between two collections is intervalFactor times the CPU time of one, so that all replicas of a partition
	// together collect for under 1% of the time. That time is about 5 ms, and 50 to 100 ms with 3,000 clients.
	intervalFactor                               = 300
	minCollectionInterval, maxCollectionInterval = time.Second, 30 * time.Second
	// allocationSampleInterval bounds the time for which a percentage applies to a heap that has grown meanwhile.
	allocationSampleInterval = 250 * time.Millisecond
)

// SpaceCollections raises the garbage collector's percentage above basePercent while collections would be closer than
// chooseCollectionInterval, up to maxGarbageBytes between two. It runs until ctx ends. See journal/fair-queueing.md and
// journal/background-work.md.
func SpaceCollections(ctx context.Context, basePercent int, maxGarbageBytes uint64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"},
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/cpu/classes/gc/total:cpu-seconds"},
	}
	get := func(index int) uint64 { return samples[index].Value.Uint64() }
	metrics.Read(samples)
	interval := minCollectionInterval
	for percent := basePercent; clock.Sleep(ctx, allocationSampleInterval) == nil; {
		previousBytes, previousCycleCount, previousSeconds := get(0), get(4), samples[5].Value.Float64()
		metrics.Read(samples)
		if cycleCount := get(4) - previousCycleCount; cycleCount > 0 {
			interval = chooseCollectionInterval(time.Duration((samples[5].Value.Float64() - previousSeconds) / float64(cycleCount) * float64(time.Second)))
		}
		garbageBytes := min((get(0)-previousBytes)*uint64(interval/allocationSampleInterval), maxGarbageBytes)
		if next := chooseGCPercent(percent, basePercent, garbageBytes, get(1)+get(2)+get(3)); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

// chooseCollectionInterval returns the time between collections that each take cpuTime.
func chooseCollectionInterval(cpuTime time.Duration) time.Duration {
	return min(max(intervalFactor*cpuTime, minCollectionInterval), maxCollectionInterval)
}

// chooseGCPercent returns the percentage that lets a heap of liveBytes gain garbageBytes. A change stops the world, so a small one is skipped.
func chooseGCPercent(current, base int, garbageBytes, liveBytes uint64) int {
	// The runtime takes a heap as 4 MiB at least.
	next := max(int(100*garbageBytes/max(liveBytes, 4<<20)), base)
	if next != base && 2*next < 3*current && 2*current < 3*next {
		return current
	}
	return next
}
