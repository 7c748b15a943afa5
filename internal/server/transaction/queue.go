package transaction

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// An operation that meets a conflict claims its keys, and younger operations on those keys wait until it has finished. This
// gives every read, mutation and prepare its turn. Safety does not depend on it, and every wait is bounded, because the
// older operation may need a lost partition. See journal/executor.md.

const (
	// maxTurnWait is how long one request of another partition waits for its turn. The next keeps its position.
	maxTurnWait = minWaitTimeout / 2
	// An operation stops waiting for a queue in which nothing has finished for twice the duration of a transaction or a turn, and for at
	// least minStallTimeout. maxStallTimeout applies while a partition may be lost.
	minStallTimeout = 200 * time.Millisecond
	maxStallTimeout = 2 * time.Second
	// claimDuration is how long the claim of a refused operation awaits its retry, and the least that the claim of a read lasts.
	claimDuration = 100 * time.Millisecond
	// ticketRetention is how long a refused mutation keeps its priority. It exceeds a client's longest backoff.
	ticketRetention = 2 * time.Second
	// maxRetainedTickets bounds those mutations. Further ones lose their priority.
	maxRetainedTickets = 16384
)

var errContended = fmt.Errorf("%w: earlier mutations of the same name or inode are waiting", ErrRetry)

// key names a queue: that of a dentry, or with a nameHash of zero that of an inode.
type key struct {
	inode, nameHash uint64
	// delaysOnlyPrepares selects the queue of the reads and local mutations, which only an intent can stop.
	delaysOnlyPrepares bool
}

// priority orders the operations of all partitions, oldest first.
type priority struct {
	// firstAttemptTime is when the operation first reached its coordinator, in nanoseconds since the Unix epoch.
	firstAttemptTime int64
	coordinatorID    uint64
	// serial orders the tickets of one table.
	serial uint64
}

func (p priority) compare(other priority) int {
	return cmp.Or(cmp.Compare(p.firstAttemptTime, other.firstAttemptTime), cmp.Compare(p.coordinatorID, other.coordinatorID), cmp.Compare(p.serial, other.serial))
}

func getPreparePriority(prepare *pb.Prepare) priority {
	return priority{firstAttemptTime: partition.GetPriorityTime(prepare), coordinatorID: prepare.Id.GetCoordinator()}
}

// operationID is the same in each attempt: the client and the sequence of a mutation, or the coordinator and the first attempt
// time of a prepare.
type operationID [2]uint64

func getMutationID(session *pb.Session) operationID {
	return operationID{session.GetClientId(), session.GetSequence()}
}

// ticket is the position of one request in the queues of the keys that it has claimed.
type ticket struct {
	id       operationID
	priority priority
	// arrivalIndex is the first pb.Mutation.ArrivalIndex of the operation, so that a retry can use the audit that it has waited for.
	arrivalIndex uint64
	// deadline ends the waits of this request. waitStart is when the current wait began, possibly in an earlier request.
	deadline, waitStart time.Time
	// keys is nil without a claim. The owner changes it under the table's mutex.
	keys []key
	// dequeued is closed when the ticket leaves the queues of keys, and is nil while it is in none.
	dequeued chan struct{}
	// offer is guarded by the table's mutex.
	offer *offer
	// isSerial is set for a transaction of this partition, which also waits for the running attempt of a younger one.
	isSerial bool
	// awaitsRunner is set for a pb.KeyClaim, which waits for that attempt too, but starts none.
	awaitsRunner bool
	// retention, if longer, replaces ticketRetention.
	retention time.Duration
	retainedState
}

// retainedState passes from a ticket to that of the next request of its operation.
type retainedState struct {
	// stallTimeout is that of the coordinator of a pb.KeyClaim. It is guarded by the table's mutex.
	stallTimeout time.Duration
	// hasTurn is set from a successful pb.KeyClaim until its prepare. hasOvertaken means that it has left a stalled queue.
	hasTurn, hasOvertaken bool
	// hasClaimedRemotely is set for a mutation that has met contention at a participant.
	hasClaimedRemotely bool
	// quotaWait is plan.quotaWait.
	quotaWait *partition.QuotaWait
	// turnTime is the start of the first attempt that a mutation has made with a claim.
	turnTime time.Time
	// claimedPartitions have a claim of the mutation that no prepare has taken over.
	claimedPartitions []uint64
}

type queue struct {
	// tickets is sorted by priority.
	tickets []*ticket
	// progressTime is when an operation of the queue last finished, or met a conflict. overtakeTime is when one last left it stalled.
	progressTime, overtakeTime time.Time
	// runner, unless it is nil, has its turn for one attempt. attemptEnded is closed after that.
	runner       *ticket
	attemptEnded chan struct{}
}

func (q *queue) endAttempt(runner *ticket) {
	if q.runner == runner {
		q.runner = nil
		close(q.attemptEnded)
	}
}

