// Package scheduling decides when a server starts the requests of its clients.
//
// A request has a cost, in units of one small pipelined request. It starts at once if it fits into two shares of the
// cost in progress: that of its client and, while the server is busy and has several active file systems, that of its
// file system. All other requests share one window, for which they queue fairly: file systems take turns by cost, and
// so do the clients of each. The window is as large as the server can run without delaying other requests (window.go),
// so a bulk job gets the spare capacity.
//
// Every queue is ordered by the age of the call, so a retry keeps its position. Within a file system, clients without a backlog
// of their own and those that state no timeout have separate queues, which take turns with the rest (flow.go). While the server cannot keep up
// with its sockets, all requests queue (throttle.go). One is refused only if the queue is full, or if its caller is about to stop waiting.
//
// See journal/fair-queueing.md and journal/overload-order.md.
package scheduling

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// ClientShare and fileSystemShare bound the cost in progress outside the window.
	ClientShare     = 16
	fileSystemShare = 512
	// defaultTimeout is that of a request that states none. It expires after 500 ms, as at servers of earlier releases, whose
	// clients may have a timeout of any length.
	defaultTimeout = time.Second
	// recentStartCount is the number of starts from which findOldestLocked judges.
	recentStartCount = 1024
	// untimedWeight makes up for the clients without a timeout that are not queued because they back off after a refusal.
	untimedWeight = 2
	// A request expires replyMargin before its timeout, or after half of a short one, so that its caller receives the refusal.
	replyMargin = 1500 * time.Millisecond
	// expiryInterval separates the searches for expired requests.
	expiryInterval = 250 * time.Millisecond
)

// Job is a request that has queued. The scheduler calls one of its methods once, from Dispatch.
type Job interface {
	Start()
	Expire()
}

// Verdict is the result of Submit.
type Verdict uint8

const (
	// Started means that the caller starts the request.
	Started Verdict = iota
	// Queued means that the scheduler will call the Job.
	Queued
	// Refused means that the queue is full.
	Refused
)

// Arrival describes the past of a request.
type Arrival struct {
	// Age is the time from the first attempt of its call until it was sent. Timeout is how long its caller waits from then, or zero.
	Age, Timeout time.Duration
	// ReadDelay is its wait in the socket.
	ReadDelay time.Duration
}

// Ticket is the state of one request, from Submit to Finish.
type Ticket struct {
	job    Job
	client *Client
	cost   int64
	// These are set if the request queues. startedAt is the time of its call's first attempt.
	startedAt, sentAt, expiresAt time.Duration
	sequence                     uint64
	// index is its position in an ageQueue.
	index int
	class class
	// A request counts either toward the window, or toward the share of its client and perhaps that of its file system.
	usesWindow, usesClientShare, usesFileSystemShare bool
}

// GetSentAt returns the time at which a request that has queued reached its socket.
func (t *Ticket) GetSentAt() time.Duration { return t.sentAt }

// Config connects a Scheduler to its server. The functions must not block.
type Config struct {
	// MaxQueuedCount bounds the queue, except for ClientShare requests of each client.
	MaxQueuedCount int
	// IsBusy reports whether requests wait for a processor.
	IsBusy func() bool
	// RequestDispatch causes a call of Dispatch soon, and RequestTick one of Tick after TickInterval. Neither may make the call itself.
	RequestDispatch, RequestTick func()
}

// Scheduler is safe for concurrent use. Without a queue, a request takes no lock.
type Scheduler struct {
	config Config
	// lightClients are those that have recently stayed within their share.
	lightClients activity[Client]
	fileSystems  activity[FileSystem]
	// isThrottled changes under mutex.
	isThrottled atomic.Bool

	mutex    sync.Mutex
	window   window
	throttle throttle
	notices  noticeTable
	// waiting has the file systems with a queued request.
	waiting      roundRobin[*FileSystem]
	queuedCount  int
	lastSequence uint64
	// lightFlows has the file systems with a queued request within its client's share. isOldestNext makes their turns alternate
	// with those of the oldest such request.
	lightFlows   roundRobin[*lightFlow]
	isOldestNext bool
	// These count the recent starts under the throttle, of requests with and without a timeout.
	timedStartCount, untimedStartCount int
	// largeFlows has the clients with a queued large request, of every file system.
	largeFlows roundRobin[*largeFlow]
	// refillable has the clients with a queued request whose share has gained room.
	refillable []*Client
	// due has the tickets that Dispatch will start, or expire if they use nothing.
	due                      fifo[*Ticket]
	isDispatching, isTicking bool
	// No queued request expires before earliestExpiry.
	lastTickAt, lastExpiryAt, earliestExpiry time.Duration
}

