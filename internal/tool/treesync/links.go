package treesync

import (
	"context"
	"sync"

	"golang.org/x/sys/unix"
)

// sourceKey identifies an inode of the source. A file system can give the number of a deleted inode to a new one during the run.
type sourceKey struct {
	inodeKey
	fileType   uint32
	size       int64
	modifyTime unix.Timespec
	birthTime  unix.StatxTimestamp
}

func (e *entry) getSourceKey() sourceKey {
	return sourceKey{e.getKey(), e.getType(), e.Size, e.Mtim, e.birthTime}
}

// linkTable holds a value for each inode with several names, until all of them were met.
type linkTable[Key comparable, Value any] struct {
	mutex  sync.Mutex
	inodes map[Key]*linkRecord[Value]
}

type linkRecord[Value any] struct {
	remainingCount uint64
	value          Value
}

// recordName returns the value that came with the first name of an inode.
func (t *linkTable[Key, Value]) recordName(key Key, linkCount uint64, value Value) Value {
	if linkCount <= 1 {
		return value
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record := t.inodes[key]
	if record == nil {
		if t.inodes == nil {
			t.inodes = map[Key]*linkRecord[Value]{}
		}
		record = &linkRecord[Value]{linkCount, value}
		t.inodes[key] = record
	}
	if record.remainingCount--; record.remainingCount == 0 {
		delete(t.inodes, key)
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
