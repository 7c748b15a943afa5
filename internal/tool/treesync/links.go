package treesync

import (
	"context"
	"sync"
)

// linkTable holds a value for each inode with several names, until all of them were met.
type linkTable[Value any] struct {
	mutex  sync.Mutex
	inodes map[inodeKey]*linkRecord[Value]
}

type linkRecord[Value any] struct {
	remainingCount uint64
	value          Value
}

// recordName returns the value that came with the first name of the inode of e.
func (t *linkTable[Value]) recordName(e *entry, value Value) Value {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record := t.inodes[e.getKey()]
	if record == nil {
		if e.linkCount <= 1 {
			return value
		}
		if t.inodes == nil {
			t.inodes = map[inodeKey]*linkRecord[Value]{}
		}
		record = &linkRecord[Value]{e.linkCount, value}
		t.inodes[e.getKey()] = record
	}
	if record.remainingCount--; record.remainingCount == 0 {
		delete(t.inodes, e.getKey())
	}
	return record.value
}

// firstCopy is the result for the first name of a source inode.
type firstCopy struct {
	done chan struct{}
	// entry is nil after a failure.
	entry *entry
}

func (c *firstCopy) waitForEntry(ctx context.Context) (*entry, error) {
	select {
	case <-c.done:
		return c.entry, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
