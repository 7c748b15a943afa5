// Package router delivers a request to the leader of a partition.
//
// A search starts at the last known leader. A refusal or a lost connection moves it to the hinted
// leader or to the next replica. A silent server keeps its attempt while the same request probes the
// other replicas: a follower answers it with a hint, and a new leader executes it. So a paused leader
// is replaced as soon as it has a successor, and a slow one receives no duplicate. A server that
// has recently been slow gets more time before the first probe.
//
// A read may first go to a follower, if the last response has asked for that (follower.go).
//
// Every request must be safe to execute twice.
package router

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	// SilenceTimeout is how long a server may take to respond before it is suspected.
	SilenceTimeout = 250 * time.Millisecond
	// RepeatedSilenceTimeout replaces SilenceTimeout in a call that has already met a silent server. When a zone is
	// cut off, each component of a path may be led by another of its servers.
	RepeatedSilenceTimeout = 50 * time.Millisecond
	// searchTimeout bounds a search in which no replica names the silent server as the leader.
	searchTimeout = time.Second
	// deadlineMargin is the time before the deadline of a context in which no retry starts. An attempt
	// that the deadline cuts off would turn a certain failure into an unknown outcome.
	deadlineMargin = 50 * time.Millisecond
	// minBackoff and maxBackoff bound the interval of GetBackoff before jitter.
	minBackoff = 25 * time.Millisecond
	maxBackoff = 500 * time.Millisecond
)

// ErrNoLeader means that a search ended without a response from a leader.
var ErrNoLeader = errors.New("no leader responded")

// Outcome describes the attempts of one search. It is valid with an error too.
type Outcome struct {
	// Address is the server that sent the response. With an error, it is the last server that
	// responded at all, or empty.
	Address string
	// SentAt is the clock's time before the answered attempt was sent.
	SentAt time.Duration
	// MayHaveExecuted is set if an attempt without a response may have executed, or may still.
	MayHaveExecuted bool
	// ExtraAttemptCount counts the attempts after the first, probes included.
	ExtraAttemptCount int
	// HasReplacedSilentLeader is set if the response came from the successor of a server that stayed silent.
	HasReplacedSilentLeader bool
}

// Caller remembers the leaders of partitions. It is safe for concurrent use and has no goroutine.
type Caller struct {
	pool  *rpc.Pool
	clock clock.Clock

	latencies latencyTable
	followers followerTable
	silences  silenceTable
	// probeOffset selects the follower of term probes. It is zero without them.
	probeOffset atomic.Uint32
	// hasForwarders lets a request skip the mutex until some partition has had a forwarder.
	hasForwarders atomic.Bool

	mutex sync.RWMutex
	// leaders holds only the partitions for which a route entry's hint has failed.
	leaders map[uint64]leaderState
}

// NewCaller returns a Caller that sends through pool.
func NewCaller(pool *rpc.Pool, source clock.Clock) *Caller {
	return &Caller{pool: pool, clock: source, leaders: map[uint64]leaderState{}}
}

// Call makes one search of about a second at most over the replicas of entry, and returns the first
// response whose status is not STATUS_NOT_LEADER or STATUS_NO_REPLICA. It sets request.PartitionId
// and resets response. The error is that of ctx, or it matches ErrNoLeader and the last cause.
func (c *Caller) Call(ctx context.Context, entry *pb.RouteEntry, method pb.Method, request *pb.Request, response *pb.Response) (Outcome, error) {
	var search LeaderSearch
	c.Start(&search, c.clock.Now(), rpc.Timing{}, c.GetLeader(entry), entry, method, request, response)
	return search.Wait(ctx, searchTimeout)
}

// CallUntilDeadline is Call, but waits for a slow leader until the deadline of ctx, if there is one.
func (c *Caller) CallUntilDeadline(ctx context.Context, entry *pb.RouteEntry, method pb.Method, request *pb.Request, response *pb.Response) (Outcome, error) {
	return c.CallWithSilenceTimeout(ctx, SilenceTimeout, entry, method, request, response)
}

// CallWithSilenceTimeout is CallUntilDeadline with another delay of the first probe.
func (c *Caller) CallWithSilenceTimeout(ctx context.Context, silenceTimeout time.Duration, entry *pb.RouteEntry, method pb.Method, request *pb.Request, response *pb.Response) (Outcome, error) {
	var search LeaderSearch
	c.Start(&search, c.clock.Now(), rpc.Timing{}, c.GetLeader(entry), entry, method, request, response)
	search.SetSilenceTimeout(silenceTimeout)
	deadline, _ := ctx.Deadline()
	return search.Wait(ctx, max(searchTimeout, time.Until(deadline)))
}

// Start begins a search by sending the request to leader, a result of GetLeader. now is a recent reading
// of the clock, and timing that of the request at now. LeaderSearch.Wait must follow.
func (c *Caller) Start(search *LeaderSearch, now time.Duration, timing rpc.Timing, leader string, entry *pb.RouteEntry, method pb.Method, request *pb.Request, response *pb.Response) {
	c.initializeSearch(search, now, timing, leader, entry, method, request, response)
	search.startFirstAttempt(leader, now)
}

// Queue is Start without the write, which happens when the pool is flushed for leader or at LeaderSearch.Wait.
func (c *Caller) Queue(search *LeaderSearch, now time.Duration, timing rpc.Timing, leader string, entry *pb.RouteEntry, method pb.Method, request *pb.Request, response *pb.Response) {
	c.initializeSearch(search, now, timing, leader, entry, method, request, response)
	search.isQueued = true
	search.startFirstAttempt(leader, now)
}

func (c *Caller) initializeSearch(search *LeaderSearch, now time.Duration, timing rpc.Timing, leader string, entry *pb.RouteEntry, method pb.Method, request *pb.Request, response *pb.Response) {
	request.PartitionId = entry.PartitionId
	*search = LeaderSearch{
		caller: c, entry: entry, method: method, request: request, response: response,
		startedAt: now, timing: timing, timedAt: now, knownLeader: leader,
	}
}

// GetBackoff returns a random delay before the next retry of something that has been failing for
// failureDuration: 10 to 25 ms while an election may be in progress, and then longer.
func GetBackoff(failureDuration time.Duration) time.Duration {
	limit := min(max((failureDuration-searchTimeout)/8, minBackoff), maxBackoff)
	return limit - rand.N(limit*3/5)
}

func isNearDeadline(ctx context.Context, delay time.Duration) bool {
	deadline, hasDeadline := ctx.Deadline()
	return hasDeadline && time.Until(deadline) < delay+deadlineMargin
}

// WaitToRetry is Sleep before a retry. If the retry would be too close to the deadline of ctx to get its
// response, it waits for that deadline instead.
func WaitToRetry(ctx context.Context, delay time.Duration) error {
	if delay <= 0 {
		return ctx.Err()
	}
	if isNearDeadline(ctx, delay) {
		<-ctx.Done()
		return ctx.Err()
	}
	return clock.Sleep(ctx, delay)
}
