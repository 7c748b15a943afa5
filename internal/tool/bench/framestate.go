package bench

import (
	"math/bits"
	"sync/atomic"
)

// stage is the state of one frame in the file system. A frame's stage only increases, except in the
// rename workload, which has no concurrent reads.
type stage uint8

const (
	stageAbsent stage = iota
	// stageTemporary: the temporary name exists, with size zero.
	stageTemporary
	// stageSized: the temporary name exists, with the final size.
	stageSized
	stageFinal
	stageUnlinked
)

func (s stage) String() string {
	return [...]string{"absent", "temporary", "sized", "final", "unlinked"}[s]
}

// stageSet has one bit per stage.
type stageSet uint8

const (
	allStages       stageSet = 1<<(stageUnlinked+1) - 1
	temporaryStages stageSet = 1<<stageTemporary | 1<<stageSized
	finalStages     stageSet = 1 << stageFinal
)

func getStageInterval(lower, upper stage) stageSet { return (1<<(upper+1) - 1) &^ (1<<lower - 1) }

func (s stageSet) getLowest() stage { return stage(bits.TrailingZeros8(uint8(s))) }

// getStagesWithName returns the stages in which a name exists.
func getStagesWithName(kind nameKind) stageSet {
	return [...]stageSet{nameFinal: finalStages, nameTemporary: temporaryStages, nameAbsent: 0}[kind]
}

// frameBounds is what a generator knows about a frame. The true stage is at least lower, which was
// acknowledged or observed, and at most upper, which was requested. So a read is linearizable exactly
// if it shows a stage between the lower bound before the call and the upper bound after it. A mutation
// with an unknown outcome leaves the bounds apart.
type frameBounds struct {
	lower, upper stage
	// inode holds the low 58 bits of the inode number, or zero before the first answer that has it.
	inode uint64
}

const (
	stageBits       = 3
	storedInodeMask = 1<<(64-2*stageBits) - 1
)

func (b frameBounds) isCertainly(expected stage) bool {
	return b.lower == expected && b.upper == expected
}

func (b frameBounds) pack() uint64 {
	return b.inode<<(2*stageBits) | uint64(b.upper)<<stageBits | uint64(b.lower)
}

// frameState holds frameBounds in one word, without pointers or locks.
type frameState struct {
	packed atomic.Uint64
}

func (s *frameState) load() frameBounds {
	packed := s.packed.Load()
	const stageMask = 1<<stageBits - 1
	return frameBounds{lower: stage(packed & stageMask), upper: stage(packed >> stageBits & stageMask), inode: packed >> (2 * stageBits)}
}

func (s *frameState) replace(old, updated frameBounds) bool {
	return old == updated || s.packed.CompareAndSwap(old.pack(), updated.pack())
}

// setUpper sets the upper bound. It fails if a higher stage has been observed.
func (s *frameState) setUpper(upper stage) bool {
	for {
		old := s.load()
		if old.lower > upper {
			return false
		}
		if s.replace(old, frameBounds{lower: old.lower, upper: upper, inode: old.inode}) {
			return true
		}
	}
}

// observe raises the lower bound and records the inode number, unless it is zero. It fails if the
// frame had another number.
func (s *frameState) observe(lower stage, inode uint64) bool {
	inode &= storedInodeMask
	for {
		old := s.load()
		if inode != 0 && old.inode != 0 && inode != old.inode {
			return false
		}
		if s.replace(old, frameBounds{lower: max(lower, old.lower), upper: old.upper, inode: max(inode, old.inode)}) {
			return true
		}
	}
}

const chunkLength = 1 << 16

// chunkedArray is a fixed-length array for concurrent use that allocates each chunk on first access.
type chunkedArray[T any] struct {
	length int
	chunks []atomic.Pointer[[]T]
}

func newChunkedArray[T any](length int) chunkedArray[T] {
	return chunkedArray[T]{length: length, chunks: make([]atomic.Pointer[[]T], (length+chunkLength-1)/chunkLength)}
}

func (a *chunkedArray[T]) getElement(index int) *T {
	chunk := &a.chunks[index/chunkLength]
	if chunk.Load() == nil {
		elements := make([]T, min(a.length, chunkLength))
		chunk.CompareAndSwap(nil, &elements)
	}
	return &(*chunk.Load())[index%chunkLength]
}
