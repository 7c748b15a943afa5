package telemetry

import (
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	// bucketsPerDoubling bounds the error of a quantile at 25%.
	bucketsPerDoubling = 4
	bucketUnit         = time.Microsecond / bucketsPerDoubling
	// bucketCount makes the last bucket, which has no upper bound, start at 2^24 µs.
	bucketCount = 25*bucketsPerDoubling + 1
)

// Histogram counts durations in logarithmic buckets. The zero value is empty. It is safe for concurrent use.
type Histogram struct {
	counts [bucketCount]atomic.Uint64
	sum    atomic.Int64
}

// Observe counts one duration.
func (h *Histogram) Observe(duration time.Duration) {
	units := uint64(max(duration, 0) / bucketUnit)
	shift := max(bits.Len64(units)-3, 0)
	h.counts[min(shift*bucketsPerDoubling+int(units>>shift), bucketCount-1)].Add(1)
	h.sum.Add(int64(duration))
}

// GetSum returns the sum of the observed durations.
func (h *Histogram) GetSum() time.Duration { return time.Duration(h.sum.Load()) }

// GetBuckets returns a copy of the counts.
func (h *Histogram) GetBuckets() Buckets {
	buckets, length := make(Buckets, bucketCount), 0
	for index := range buckets {
		if buckets[index] = h.counts[index].Load(); buckets[index] != 0 {
			length = index + 1
		}
	}
	return buckets[:length]
}

// Buckets holds the counts of a Histogram. Trailing zeros may be omitted.
type Buckets []uint64

func getLowerBound(index int) time.Duration {
	shift := max(index/bucketsPerDoubling-1, 0)
	return time.Duration(index-shift*bucketsPerDoubling) << shift * bucketUnit
}

// AddIncrease returns b plus the counts that current has in excess of previous. It may modify b.
func (b Buckets) AddIncrease(current, previous Buckets) Buckets {
	for index, count := range current[:min(len(current), bucketCount)] {
		if index < len(previous) {
			count -= min(count, previous[index])
		}
		if index == len(b) {
			b = append(b, 0)
		}
		b[index] += count
	}
	return b
}

// CountAll returns the count of durations.
func (b Buckets) CountAll() uint64 { return b.CountBelow(1<<63 - 1) }

// CountBelow returns the count of durations below bound. It is exact for a power of two of microseconds up to 2^24.
func (b Buckets) CountBelow(bound time.Duration) (total uint64) {
	for index, count := range b {
		if getLowerBound(index) < bound {
			total += count
		}
	}
	return total
}

// GetQuantile interpolates the duration below which fraction of the durations are. It is zero if b is empty.
func (b Buckets) GetQuantile(fraction float64) time.Duration {
	rank := fraction * float64(b.CountAll())
	for index, count := range b {
		if count != 0 && rank <= float64(count) {
			lower, upper := getLowerBound(index), getLowerBound(index+1)
			return lower + time.Duration(float64(upper-lower)*rank/float64(count))
		}
		rank -= float64(count)
	}
	return 0
}
