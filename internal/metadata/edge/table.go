package edge

import (
	"maps"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// maxCopyCount bounds a Table.
const maxCopyCount = 1 << 16

// Registration has the signals of one request for copies. Its owner closes them.
type Registration struct {
	// Done is closed after Complete.
	Done chan struct{}
	// Stalled is closed when lookups at the grantor are much faster than its commit, or when it does not answer.
	Stalled chan struct{}
}

// Copy is an edge of another partition. It is pending until its grant arrives.
type Copy struct {
	Key
	Child, Grantor uint64
	Registration   *Registration
	// Grant is nil while the copy is pending, and if its registration has failed.
	Grant *pb.EdgeGrant

	isUsed atomic.Bool
	// idleSince is the time of the last DropUnused that found isUsed set.
	idleSince time.Duration
}

// IsGranted reports whether the grantor has recorded the copy.
func (c *Copy) IsGranted() bool { return c.Grant.GetVerdict() == pb.EdgeVerdict_EDGE_VERDICT_GRANTED }

// MarkUsed keeps the copy at the next DropUnused. Readers may call it concurrently.
func (c *Copy) MarkUsed() {
	if !c.isUsed.Load() {
		c.isUsed.Store(true)
	}
}

// Table holds the copies of one leader in one term. Find may run concurrently; the other methods need exclusion.
type Table struct {
	// Term is zero while the replica does not serve.
	Term   uint64
	copies map[Key]*Copy
}

// Find returns the usable or pending copy of the edge (parent, name), or nil.
func (t *Table) Find(parent uint64, name []byte) *Copy { return t.copies[Key{parent, string(name)}] }

// AddPending inserts a pending copy of an edge that has none. At the limit it evicts another, which is always safe.
func (t *Table) AddPending(assumed Edge, grantor uint64, registration *Registration) *Copy {
	if t.copies == nil {
		t.copies = map[Key]*Copy{}
	}
	if len(t.copies) >= maxCopyCount {
		for key := range t.copies {
			delete(t.copies, key)
			break
		}
	}
	pending := &Copy{Key: Key{assumed.Parent, string(assumed.Name)}, Child: assumed.Child, Grantor: grantor, Registration: registration}
	pending.MarkUsed()
	t.copies[pending.Key] = pending
	return pending
}

// Complete records the answer to the registration of pending, or nil for its failure. It never inserts the copy: a
// revocation may have overtaken the grant.
func (t *Table) Complete(pending *Copy, grant *pb.EdgeGrant) {
	if pending.Grant = grant; !pending.IsGranted() && t.copies[pending.Key] == pending {
		t.Drop(pending.Key)
	}
}

// Drop deletes a usable or pending copy.
func (t *Table) Drop(key Key) {
	if delete(t.copies, key); len(t.copies) == 0 {
		t.copies = nil // An idle partition holds no memory.
	}
}

// MinIdleDuration is the least time for which a copy outlives its last use.
const MinIdleDuration = time.Minute

// DropUnused is Drop if the earlier calls show that the copy has been unused for MinIdleDuration. now is a monotonic time.
func (t *Table) DropUnused(key Key, now time.Duration) (isKept bool) {
	if found := t.copies[key]; found != nil {
		if found.isUsed.Swap(false) {
			found.idleSince = now
		}
		if now-found.idleSince < MinIdleDuration {
			return true
		}
	}
	t.Drop(key)
	return false
}

// DropGrantor deletes the copies of all edges of a partition.
func (t *Table) DropGrantor(grantor uint64) {
	maps.DeleteFunc(t.copies, func(_ Key, found *Copy) bool { return found.Grantor == grantor })
}