// New returns an idle Scheduler.
func New(config Config) *Scheduler {
	return &Scheduler{config: config, window: window{size: minWindow}}
}

// Submit decides about a request of client. One goroutine at a time submits for a client, whose requests start by age, except
// that the minimum rate can let one pass those that wait for the share of the file system.
// now is a monotonic time above zero.
func (s *Scheduler) Submit(t *Ticket, job Job, client *Client, cost int, arrival Arrival, now time.Duration) Verdict {
	*t = Ticket{job: job, client: client, cost: int64(cost)}
	isThrottled := arrival.ReadDelay > maxReadDelay || s.isThrottled.Load()
	fileSystem := client.fileSystem
	s.fileSystems.observe(fileSystem, now)
	if client.unstartedCount.Load() == 0 && t.takeClientShare() {
		if !client.isBulk(now) {
			s.lightClients.observe(client, now)
		}
		if !isThrottled && (!s.limitsFileSystems(now) || fileSystem.unstartedCount.Load() == 0 && t.takeFileSystemShare()) {
			return Started
		}
	} else {
		client.bulkAt.Store(int64(now))
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isTicking {
		s.isTicking = true
		if now-s.lastTickAt > windowMemory {
			s.window.restart(s.hasLightClients(now))
		}
		s.config.RequestTick()
	}
	if arrival.ReadDelay > maxReadDelay && !s.isThrottled.Swap(true) {
		s.throttle = throttle{}
	}
	s.throttle.recordArrival(arrival.ReadDelay)
	switch {
	case !s.isThrottled.Load() && s.queuedCount == 0 && client.unstartedCount.Load() == 0 && s.window.hasRoom():
		s.takeWindowLocked(t, now)
		return Started
	case s.queuedCount >= s.config.MaxQueuedCount && client.unstartedCount.Load() >= ClientShare:
		return Refused
	}
	if t.isLarge() {
		if _, exists := s.largeFlows.getNext(); !exists {
			s.window.startDeadline = max(s.window.startDeadline, now) // The time without a queue is no deficit.
		}
		client.large.client = client
		client.large.queuedCount++
		s.largeFlows.add(&client.large)
	}
	sentAt, timeout := now-arrival.ReadDelay, cmp.Or(arrival.Timeout, defaultTimeout)
	s.lastSequence++
	t.startedAt, t.expiresAt, t.sequence = sentAt-arrival.Age, sentAt+timeout-min(replyMargin, timeout/2), s.lastSequence
	t.sentAt, s.earliestExpiry = sentAt, min(s.earliestExpiry, t.expiresAt)
	t.class = classifyArrival(arrival, t.usesClientShare || client.usedShare.Load()+int64(client.queue.Len())+t.cost <= ClientShare)
	s.notices.recordQueued(t)
	s.queuedCount++
	client.unstartedCount.Add(1)
	if t.usesClientShare {
		s.pushLightLocked(t)
	} else {
		client.queue.push(t)
		fileSystem.bulkClients.add(client)
		s.refillable = client.markRefillable(s.refillable) // Its share may have gained room meanwhile.
	}
	s.waiting.add(fileSystem)
	s.config.RequestDispatch()
	return Queued
}

// Finish ends a request. It does nothing for one that was refused or never submitted.
func (s *Scheduler) Finish(t *Ticket) {
	client, cost, usedWindow, usedFileSystemShare := t.client, t.cost, t.usesWindow, t.usesFileSystemShare
	if client == nil {
		return
	}
	t.releaseShares()
	*t = Ticket{}
	if !usedWindow && client.unstartedCount.Load() == 0 && (!usedFileSystemShare || client.fileSystem.unstartedCount.Load() == 0) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if usedWindow {
		s.window.release(cost)
	}
	if s.refillable = client.markRefillable(s.refillable); s.queuedCount > 0 {
		s.config.RequestDispatch()
	}
}

// IsThrottled reports whether all requests queue.
func (s *Scheduler) IsThrottled() bool { return s.isThrottled.Load() }

// GetQueuedCount returns the number of requests in the queues.
func (s *Scheduler) GetQueuedCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queuedCount
}

