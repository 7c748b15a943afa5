package lockfile

import (
	"context"
	"iter"

	"github.com/mulberry-render-works/rangefs/client"
)

// Store arbitrates the locks of one file system between its mounts. It is a [Directory], or the servers.
type Store interface {
	// Open returns a new owner of locks on an inode.
	Open(number, generation uint64) (Owner, error)
	// WaitForUnlocks returns once other mounts can take what the inode's owners have released.
	WaitForUnlocks(ctx context.Context, number uint64) error
	// PublishWaiter shows record to ListWaiters on every mount, until its removal.
	PublishWaiter(record []byte) (*Waiter, error)
	// ListWaiters returns the readable records by ID.
	ListWaiters(ctx context.Context) map[string][]byte
}

// Owner is one owner of locks on an inode.
type Owner interface {
	// SetRange locks or unlocks a range. It fails with EAGAIN on a conflict. An unlock does not use ctx.
	SetRange(ctx context.Context, lock Range) error
	// FindRange returns a lock of another Owner that conflicts with lock, or one of type F_UNLCK.
	FindRange(ctx context.Context, lock Range) (Range, error)
	// Verify fails with [ErrLost] if the store no longer has the locks, and with client.ErrUnavailable if it cannot tell.
	Verify(ctx context.Context) error
	// Close releases the locks. It can be repeated.
	Close()
}

// Range is a lock on the offsets from Start through End. Outside client.LockSpaceRanges it is a mark, whose offsets are zero.
type Range struct {
	Space      client.LockSpace
	Type       int16
	Start, End uint64
}

// SubtractRange yields the first and the last offset of each part of start through end that lies outside the removed range.
func SubtractRange(start, end, removedStart, removedEnd uint64) iter.Seq2[uint64, uint64] {
	return func(yield func(uint64, uint64) bool) {
		if (start >= removedStart || yield(start, min(end, removedStart-1))) && end > removedEnd {
			yield(max(start, removedEnd+1), end)
		}
	}
}

// Waiter is an immutable record of a program that waits for a lock.
type Waiter struct {
	ID     string
	remove func()
}

// NewWaiter returns a published record. remove can be repeated.
func NewWaiter(id string, remove func()) *Waiter { return &Waiter{id, remove} }

// Remove ends the record, unless w is nil.
func (w *Waiter) Remove() {
	if w != nil {
		w.remove()
	}
}
