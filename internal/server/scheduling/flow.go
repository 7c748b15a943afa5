package scheduling

import (
	"slices"
	"sync/atomic"
	"time"
)

// FileSystem is the state of one file system in one Scheduler. The zero value is ready.
type FileSystem struct {
	usedShare atomic.Int64
	// unstartedCount is the number of requests in light.
	unstartedCount atomic.Int64

	// Scheduler.mutex guards these. light has the requests that are within the share of their client.
	turn
	light        [classCount]lightQueue
	lightClasses roundRobin[*lightQueue]
	lightTurn    lightFlow
	bulkClients  roundRobin[*Client]
}

// class selects the light queue of a client. The classes of a file system take turns, so none waits for the backlog of another.
type class uint8

const (
	// classFresh has the clients whose calls have not waited before they entered the light queue.
	classFresh class = iota
	// classBacklogged has those with a request that has waited for their share, or with a call older than maxFreshAge.
	classBacklogged
	// classUntimed has those that state no timeout. Their requests expire before they could be the oldest.
	classUntimed
	classCount

	// maxFreshAge leaves time for a dial or a redirect.
	maxFreshAge = time.Second
)

func classifyArrival(arrival Arrival, isWithinShare bool) class {
	switch {
	case arrival.Timeout == 0:
		return classUntimed
	case arrival.Age > maxFreshAge || !isWithinShare:
		return classBacklogged
	}
	return classFresh
}

// lightQueue has the requests of one class in one file system.
type lightQueue struct {
	turn
	ageQueue
	clientCount int
}

func (l *lightQueue) hasRequests() bool { return !l.isEmpty() }

// lightFlow is a file system's turn at the throttle, which it has while it queues a request within a client's share.
type lightFlow struct {
	turn
	fileSystem *FileSystem
}

func (l *lightFlow) hasRequests() bool { return l.fileSystem.hasLightRequests() }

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
	// light has its requests in the light queue of the file system for class.
	light        []*Ticket
	class        class
	isRefillable bool
	large        largeFlow
	// waitingSince is the time from which it has had a queued request, and none has left the queue.
	waitingSince   time.Duration
	hasNoticeTimer bool
}

// NewClient returns the state of a new client of f.
func (f *FileSystem) NewClient() *Client { return &Client{fileSystem: f} }

func (f *FileSystem) hasLightRequests() bool { return f.unstartedCount.Load() > 0 }

func (f *FileSystem) hasRequests() bool {
	if f.hasLightRequests() {
		return true
	}
	_, exists := f.bulkClients.getNext()
	return exists
}

// pushLightLocked keeps the requests of a client in one queue, that of their highest class, so that they start in order.
func (s *Scheduler) pushLightLocked(t *Ticket) {
	client, f := t.client, t.client.fileSystem
	if len(client.light) == 0 || t.class > client.class {
		if f.light[t.class].clientCount++; len(client.light) > 0 {
			f.light[client.class].clientCount--
		}
		for _, moved := range client.light {
			f.light[client.class].remove(moved)
			f.light[t.class].push(moved)
		}
		client.class = t.class
	}
	f.unstartedCount.Add(1)
	f.light[client.class].push(t)
	f.lightClasses.add(&f.light[client.class])
	client.light = append(client.light, t)
	f.lightTurn.fileSystem = f
	s.lightFlows.add(&f.lightTurn)
}

// peekLight returns the oldest request of the class whose turn it is. It requires hasLightRequests, as does popLight.
func (f *FileSystem) peekLight() *Ticket {
	queue, _ := f.lightClasses.getNext()
	return queue.peek()
}

func (f *FileSystem) popLight() *Ticket {
	queue, _ := f.lightClasses.getNext()
	t := queue.pop()
	queue.charge(t.cost)
	t.forgetLight()
	return t
}

// forgetLight follows the removal of t from the light queue of its file system.
func (t *Ticket) forgetLight() {
	client := t.client
	client.fileSystem.unstartedCount.Add(-1)
	index := slices.Index(client.light, t)
	if client.light = slices.Delete(client.light, index, index+1); len(client.light) == 0 {
		client.fileSystem.light[client.class].clientCount--
	}
}

// popNext requires hasRequests.
func (f *FileSystem) popNext() *Ticket {
	if f.hasLightRequests() {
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
