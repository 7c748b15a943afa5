package server

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

const (
	// A view keeps the former version of each page that changes, so it is freed when it is idle, and built again when it is old.
	snapshotIdleTime, snapshotViewLifetime = time.Minute, 10 * time.Minute
	// These replace both while the server is near its memory limit.
	shortSnapshotIdleTime, shortSnapshotViewLifetime = time.Second, 10 * time.Second
	// viewRetryTime exceeds the interval between a client's attempts. A queued view is dropped after it, a new one is kept
	// for as long, and so is the failure of a build.
	viewRetryTime = 3 * time.Second
	// viewRoomInterval is how often a build looks for room while other views are in use.
	viewRoomInterval = 10 * time.Millisecond
	maxQueuedViews   = 4096
)

var (
	errViewPending     = errors.New("the server is building its view of the snapshot")
	errViewLacksMemory = errors.New("the server lacks the memory for a view of the snapshot; see 'rangefs status'")
)

type snapshotKey struct {
	replica *replica
	id      uint64
	isBase  bool
}

// snapshotView is a fork of a replica that is reverted to one snapshot.
type snapshotView struct {
	key snapshotKey
	// The builder sets reader or err, and closes built. base is nil unless reader shares its pages.
	reader *partition.SnapshotReader
	base   *snapshotView
	err    error
	built  chan struct{}

	// The cache's mutex guards the other fields.
	isBuilt, isRead bool
	builtAt, usedAt time.Duration
	byteCount       int64
	// userCount includes the cache itself, and the views of which this one is the base.
	userCount int
}

// snapshotCache holds the views of the snapshots that clients have used recently. One goroutine builds them in the order of
// their first requests, and reserves their memory as they grow.
type snapshotCache struct {
	builds chan *snapshotView

	mutex sync.Mutex
	views map[snapshotKey]*snapshotView
	// byteCount is the sum over the views that have not been freed.
	byteCount, budget int64
}

func (c *snapshotCache) getBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.byteCount
}

func (c *snapshotCache) getBudget() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.budget
}

// useView calls read with the view of a snapshot, if that is built before ctx ends. Otherwise a retry joins the build.
func (s *server) useView(ctx context.Context, key snapshotKey, read func(*partition.SnapshotReader)) error {
	c := &s.snapshots
	c.mutex.Lock()
	view := c.views[key]
	if view == nil {
		view = &snapshotView{key: key, built: make(chan struct{}), userCount: 1}
		select {
		case c.builds <- view:
			c.views[key] = view
		default:
			c.mutex.Unlock()
			return multiraft.ErrOverloaded
		}
	}
	view.usedAt, view.userCount = s.clock.Now(), view.userCount+1
	c.mutex.Unlock()
	defer c.release(view)
	if waitForSignal(ctx, view.built) != nil {
		return errViewPending
	} else if view.err != nil {
		return view.err
	}
	read(view.reader)
	c.mutex.Lock()
	for used, now := view, s.clock.Now(); used != nil; used = used.base {
		used.isRead, used.usedAt = true, now
	}
	c.mutex.Unlock()
	return nil
}

func (c *snapshotCache) release(view *snapshotView) {
	c.mutex.Lock()
	view.userCount--
	isUnused := view.userCount == 0
	c.mutex.Unlock()
	if isUnused && view.reader != nil {
		view.reader.Free()
		c.setBytes(view, 0)
		if view.base != nil {
			c.release(view.base)
		}
	}
}

// setBytes returns the bytes by which the views then exceed their budget.
func (c *snapshotCache) setBytes(view *snapshotView, byteCount int64) (excessBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.byteCount, view.byteCount = c.byteCount+byteCount-view.byteCount, byteCount
	return c.byteCount - c.budget
}

// evict removes the built views that isEvicted accepts, the least recently used first. It runs under the mutex.
func (c *snapshotCache) evict(isEvicted func(*snapshotView) bool) {
	var evicted []*snapshotView
	c.mutex.Lock()
	for _, view := range slices.SortedFunc(maps.Values(c.views), func(a, b *snapshotView) int { return cmp.Compare(a.usedAt, b.usedAt) }) {
		if view.isBuilt && isEvicted(view) {
			evicted = append(evicted, view)
			delete(c.views, view.key)
		}
	}
	c.mutex.Unlock()
	for _, view := range evicted {
		c.release(view)
	}
}

// awaitsRetry reports whether the request that the view was built for may be about to return.
func (v *snapshotView) awaitsRetry(now time.Duration) bool {
	return !v.isRead && now-v.builtAt < viewRetryTime
}

