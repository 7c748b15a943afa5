package bench

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
)

// blockDigest summarizes a multiset of the numbers of one block.
type blockDigest struct {
	// The numbers lie in the interval [start, end) of offsets.
	start, end int
	count      int
	hashSum    uint32
	// isMerged is set if several sets contributed. One set alone has no duplicates.
	isMerged bool
}

// InodeDigest replaces an InodeSet that is too large for a shard's report. Shards interleave their
// numbers within a partition, so each exact set needs several bits per number, but their union has
// almost no gaps. For a block that lacks at most one number, the counts and hash sums show whether
// a number occurs twice.
type InodeDigest map[blockKey]blockDigest

func sumHashes(start, end int) (sum uint32) {
	for offset := start; offset < end; offset++ {
		sum += uint32(mixBits(uint64(offset)))
	}
	return sum
}

func (s InodeSet) computeDigest() InodeDigest {
	digest := InodeDigest{}
	for key, block := range s {
		summary := blockDigest{start: block.findBit(0, true)}
		for start, end := range block.iterateRuns {
			summary.end = end
			summary.count += end - start
			summary.hashSum += sumHashes(start, end)
		}
		if summary.count > 0 {
			digest[key] = summary
		}
	}
	return digest
}

func (d InodeDigest) merge(other InodeDigest) {
	for key, summary := range other {
		if existing, exists := d[key]; exists {
			summary = blockDigest{
				start:    min(summary.start, existing.start),
				end:      max(summary.end, existing.end),
				count:    summary.count + existing.count,
				hashSum:  summary.hashSum + existing.hashSum,
				isMerged: true,
			}
		}
		d[key] = summary
	}
}

// check calls onDuplicate for each block that holds a duplicate. It returns the count of numbers in
// blocks that lack two or more numbers, for which the digest decides nothing.
func (d InodeDigest) check(onDuplicate func(fileSystem int, first, last uint64)) (undecidedCount uint64) {
	for key, summary := range d {
		switch span := summary.end - summary.start; {
		case !summary.isMerged:
		case summary.count < span-1:
			undecidedCount += uint64(summary.count)
		case !summary.matchesDistinctNumbers():
			first := key.getFirstNumber()
			onDuplicate(key.getFileSystem(), first+uint64(summary.start), first+uint64(summary.end-1))
		}
	}
	return undecidedCount
}

// matchesDistinctNumbers reports whether the hash sum is that of the whole interval, less one number if
// the count is one short.
func (b blockDigest) matchesDistinctNumbers() bool {
	span, missingHash := b.end-b.start, sumHashes(b.start, b.end)-b.hashSum
	for offset := b.start; offset < b.end && b.count == span-1; offset++ {
		if sumHashes(offset, offset+1) == missingHash {
			return true
		}
	}
	return b.count == span && missingHash == 0
}

// MarshalText encodes the digest of one set: per block, the increase of its key, the offsets before
// and after its interval, the count and the hash sum.
func (d InodeDigest) MarshalText() ([]byte, error) {
	var encoded []byte
	var previousKey blockKey
	for _, key := range slices.Sorted(maps.Keys(d)) {
		summary := d[key]
		for _, field := range []uint64{
			uint64(key - previousKey), uint64(summary.start), uint64(blockSize - summary.end),
			uint64(summary.count), uint64(summary.hashSum),
		} {
			encoded = binary.AppendUvarint(encoded, field)
		}
		previousKey = key
	}
	return encodeText(encoded), nil
}

// UnmarshalText decodes what MarshalText wrote.
func (d *InodeDigest) UnmarshalText(text []byte) error {
	reader := newTextReader(text)
	*d = InodeDigest{}
	var key blockKey
	for reader.hasMore() {
		key += blockKey(reader.readAtMost(math.MaxUint64))
		start := reader.readAtMost(blockSize)
		end := blockSize - reader.readAtMost(blockSize-start)
		count := reader.readAtMost(end - start)
		(*d)[key] = blockDigest{start: int(start), end: int(end), count: int(count), hashSum: uint32(reader.readAtMost(math.MaxUint32))}
	}
	return reader.getError("inode digest")
}