func (s *Scheduler) limitsFileSystems(now time.Duration) bool {
	return s.fileSystems.hasSeveral(now) && s.config.IsBusy()
}

func (s *Scheduler) hasLightClients(now time.Duration) bool {
	last := s.lightClients.getLast(now)
	return s.lightClients.hasSeveral(now) || last != nil && !last.isBulk(now)
}

func (s *Scheduler) takeWindowLocked(t *Ticket, now time.Duration) {
	t.releaseShares()
	t.usesWindow = true
	if s.window.used += t.cost; t.isLarge() {
		s.window.countTowardMinRate(max(TickInterval, time.Duration(t.cost)*maxTimePerCost), now)
	}
}

// Tick adapts the window and refuses the requests that have waited too long. lag is the time by which a busy
// processor has delayed this call.
func (s *Scheduler) Tick(now, lag time.Duration) {
	s.mutex.Lock()
	s.lastTickAt = now
	s.window.adapt(lag, s.hasLightClients(now), s.queuedCount > 0)
	s.selectOverdueLocked(now)
	if now >= max(s.earliestExpiry, s.lastExpiryAt+expiryInterval) {
		s.expireLocked(now)
	}
	if s.isThrottled.Load() {
		s.isThrottled.Store(s.throttle.refill(lag))
	}
	if s.isTicking = s.queuedCount > 0 || s.window.used > 0 || s.isThrottled.Load(); s.isTicking {
		s.config.RequestTick()
	}
	if s.queuedCount == 0 {
		s.notices.clear()
	}
	notices := s.notices.takeDueNotices(now)
	s.mutex.Unlock()
	for _, due := range notices {
		due.client.AnnounceBacklog(due.duration)
	}
	s.Dispatch(now)
}

// selectOverdueLocked keeps the minimum rate. It also takes the small requests that precede a large one of the same client.
func (s *Scheduler) selectOverdueLocked(now time.Duration) {
	for now >= s.window.startDeadline {
		flow, exists := s.largeFlows.getNext()
		if !exists {
			return
		}
		t := flow.client.pop()
		if flow.charge(t.cost); !t.isLarge() {
			s.window.countTowardMinRate(time.Duration(t.cost)*maxTimePerCost, now)
		}
		s.startInWindowLocked(t, now)
	}
}

func (s *Scheduler) expireLocked(now time.Duration) {
	s.lastExpiryAt, s.earliestExpiry = now, math.MaxInt64
	expire := func(t *Ticket) bool {
		if now < t.expiresAt {
			s.earliestExpiry = min(s.earliestExpiry, t.expiresAt)
			return false
		}
		if t.usesClientShare {
			t.forgetLight()
		} else if t.isLarge() {
			t.client.large.queuedCount--
		}
		t.releaseShares()
		s.pushDueLocked(t)
		return true
	}
	for fileSystem := range s.waiting.all {
		for queue := range fileSystem.lightClasses.all {
			queue.removeFunc(expire)
		}
		for client := range fileSystem.bulkClients.all {
			client.queue.removeFunc(expire)
			s.refillable = client.markRefillable(s.refillable)
		}
	}
}

func (s *Scheduler) pushDueLocked(t *Ticket) {
	s.queuedCount--
	s.due.push(t)
}

// Dispatch starts the queued requests for which there is room.
func (s *Scheduler) Dispatch(now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.selectLocked(now)
	if s.isDispatching {
		return
	}
	for s.isDispatching = true; !s.due.isEmpty(); {
		t := s.due.pop()
		client := t.client
		s.notices.recordDequeued(t, now)
		s.mutex.Unlock()
		if (t.usesWindow || t.usesClientShare) && (client.IsClosed == nil || !client.IsClosed()) {
			t.job.Start()
		} else {
			t.job.Expire()
		}
		client.unstartedCount.Add(-1)
		s.mutex.Lock()
	}
	s.isDispatching = false
}