// trimViews evicts the views that are idle or old, and those that exceed budget.
func (s *server) trimViews(now time.Duration, budget int64, isMemoryShort bool) {
	c, idleTime, lifetime := &s.snapshots, snapshotIdleTime, snapshotViewLifetime
	if isMemoryShort {
		idleTime, lifetime = shortSnapshotIdleTime, shortSnapshotViewLifetime
	}
	c.mutex.Lock()
	c.budget = budget
	excessBytes := c.byteCount - budget
	for _, view := range c.views {
		if !view.isBuilt { // The builder keeps its own view within the budget.
			excessBytes -= view.byteCount
		}
	}
	c.mutex.Unlock()
	c.evict(func(view *snapshotView) bool {
		if view.err != nil {
			return now-view.builtAt >= viewRetryTime
		}
		if excessBytes <= 0 && (view.awaitsRetry(now) || now-view.usedAt <= idleTime && now-view.builtAt <= lifetime) {
			return false
		}
		if view.userCount == 1 {
			excessBytes -= view.byteCount
		}
		return true
	})
}

// reserveViewBytes makes room for a view of byteCount bytes that is being built. It waits for the other views that are in use,
// and reports false if the view and its bases exceed the budget by themselves.
func (s *server) reserveViewBytes(ctx context.Context, view *snapshotView, byteCount int64) bool {
	c := &s.snapshots
	if c.setBytes(view, byteCount) <= 0 {
		return true
	}
	ownBytes := byteCount
	for base := view.base; base != nil; base = base.base {
		ownBytes += base.byteCount // It no longer changes.
	}
	for startedAt := s.clock.Now(); ctx.Err() == nil; _ = clock.Sleep(ctx, viewRoomInterval) {
		excessBytes, now := c.setBytes(view, byteCount), s.clock.Now()
		if c.getBudget() < ownBytes {
			return false
		}
		c.evict(func(other *snapshotView) bool {
			if excessBytes <= 0 || other.err != nil || other.awaitsRetry(now) || other.userCount > 1 && now-startedAt < viewRetryTime {
				return false
			}
			excessBytes -= other.byteCount
			return true
		})
		if c.setBytes(view, byteCount) <= 0 {
			return true
		}
	}
	return false
}

func (s *server) runViewBuilds(ctx context.Context) {
	for c := &s.snapshots; ; {
		select {
		case <-ctx.Done():
			return
		case view := <-c.builds:
			c.mutex.Lock()
			isAbandoned := view.userCount == 1 && s.clock.Now()-view.usedAt > viewRetryTime
			if isAbandoned {
				delete(c.views, view.key)
			}
			c.mutex.Unlock()
			if !isAbandoned {
				s.buildView(ctx, view)
				close(view.built)
			}
		}
	}
}

// acquireBase returns nil if key has no base, or needs none because clients read no other snapshot of its replica.
func (s *server) acquireBase(ctx context.Context, key snapshotKey) *snapshotView {
	c, baseKey := &s.snapshots, snapshotKey{replica: key.replica, isBase: true}
	key.replica.Inspect(func(state *partition.Partition) { baseKey.id = state.FindBaseSnapshot(key.id) })
	c.mutex.Lock()
	base, found := c.views[baseKey]
	if !found {
		isShared := func(other snapshotKey) bool { return other.replica == key.replica && other != key }
		if baseKey.id == 0 || !slices.ContainsFunc(slices.Collect(maps.Keys(c.views)), isShared) {
			c.mutex.Unlock()
			return nil
		}
		base = &snapshotView{key: baseKey, userCount: 1, isRead: true}
		c.views[baseKey] = base
	}
	base.usedAt, base.userCount = s.clock.Now(), base.userCount+1
	c.mutex.Unlock()
	if !found {
		s.buildView(ctx, base)
	}
	if base.err != nil {
		c.release(base)
		return nil
	}
	return base
}

// buildView needs least memory without a base, so it tries that last.
func (s *server) buildView(ctx context.Context, view *snapshotView) {
	c, key := &s.snapshots, view.key
	build := func(reader *partition.SnapshotReader) {
		switch {
		case reader == nil: // The replica may be installing a Raft snapshot. The leader decides.
			view.err = multiraft.ErrNotLeader
		case reader.Build(func(byteCount int64) bool { return s.reserveViewBytes(ctx, view, byteCount) }):
			view.reader, view.err = reader, nil
			c.setBytes(view, reader.GetPrivateBytes())
		default:
			reader.Free()
			view.err = errViewLacksMemory
			c.setBytes(view, 0)
		}
	}
	if view.base = s.acquireBase(ctx, key); view.base != nil {
		if build(view.base.reader.ForkSnapshot(key.id, key.isBase)); view.err != nil {
			c.release(view.base)
			view.base = nil
		}
	}
	if view.reader == nil {
		key.replica.mutex.Lock()
		reader := key.replica.state.ForkSnapshot(key.id, key.isBase)
		key.replica.mutex.Unlock()
		build(reader)
	}
	if errors.Is(view.err, errViewLacksMemory) && !key.isBase {
		s.node.Logger.Warn("refused a view of a snapshot at the memory limit", "partition", key.replica.group.ID(), "file_system", key.replica.fileSystem.name)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if view.isBuilt, view.builtAt = true, s.clock.Now(); errors.Is(view.err, multiraft.ErrNotLeader) {
		delete(c.views, key)
	}
}
