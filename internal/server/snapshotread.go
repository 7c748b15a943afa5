package server

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// A reader keeps the former version of each page that changes, so it is freed when it is idle, and built again when it is old.
	snapshotIdleTime, snapshotReaderLifetime = time.Minute, 10 * time.Minute
	// These replace both while the server is near its memory limit.
	shortSnapshotIdleTime, shortSnapshotReaderLifetime = time.Second, 10 * time.Second
)

type snapshotKey struct {
	replica *replica
	id      uint64
}

type cachedSnapshotReader struct {
	// The first user sets reader, and closes built. reader is nil if the replica lacked the snapshot by then.
	reader *partition.SnapshotReader
	built  chan struct{}
	// The cache's mutex guards the other fields.
	createdAt, usedAt time.Duration
	// userCount includes the cache itself.
	userCount int
}

// snapshotCache holds the readers of the snapshots that clients have used recently.
type snapshotCache struct {
	mutex   sync.Mutex
	readers map[snapshotKey]*cachedSnapshotReader
}

// acquire waits until the reader is built. release must follow.
func (c *snapshotCache) acquire(key snapshotKey, now time.Duration) *cachedSnapshotReader {
	c.mutex.Lock()
	cached, found := c.readers[key]
	if !found {
		if cached = (&cachedSnapshotReader{built: make(chan struct{}), createdAt: now, userCount: 1}); c.readers == nil {
			c.readers = map[snapshotKey]*cachedSnapshotReader{}
		}
		c.readers[key] = cached
	}
	cached.usedAt, cached.userCount = now, cached.userCount+1
	c.mutex.Unlock()
	if !found {
		key.replica.mutex.Lock()
		cached.reader = key.replica.state.ForkSnapshot(key.id)
		key.replica.mutex.Unlock()
		if cached.reader != nil {
			cached.reader.Build()
		} else {
			c.evictIf(func(other *cachedSnapshotReader) bool { return other == cached })
		}
		close(cached.built)
	}
	<-cached.built
	return cached
}

func (c *snapshotCache) release(cached *cachedSnapshotReader) {
	c.mutex.Lock()
	cached.userCount--
	isUnused := cached.userCount == 0
	c.mutex.Unlock()
	if isUnused && cached.reader != nil {
		cached.reader.Free()
	}
}

// evict removes the readers that were last used before usedAt, or created before createdAt.
func (c *snapshotCache) evict(usedAt, createdAt time.Duration) {
	c.evictIf(func(cached *cachedSnapshotReader) bool { return cached.usedAt < usedAt || cached.createdAt < createdAt })
}

func (c *snapshotCache) evictIf(isEvicted func(*cachedSnapshotReader) bool) {
	var evicted []*cachedSnapshotReader
	c.mutex.Lock()
	for key, cached := range c.readers {
		if isEvicted(cached) {
			evicted = append(evicted, cached)
			delete(c.readers, key)
		}
	}
	c.mutex.Unlock()
	for _, cached := range evicted {
		c.release(cached)
	}
}

func (s *server) expireSnapshotReaders(now time.Duration) {
	if s.admission.isMemoryHigh.Load() {
		s.snapshots.evict(now-shortSnapshotIdleTime, now-shortSnapshotReaderLifetime)
	} else {
		s.snapshots.evict(now-snapshotIdleTime, now-snapshotReaderLifetime)
	}
}

func (e *exchange) hasSnapshot() (found bool) {
	e.replica.Inspect(func(state *partition.Partition) { found = state.FindSnapshot(e.request.SnapshotId) != nil })
	return found
}

// startSnapshotRead passes the barrier of every read. The data of a snapshot never changes, but its existence and the client rules do.
func (e *exchange) startSnapshotRead() {
	if len(e.request.Edges) > 0 {
		e.refuse(pb.Status_STATUS_INVALID, "a read of a snapshot takes no edges")
		return
	}
	e.startReadBarrier(func(err error) {
		switch {
		case err != nil:
			e.fail(err)
		case e.hasSnapshot():
			e.spawnSnapshotRead()
		default: // It was deleted, or a recovery has lost it.
			e.response.Errno = uint32(syscall.EIO)
			e.reply()
		}
	})
}

func (e *exchange) spawnSnapshotRead() {
	s := e.server
	if e.exceedsFairShare() || !s.tasks.spawnWaiter(&s.clientWaiters, func(context.Context) {
		cached := s.snapshots.acquire(snapshotKey{e.replica, e.request.SnapshotId}, s.clock.Now())
		defer s.snapshots.release(cached)
		if cached.reader == nil { // The replica may be installing a Raft snapshot. The leader decides.
			e.setDisposition(partition.NotServing)
		} else {
			e.setDisposition(cached.reader.Read(&e.credentials, &e.read, &e.response))
		}
		e.reply()
	}) {
		e.refuseOverloaded()
	}
}
