package scheduling

import (
	"slices"
	"sync/atomic"
	"time"
)

// FileSystem is the state of one file system in one Scheduler. The zero value is ready.
type FileSystem struct {
	usedShare atomic.Int64
	// unstartedCount is the length of light.
	unstartedCount atomic.Int64

	// Scheduler.mutex guards these. light has the requests that are within the share of their client.
	turn
	light       ageQueue
	lightTurn   lightFlow
	bulkClients roundRobin[*Client]
}

// lightFlow is a file system's turn at the throttle, which it has while it queues a request within a client's share.
type lightFlow struct {
	turn
	fileSystem *FileSystem
}

func (l *lightFlow) hasRequests() bool { return !l.fileSystem.light.isEmpty() }

// Client is the state of one connection in one file system.
type Client struct {
	// AnnounceBacklog, if set before the first request, is told that the client's requests may get no reply for duration. It must not block.
	AnnounceBacklog func(duration time.Duration)
	// IsClosed, if set before the first request, reports whether no reply can reach the client. Its queued requests then expire in their turn.
	IsClosed func() bool

	fileSystem *FileSystem
	usedShare  atomic.Int64
	// unstartedCount is the number of its requests that have queued and not yet started.
	unstartedCount atomic.Int64
	// bulkAt is the last time.Duration at which it exceeded its share.
	bulkAt atomic.Int64

	// Scheduler.mutex guards these.
	turn
	queue ageQueue
	// light has its requests in the light queue of the file system.
	light        []*Ticket
	isRefillable bool
	large        largeFlow
	// waitingSince is the time from which it has had a queued request, and none has left the queue.
	waitingSince   time.Duration
	hasNoticeTimer bool
}

// NewClient returns the state of a new client of f.
func (f *FileSystem) NewClient() *Client { return &Client{fileSystem: f} }

func (f *FileSystem) hasRequests() bool {
	if !f.light.isEmpty() {
		return true
	}
	_, exists := f.bulkClients.getNext()
	return exists
}

func (s *Scheduler) pushLightLocked(t *Ticket) {
	f := t.client.fileSystem
	f.unstartedCount.Add(1)
	f.light.push(t)
	t.client.light = append(t.client.light, t)
	f.lightTurn.fileSystem = f
	s.lightFlows.add(&f.lightTurn)
}

func (f *FileSystem) popLight() *Ticket {
	t := f.light.pop()
	t.forgetLight()
	return t
}

// forgetLight follows the removal of t from the light queue of its file system.
func (t *Ticket) forgetLight() {
	client := t.client
	client.fileSystem.unstartedCount.Add(-1)
	index := slices.Index(client.light, t)
	client.light = slices.Delete(client.light, index, index+1)
}

// popNext requires hasRequests.
func (f *FileSystem) popNext() *Ticket {
	if !f.light.isEmpty() {
		return f.popLight()
	}
	client, _ := f.bulkClients.getNext()
	client.charge(client.queue.peek().cost)
	return client.pop()
}

// largeFlow is a client's turn at the minimum rate, which it has while it queues a large request.
type largeFlow struct {
	turn
	client      *Client
	queuedCount int
}

func (l *largeFlow) hasRequests() bool { return l.queuedCount > 0 }

// isLarge reports whether the request can start only in the window.
func (t *Ticket) isLarge() bool { return t.cost > ClientShare }

func (c *Client) pop() *Ticket {
	t := c.queue.pop()
	if t.isLarge() {
		c.large.queuedCount--
	}
	return t
}

func (c *Client) hasRequests() bool { return !c.queue.isEmpty() }

func (c *Client) isBulk(now time.Duration) bool { return isRecent(&c.bulkAt, now, activityMemory) }

// markRefillable appends c to clients if it has a queued request and is not among them.
func (c *Client) markRefillable(clients []*Client) []*Client {
	if c.isRefillable || c.queue.isEmpty() {
		return clients
	}
	c.isRefillable = true
	return append(clients, c)
}

// takeShare adds cost to used, unless the sum would exceed limit.
func takeShare(used *atomic.Int64, cost, limit int64) bool {
	for current := used.Load(); current+cost <= limit; current = used.Load() {
		if used.CompareAndSwap(current, current+cost) {
			return true
		}
	}
	return false
}

func (t *Ticket) takeClientShare() bool {
	t.usesClientShare = takeShare(&t.client.usedShare, t.cost, ClientShare)
	return t.usesClientShare
}

func (t *Ticket) takeFileSystemShare() bool {
	t.usesFileSystemShare = takeShare(&t.client.fileSystem.usedShare, t.cost, fileSystemShare)
	return t.usesFileSystemShare
}

func (t *Ticket) releaseShares() {
	if t.usesClientShare {
		t.client.usedShare.Add(-t.cost)
	}
	if t.usesFileSystemShare {
		t.client.fileSystem.usedShare.Add(-t.cost)
	}
	t.usesClientShare, t.usesFileSystemShare = false, false
}