// search returns the number of tickets that are older than limit.
func (q *queue) search(limit priority) int {
	count, _ := slices.BinarySearchFunc(q.tickets, limit, func(queued *ticket, limit priority) int { return queued.priority.compare(limit) })
	return count
}

// queueTable has a queue for each claimed key. Its mutex is a leaf.
type queueTable struct {
	// queueCount, and exclusiveQueueCount for the keys without delaysOnlyPrepares, let operations skip the mutex.
	queueCount, exclusiveQueueCount atomic.Int32

	mutex      sync.Mutex
	queues     map[key]*queue
	retained   map[operationID]*ticket
	lastSerial uint64
}

// takeTicket begins a request. One that repeats a refused request takes over its priority and its claim.
func (t *queueTable) takeTicket(id operationID, initial priority) *ticket {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastSerial++
	initial.serial = t.lastSerial
	taken := &ticket{id: id, priority: initial, deadline: time.Now().Add(maxTurnWait)}
	if previous := t.retained[id]; previous != nil {
		delete(t.retained, id)
		taken.priority, taken.waitStart, taken.arrivalIndex = previous.priority, previous.waitStart, previous.arrivalIndex
		taken.retainedState = previous.retainedState
		t.dequeue(previous)
		t.enqueue(taken, previous.keys)
	}
	return taken
}

// isRetained reports whether a refused request has left a ticket for id.
func (t *queueTable) isRetained(id operationID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.retained[id] != nil
}

func (t *queueTable) setStallTimeout(claimant *ticket, timeout time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	claimant.stallTimeout = timeout
}

// returnTicket ends a request. isRetried tells whether the operation is expected to come again.
func (t *queueTable) returnTicket(returned *ticket, isRetried bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !isRetried || len(t.retained) == maxRetainedTickets {
		if !isRetried {
			t.recordProgressLocked(returned)
		}
		t.dequeue(returned)
		return
	}
	if t.retained == nil {
		t.retained = map[operationID]*ticket{}
	}
	t.retained[returned.id] = returned
	duration := claimDuration
	if returned.stallTimeout > 0 { // The coordinator may wait at another participant, and then plans again.
		duration = maxTurnWait + returned.stallTimeout
	}
	t.expireClaim(returned, duration)
	time.AfterFunc(max(ticketRetention, duration, returned.retention), func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.retained[returned.id] == returned {
			delete(t.retained, returned.id)
		}
		if len(t.retained) == 0 {
			t.retained = nil
		}
	})
}

// endAttempt passes the turn of a ticket on. isAnswered shows that its queues are not waiting for a lost partition.
func (t *queueTable) endAttempt(runner *ticket, isAnswered bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isAnswered {
		t.recordProgressLocked(runner)
	}
	for _, claimed := range runner.keys {
		if q := t.queues[claimed]; q != nil {
			q.endAttempt(runner)
		}
	}
}

func (t *queueTable) recordProgressLocked(claimant *ticket) {
	if claimant.dequeued != nil {
		for _, claimed := range claimant.keys {
			t.queues[claimed].progressTime = time.Now()
		}
	}
}

// expireClaim dequeues a ticket after duration.
func (t *queueTable) expireClaim(expiring *ticket, duration time.Duration) *time.Timer {
	return time.AfterFunc(duration, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.dequeue(expiring)
	})
}

// claim replaces the keys of a ticket, and takes ownership of keys.
func (t *queueTable) claim(claimant *ticket, keys []key, delaysOnlyPrepares bool) {
	for index := range keys {
		keys[index].delaysOnlyPrepares = delaysOnlyPrepares
	}
	slices.SortFunc(keys, func(a, b key) int { return cmp.Or(cmp.Compare(a.inode, b.inode), cmp.Compare(a.nameHash, b.nameHash)) })
	keys = slices.Compact(keys)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !slices.Equal(keys, claimant.keys) {
		t.dequeue(claimant)
		t.enqueue(claimant, keys)
	}
}

func (t *queueTable) enqueue(claimant *ticket, keys []key) {
	if claimant.keys = keys; len(keys) > 0 {
		claimant.dequeued = make(chan struct{})
	}
	for _, claimed := range keys {
		q := t.queues[claimed]
		if q == nil {
			if q = new(queue); t.queues == nil {
				t.queues = map[key]*queue{}
			}
			t.queues[claimed] = q
			t.countQueue(claimed, 1)
		}
		q.tickets = slices.Insert(q.tickets, q.search(claimant.priority), claimant)
	}
}

func (t *queueTable) dequeue(claimant *ticket) {
	if claimant.dequeued == nil {
		return
	}
	close(claimant.dequeued)
	claimant.dequeued = nil
	for _, claimed := range claimant.keys {
		q := t.queues[claimed]
		q.endAttempt(claimant)
		index := q.search(claimant.priority)
		if q.tickets = slices.Delete(q.tickets, index, index+1); len(q.tickets) == 0 {
			delete(t.queues, claimed)
			t.countQueue(claimed, -1)
		}
	}
	if len(t.queues) == 0 {
		t.queues = nil
	}
}

