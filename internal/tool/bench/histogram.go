package bench

import (
	"encoding/binary"
	"math"
	"math/bits"
	"sync/atomic"
	"time"
)

// Buckets are log-linear in microseconds: 32 per power of two, so a bound is at most 3.2% above a sample.
const (
	subBucketBits   = 5
	maxMicroseconds = 1<<32 - 1
	bucketCount     = (32 - subBucketBits + 1) << subBucketBits
)

func getBucketIndex(microseconds uint64) int {
	shift := max(bits.Len64(microseconds)-subBucketBits-1, 0)
	return shift<<subBucketBits + int(microseconds>>shift)
}

// getBucketBound returns the highest value of a bucket.
func getBucketBound(index int) uint64 {
	shift := max(index>>subBucketBits-1, 0)
	return uint64(index-shift<<subBucketBits+1)<<shift - 1
}

// atomicHistogram records latencies from many goroutines.
type atomicHistogram struct {
	maximum atomic.Uint64
	counts  [bucketCount]atomic.Uint64
}

func (h *atomicHistogram) record(latency time.Duration) {
	microseconds := uint64(min(max(latency.Microseconds(), 0), maxMicroseconds))
	h.counts[getBucketIndex(microseconds)].Add(1)
	for {
		maximum := h.maximum.Load()
		if microseconds <= maximum || h.maximum.CompareAndSwap(maximum, microseconds) {
			return
		}
	}
}

func (h *atomicHistogram) load() Histogram {
	loaded := Histogram{maximum: h.maximum.Load()}
	for index := getBucketIndex(loaded.maximum); index >= 0; index-- {
		loaded.add(index, h.counts[index].Load())
	}
	return loaded
}

// Histogram is a mergeable latency distribution. The zero value is empty.
type Histogram struct {
	maximum uint64
	counts  []uint64
}

func (h *Histogram) add(index int, count uint64) {
	if count == 0 {
		return
	}
	if index >= len(h.counts) {
		h.counts = append(h.counts, make([]uint64, index+1-len(h.counts))...)
	}
	h.counts[index] += count
}

func (h *Histogram) merge(other Histogram) {
	h.maximum = max(h.maximum, other.maximum)
	for index, count := range other.counts {
		h.add(index, count)
	}
}

func (h Histogram) getCount() uint64 {
	var total uint64
	for _, count := range h.counts {
		total += count
	}
	return total
}

func (h Histogram) findQuantileBucket(quantile float64) int {
	rank := uint64(math.Ceil(quantile * float64(h.getCount())))
	var cumulative uint64
	for index, count := range h.counts {
		if cumulative += count; cumulative >= rank {
			return index
		}
	}
	return 0
}

// getQuantileMilliseconds returns an upper bound of a quantile, or zero if the histogram is empty.
func (h Histogram) getQuantileMilliseconds(quantile float64) float64 {
	return float64(min(getBucketBound(h.findQuantileBucket(quantile)), h.maximum)) / 1000
}

func (h Histogram) getMaxMilliseconds() float64 { return float64(h.maximum) / 1000 }

// compact shortens the encoding: it raises the samples below the median to the median, and joins
// groups of groupSize buckets, a power of two. No quantile decreases.
func (h Histogram) compact(groupSize int) Histogram {
	compacted := Histogram{maximum: h.maximum}
	median := h.findQuantileBucket(0.5)
	for index, count := range h.counts {
		compacted.add(max(index, median)|(groupSize-1), count)
	}
	return compacted
}

// An encoded bucket is the uvarint count<<3|gap, where gap is the number of empty buckets before it.
// The gap longGap means that the real one follows as a uvarint.
const (
	gapBits = 3
	longGap = 1<<gapBits - 1
)

// MarshalText encodes the maximum and the non-empty buckets.
func (h Histogram) MarshalText() ([]byte, error) {
	encoded := binary.AppendUvarint(nil, h.maximum)
	var gap uint64
	for _, count := range h.counts {
		if count == 0 {
			gap++
			continue
		}
		encoded = binary.AppendUvarint(encoded, count<<gapBits|min(gap, longGap))
		if gap >= longGap {
			encoded = binary.AppendUvarint(encoded, gap)
		}
		gap = 0
	}
	return encodeText(encoded), nil
}

// UnmarshalText decodes what MarshalText wrote.
func (h *Histogram) UnmarshalText(text []byte) error {
	reader := newTextReader(text)
	*h = Histogram{maximum: reader.readAtMost(maxMicroseconds)}
	for index := 0; reader.hasMore(); index++ {
		packed := reader.readAtMost(math.MaxUint64)
		gap := packed & longGap
		if gap == longGap {
			gap = reader.readAtMost(bucketCount)
		}
		if index += int(gap); index >= bucketCount {
			reader.fail()
			break
		}
		h.add(index, packed>>gapBits)
	}
	return reader.getError("histogram")
}
