package contents

import (
	"context"
	"io/fs"
	"math"
	"slices"
	"sync"
)

const (
	// reserveDivisor derives the reserve of a bufferSpace from its limit.
	reserveDivisor = 4
	// A partition can use the reserve while more than reserveWeight times its own space stays free. So each unavailable one
	// takes a fifth of what the former ones have left.
	reserveWeight = 4
)

// bufferSpace bounds the uncommitted writes. An unavailable partition returns no space, so beyond limit there is a reserve
// for the partitions that hold little. See journal/mount-shared-budgets.md.
type bufferSpace struct {
	limit int64

	mutex     sync.Mutex
	usedBytes int64
	// bytesByPartition has no zero.
	bytesByPartition map[uint64]int64
	// waiters get their space in order within each partition.
	waiters []*spaceWaiter
}

type spaceWaiter struct {
	partitionID uint64
	count       int64
	granted     chan struct{}
}

// tryAdd ignores the waiters. It requires mutex.
func (b *bufferSpace) tryAdd(partitionID uint64, count int64) bool {
	excess := b.usedBytes + count - b.limit
	if excess > 0 && excess+reserveWeight*b.bytesByPartition[partitionID] > b.limit/reserveDivisor {
		return false
	}
	b.usedBytes += count
	b.bytesByPartition[partitionID] += count
	return true
}

func (b *bufferSpace) tryAcquire(partitionID uint64, count int64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return !slices.ContainsFunc(b.waiters, func(w *spaceWaiter) bool { return w.partitionID == partitionID }) && b.tryAdd(partitionID, count)
}

// acquire returns false if ctx has ended first.
func (b *bufferSpace) acquire(ctx context.Context, partitionID uint64, count int64) bool {
	added := &spaceWaiter{partitionID, count, make(chan struct{})}
	b.mutex.Lock()
	b.waiters = append(b.waiters, added)
	b.grantSpace()
	b.mutex.Unlock()
	if waitForSignal(ctx, added.granted) == nil {
		return true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index := slices.Index(b.waiters, added)
	if index >= 0 {
		b.waiters = slices.Delete(b.waiters, index, index+1)
		b.grantSpace()
	}
	return index < 0
}

func (b *bufferSpace) release(partitionID uint64, count int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.usedBytes -= count
	if b.bytesByPartition[partitionID] -= count; b.bytesByPartition[partitionID] == 0 {
		delete(b.bytesByPartition, partitionID)
	}
	b.grantSpace()
}

// grantSpace requires mutex.
func (b *bufferSpace) grantSpace() {
	isBlocked := map[uint64]bool{}
	b.waiters = slices.DeleteFunc(b.waiters, func(w *spaceWaiter) bool {
		if isBlocked[w.partitionID] || !b.tryAdd(w.partitionID, w.count) {
			isBlocked[w.partitionID] = true
			return false
		}
		close(w.granted)
		return true
	})
}

// reserveSpace waits until the buffers of the inode may grow by count bytes.
func (s *inodeState) reserveSpace(ctx context.Context, count int64) error {
	fileSystem, space := s.fileSystem, &s.fileSystem.bufferSpace
	if fileSystem.lifetime.Err() != nil {
		return fs.ErrClosed
	}
	for hasSpace := space.tryAcquire(s.partitionID, count); !hasSpace; {
		states := fileSystem.listInodes()
		freeSpace(states, maxSmallSpills)
		// The space of another partition may not return, since that may be unavailable.
		if !freeSpace(slices.DeleteFunc(slices.Clone(states), func(other *inodeState) bool { return other.partitionID != s.partitionID }), 0) {
			if space.tryAcquire(s.partitionID, count) { // It has returned meanwhile.
				break
			}
			freeSpace(states, math.MaxInt)
		}
		// A write that had its space before may start an append after that call, and no timer commits an unfinished append.
		bounded, cancel := context.WithTimeout(ctx, fileSystem.config.CommitDelay)
		hasSpace = space.acquire(bounded, s.partitionID, count)
		if cancel(); !hasSpace && ctx.Err() != nil {
			return ctx.Err()
		}
	}
	fileSystem.counters.bufferedBytes.Add(count)
	return nil
}

func (s *inodeState) releaseSpace(count int64) {
	s.fileSystem.counters.bufferedBytes.Add(-count)
	s.fileSystem.bufferSpace.release(s.partitionID, count)
}