func (t *queueTable) countQueue(counted key, delta int32) {
	if t.queueCount.Add(delta); !counted.delaysOnlyPrepares {
		t.exclusiveQueueCount.Add(delta)
	}
}

func (t *queueTable) hasQueue(keys []key) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(keys, func(candidate key) bool { return t.queues[candidate] != nil })
}

// stallPolicy says when an operation leaves a queue without progress.
type stallPolicy struct {
	timeout time.Duration
	// releasesAll lets every waiter leave, since the older ones may need a lost partition. Otherwise one leaves per timeout: on
	// a busy machine, the attempts of all would keep each other from finishing.
	releasesAll bool
}

// waitForTurn waits until no older ticket claims one of keys, or their queue has stalled. It reports false if the deadline of
// the ticket or ctx ends the wait first.
func (t *queueTable) waitForTurn(ctx context.Context, waiter *ticket, keys []key, stall stallPolicy) bool {
	if len(waiter.keys) > 0 && waiter.keys[0].delaysOnlyPrepares {
		return true // The prepares of the older tickets wait for this one.
	}
	t.mutex.Lock()
	lastSerial := t.lastSerial
	t.mutex.Unlock()
	if waiter.awaitsRunner { // Each of its requests would otherwise yield to further reads.
		lastSerial = waiter.priority.serial
	}
	for {
		if waiter.waitStart.IsZero() {
			waiter.waitStart = time.Now()
		}
		dequeued, remaining := t.findPredecessor(waiter, keys, lastSerial, stall)
		if dequeued == nil {
			waiter.waitStart = time.Time{}
			return true
		}
		if ctx.Err() != nil || time.Until(waiter.deadline) <= 0 {
			return false
		}
		waitForSignal(ctx, dequeued, min(remaining, time.Until(waiter.deadline)))
	}
}

// findPredecessor returns the signal of a ticket that directly precedes waiter in the queue of one of keys, and the time until
// that queue stalls. The signal is nil if waiter may proceed. A prepare
// yields to the reads and local mutations up to lastSerial, whatever the clock of its coordinator shows.
func (t *queueTable) findPredecessor(waiter *ticket, keys []key, lastSerial uint64, stall stallPolicy) (dequeued <-chan struct{}, remaining time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, candidate := range keys {
		q, count := t.queues[candidate], 0
		switch {
		case q == nil:
		case candidate.delaysOnlyPrepares:
			count = 1 + slices.IndexFunc(q.tickets, func(queued *ticket) bool { return queued.priority.serial <= lastSerial })
		default:
			count = q.search(waiter.priority)
		}
		if count > 0 {
			dequeued = q.tickets[count-1].dequeued
		} else if q != nil && q.runner != nil && q.runner != waiter && (waiter.isSerial || waiter.awaitsRunner) {
			dequeued = q.attemptEnded
		} else {
			continue
		}
		stalled := min(time.Since(waiter.waitStart), time.Since(q.progressTime))
		timeout := stall.timeout
		if !stall.releasesAll {
			stalled, timeout = min(stalled, time.Since(q.overtakeTime)), max(timeout, q.tickets[0].stallTimeout)
		}
		if stalled < timeout {
			return dequeued, timeout - stalled
		}
		q.overtakeTime, waiter.hasOvertaken = time.Now(), true
		break
	}
	for _, claimed := range waiter.keys {
		if q := t.queues[claimed]; q != nil && q.runner == nil && waiter.isSerial && waiter.dequeued != nil {
			q.runner, q.attemptEnded = waiter, make(chan struct{})
		}
	}
	return nil, 0
}

func (x *Executor) getStallPolicy() (stall stallPolicy) {
	stall.timeout = max(2*x.estimateDuration(), 2*x.turns.getDuration(), minStallTimeout)
	if stall.releasesAll = x.hasSilentParticipant(func(uint64) bool { return true }); stall.releasesAll {
		stall.timeout = min(stall.timeout, maxStallTimeout)
	}
	return stall
}

// RepeatWhileLocked executes a read after each applied entry, until it meets no intent or ctx ends. New intents on the inode
// number wait for it.
func (x *Executor) RepeatWhileLocked(ctx context.Context, number uint64, execute func() partition.Disposition) partition.Disposition {
	var reader *ticket
	for {
		applied := x.replica.GetApplySignal()
		if disposition := execute(); disposition != partition.Locked || ctx.Err() != nil {
			return disposition
		}
		if reader == nil {
			reader = x.queues.takeTicket(operationID{}, priority{})
			x.queues.claim(reader, []key{{inode: number}}, true)
			defer x.queues.returnTicket(reader, false)
			defer x.queues.expireClaim(reader, max(claimDuration, x.estimateDuration())).Stop()
		}
		waitForSignal(ctx, applied, math.MaxInt64)
	}
}
