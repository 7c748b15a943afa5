package resources

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

const (
	// collectionInterval keeps the collections of a small heap, which take about 5 ms, below 1% of the time.
	collectionInterval = time.Second
	// allocationSampleInterval bounds the time for which a percentage applies to a heap that has grown meanwhile.
	allocationSampleInterval = 250 * time.Millisecond
)

// SpaceCollections raises the garbage collector's percentage above basePercent while collections would be closer than
// collectionInterval, up to maxGarbageBytes between two. It runs until ctx ends. See journal/fair-queueing.md.
func SpaceCollections(ctx context.Context, basePercent int, maxGarbageBytes uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
	get := func(index int) uint64 { return samples[index].Value.Uint64() }
	metrics.Read(samples)
	for percent := basePercent; clock.Sleep(ctx, allocationSampleInterval) == nil; {
		previousBytes := get(0)
		metrics.Read(samples)
		garbageBytes := min((get(0)-previousBytes)*uint64(collectionInterval/allocationSampleInterval), maxGarbageBytes)
		if next := chooseGCPercent(percent, basePercent, garbageBytes, get(1)+get(2)+get(3)); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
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