// selectLocked moves requests from the queues to s.due: first into the shares, and then into the window.
func (s *Scheduler) selectLocked(now time.Duration) {
	for _, client := range s.refillable {
		client.isRefillable = false
		for !client.queue.isEmpty() && client.queue.peek().takeClientShare() {
			s.pushLightLocked(client.pop())
		}
	}
	clear(s.refillable)
	s.refillable = s.refillable[:0]

	isThrottled := s.isThrottled.Load()
	if isThrottled {
		s.selectThrottledLocked()
	} else {
		isLimited := s.limitsFileSystems(now)
		for flow := range s.lightFlows.all {
			for flow.hasRequests() && (!isLimited || flow.fileSystem.peekLight().takeFileSystemShare()) {
				s.pushDueLocked(flow.fileSystem.popLight())
			}
		}
		s.lightFlows.getNext() // This drops the empty flows at the front.
	}
	for s.window.hasRoom() && (!isThrottled || s.throttle.remaining > 0) {
		fileSystem, exists := s.waiting.getNext()
		if !exists {
			return
		}
		t := fileSystem.popNext()
		fileSystem.charge(t.cost)
		s.startInWindowLocked(t, now)
	}
}

// selectThrottledLocked gives half of the throttle's allowance to the file systems in turn, so that a quiet one does not wait for
// the backlog of another, and half to the oldest requests, so that the longest backlog does not time out behind shorter ones.
// A request takes the others within its client's share along, since their replies can then share a write.
func (s *Scheduler) selectThrottledLocked() {
	for s.throttle.remaining > 0 {
		flow, exists := s.lightFlows.getNext()
		if !exists {
			return
		}
		first := flow.fileSystem.peekLight()
		if s.isOldestNext = !s.isOldestNext; s.isOldestNext {
			first = s.findOldestLocked()
		}
		client := first.client
		s.countStartsLocked(client)
		for queue := &client.fileSystem.light[client.class]; len(client.light) > 0; s.throttle.remaining-- {
			t := client.light[0]
			queue.remove(t)
			t.forgetLight()
			if s.pushDueLocked(t); !s.isOldestNext {
				flow.charge(t.cost)
				queue.charge(t.cost)
			}
		}
	}
}

// findOldestLocked returns the oldest light request, of which there must be one. Clients that state no timeout state no age either, so
// theirs count as the oldest while they have had a smaller part of the recent starts than they are of the waiting clients.
func (s *Scheduler) findOldestLocked() *Ticket {
	var oldest [classCount]*Ticket
	var clientCounts [classCount]int
	for flow := range s.lightFlows.all {
		for index := range classCount {
			queue := &flow.fileSystem.light[index]
			if clientCounts[index] += queue.clientCount; queue.hasRequests() {
				oldest[index] = selectOlder(oldest[index], queue.peek())
			}
		}
	}
	timed, timedCount := selectOlder(oldest[classFresh], oldest[classBacklogged]), clientCounts[classFresh]+clientCounts[classBacklogged]
	if timed == nil || s.untimedStartCount*timedCount < untimedWeight*s.timedStartCount*clientCounts[classUntimed] {
		return oldest[classUntimed]
	}
	return timed
}

func (s *Scheduler) countStartsLocked(client *Client) {
	if client.class == classUntimed {
		s.untimedStartCount += len(client.light)
	} else {
		s.timedStartCount += len(client.light)
	}
	if s.timedStartCount+s.untimedStartCount > recentStartCount {
		s.timedStartCount, s.untimedStartCount = s.timedStartCount/2, s.untimedStartCount/2
	}
}

// startInWindowLocked takes a request that has left its queue.
func (s *Scheduler) startInWindowLocked(t *Ticket, now time.Duration) {
	s.takeWindowLocked(t, now)
	s.throttle.remaining--
	s.refillable = t.client.markRefillable(s.refillable)
	s.pushDueLocked(t)
}
