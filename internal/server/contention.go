package server

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// unlockPollInterval bounds one wait of a mutation for an intent, which may have been resolved already.
	unlockPollInterval = 2 * time.Millisecond
	// maxPrepareDelay bounds how long a prepare yields to the requests that wait for earlier intents.
	maxPrepareDelay = 20 * time.Millisecond
)

// contention tracks the requests of one replica that wait for intents. Prepares yield to them, so that a
// stream of overlapping transactions on a directory cannot starve a listing or a chmod.
type contention struct {
	waiterCount atomic.Int32
	mutex       sync.Mutex
	byInode     map[uint64]int
	// changed is closed when an entry has applied or a waiter has left.
	changed chan struct{}
}

// enter registers a waiter for an inode, and returns the channel of the next change.
func (c *contention) enter(number uint64) <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byInode == nil {
		c.byInode = map[uint64]int{}
	}
	c.byInode[number]++
	c.waiterCount.Add(1)
	return c.getSignalLocked()
}

func (c *contention) leave(number uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byInode[number]--; c.byInode[number] == 0 {
		delete(c.byInode, number)
		c.notifyLocked()
	}
	c.waiterCount.Add(-1)
}

func (c *contention) getSignal() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getSignalLocked()
}

func (c *contention) getSignalLocked() <-chan struct{} {
	if c.changed == nil {
		c.changed = make(chan struct{})
	}
	return c.changed
}

func (c *contention) notify() {
	if c.waiterCount.Load() > 0 {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.notifyLocked()
	}
}

func (c *contention) notifyLocked() {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// isContended reports whether a request waits for an inode of steps.
func (c *contention) isContended(steps []*pb.Step) bool {
	if c.waiterCount.Load() == 0 {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isContendedLocked(steps)
}

func (c *contention) isContendedLocked(steps []*pb.Step) bool {
	return slices.ContainsFunc(steps, func(step *pb.Step) bool { return c.byInode[step.Inode] > 0 })
}

// yield waits, for up to maxPrepareDelay, until no request waits for an inode of steps.
func (c *contention) yield(ctx context.Context, steps []*pb.Step) {
	if c.waiterCount.Load() == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, maxPrepareDelay)
	defer cancel()
	for {
		c.mutex.Lock()
		isContended, changed := c.isContendedLocked(steps), c.getSignalLocked()
		c.mutex.Unlock()
		if !isContended || waitForSignal(ctx, changed) != nil {
			return
		}
	}
}

func waitForSignal(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
