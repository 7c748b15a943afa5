package bench

import (
	"encoding/binary"
	"maps"
	"math"
	"math/bits"
	"slices"
	"sync"
)

// Inode numbers are grouped in aligned blocks. A partition allocates consecutively, so blocks are dense.
const (
	blockBits       = 13
	blockSize       = 1 << blockBits
	blockNumberBits = 60 - blockBits
)

// blockKey holds the index of a file system above the block number.
type blockKey uint64

func getBlockKey(fileSystem int, number uint64) blockKey {
	return blockKey(uint64(fileSystem)<<blockNumberBits | number>>blockBits)
}

func (k blockKey) getFileSystem() int { return int(k >> blockNumberBits) }

func (k blockKey) getFirstNumber() uint64 { return uint64(k&(1<<blockNumberBits-1)) << blockBits }

type blockBitmap [blockSize / 64]uint64

// findBit returns the first offset at or after start whose bit equals isSet, or blockSize.
func (b *blockBitmap) findBit(start int, isSet bool) int {
	for offset := start; offset < blockSize; offset = offset&^63 + 64 {
		word := b[offset/64]
		if !isSet {
			word = ^word
		}
		if word >>= offset % 64; word != 0 {
			return offset + bits.TrailingZeros64(word)
		}
	}
	return blockSize
}

// iterateRuns yields each maximal interval [start, end) of set bits.
func (b *blockBitmap) iterateRuns(yield func(start, end int) bool) {
	for start := b.findBit(0, true); start < blockSize; {
		end := b.findBit(start, false)
		if !yield(start, end) {
			return
		}
		start = b.findBit(end, true)
	}
}

// InodeSet is an exact set of (file system, inode number) pairs. Its text is run-length encoded.
type InodeSet map[blockKey]*blockBitmap

func (s InodeSet) getBlock(key blockKey) *blockBitmap {
	block := s[key]
	if block == nil {
		block = new(blockBitmap)
		s[key] = block
	}
	return block
}

// add reports whether number is new.
func (s InodeSet) add(fileSystem int, number uint64) bool {
	word := &s.getBlock(getBlockKey(fileSystem, number))[number%blockSize/64]
	isNew := *word&(1<<(number%64)) == 0
	*word |= 1 << (number % 64)
	return isNew
}

// merge adds other, and calls onDuplicate for each number that both sets hold.
func (s InodeSet) merge(other InodeSet, onDuplicate func(fileSystem int, number uint64)) {
	for key, otherBlock := range other {
		block := s.getBlock(key)
		for index, word := range otherBlock {
			for common := block[index] & word; common != 0; common &= common - 1 {
				onDuplicate(key.getFileSystem(), key.getFirstNumber()+uint64(index*64+bits.TrailingZeros64(common)))
			}
			block[index] |= word
		}
	}
}

// MarshalText encodes each block as the increase of its key, pairs (length, gap before it), and a zero.
func (s InodeSet) MarshalText() ([]byte, error) {
	var encoded []byte
	var previousKey blockKey
	for _, key := range slices.Sorted(maps.Keys(s)) {
		encoded = binary.AppendUvarint(encoded, uint64(key-previousKey))
		previousKey = key
		previousEnd := 0
		for start, end := range s[key].iterateRuns {
			encoded = binary.AppendUvarint(encoded, uint64(end-start))
			encoded = binary.AppendUvarint(encoded, uint64(start-previousEnd))
			previousEnd = end
		}
		encoded = append(encoded, 0)
	}
	return encodeText(encoded), nil
}

// UnmarshalText decodes what MarshalText wrote.
func (s *InodeSet) UnmarshalText(text []byte) error {
	reader := newTextReader(text)
	*s = InodeSet{}
	var key blockKey
	for reader.hasMore() {
		key += blockKey(reader.readAtMost(math.MaxUint64))
		block := s.getBlock(key)
		var offset uint64
		for length := reader.readAtMost(blockSize); length > 0; length = reader.readAtMost(blockSize - offset) {
			offset += reader.readAtMost(blockSize - offset - length)
			for end := offset + length; offset < end; offset++ {
				block[offset/64] |= 1 << (offset % 64)
			}
		}
	}
	return reader.getError("inode set")
}

// concurrentInodeSet is an InodeSet for many goroutines, striped by block.
type concurrentInodeSet struct {
	stripes [64]struct {
		sync.Mutex
		set InodeSet
	}
}

func (s *concurrentInodeSet) add(fileSystem int, number uint64) bool {
	stripe := &s.stripes[mixBits(uint64(getBlockKey(fileSystem, number)))%uint64(len(s.stripes))]
	stripe.Lock()
	defer stripe.Unlock()
	if stripe.set == nil {
		stripe.set = InodeSet{}
	}
	return stripe.set.add(fileSystem, number)
}

// collect returns the whole set. No add may run concurrently.
func (s *concurrentInodeSet) collect() InodeSet {
	all := InodeSet{}
	for index := range s.stripes {
		maps.Copy(all, s.stripes[index].set)
	}
	return all
}
