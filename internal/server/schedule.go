package server

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/server/scheduling"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// The costs of requests, in the units of package scheduling.
const (
	// A transaction has about three commits.
	transactionCost = 3
	// A mutation in a batch takes about batchBytesPerCost bytes, and a listed entry with attributes a twelfth of replyBytesPerCost.
	batchBytesPerCost = 48
	replyBytesPerCost = 1024
	inodesPerCost     = 8
	// firstListingCost is assumed until a client has had a listing. It is within scheduling.ClientShare.
	firstListingCost = 8
	// maxInlineReadCost bounds a read on the event loop, where it would delay every other request.
	maxInlineReadCost = 32
)

// scheduler runs a scheduling.Scheduler on the event loop, or without one on goroutines.
type scheduler struct {
	*scheduling.Scheduler
	transport              *rpc.Transport
	origin                 time.Time
	dispatchTask, tickTask rpc.Task
	isDispatchRequested    atomic.Bool
}

func newScheduler(transport *rpc.Transport, maxQueuedCount int) *scheduler {
	s := &scheduler{transport: transport, origin: time.Now().Add(-1)}
	s.dispatchTask = rpc.Task{Phase: rpc.PhaseProcess, Run: func() { s.Dispatch(s.getTime()) }}
	s.tickTask = rpc.Task{Run: func() { s.Tick(s.getTime(), s.tickTask.GetLag()) }}
	s.Scheduler = scheduling.New(scheduling.Config{
		MaxQueuedCount: maxQueuedCount, IsBusy: transport.IsBusy, RequestDispatch: s.requestDispatch, RequestTick: s.requestTick,
	})
	return s
}

func (s *scheduler) getTime() time.Duration { return time.Since(s.origin) }

func (s *scheduler) requestDispatch() {
	if !s.transport.Post(&s.dispatchTask) && !s.isDispatchRequested.Swap(true) {
		go func() {
			s.isDispatchRequested.Store(false)
			s.dispatchTask.Run()
		}()
	}
}

func (s *scheduler) requestTick() {
	if !s.transport.PostAfter(&s.tickTask, scheduling.TickInterval) {
		time.AfterFunc(scheduling.TickInterval, s.tickTask.Run)
	}
}

// schedule starts a read or a mutation of a client, now or in its turn.
func (e *exchange) schedule(isRead bool, size int) {
	e.flow, e.isRead, e.size, e.readDelay = e.getFlow(), isRead, size, e.conn.GetReadDelay()
	if rules := e.replica.getStatus().clientRules; len(rules.GetRules()) > 0 {
		e.applyRules(rules)
	} else {
		e.submit()
	}
}

func (e *exchange) submit() {
	s := e.server.scheduler
	e.cost = e.estimateCost()
	timing := rpc.GetTiming(e.requestID)
	arrival := scheduling.Arrival{Age: timing.Age, Timeout: timing.Timeout, ReadDelay: e.readDelay}
	if timing.Timeout == 0 && !s.IsThrottled() {
		arrival.ReadDelay = 0 // Its client ignores notices, so it is shed in the socket instead of starting the throttle.
	}
	switch s.Submit(&e.ticket, e, e.flow.client, e.cost, arrival, s.getTime()) {
	case scheduling.Started:
		e.Start()
	case scheduling.Refused:
		e.Refuse()
	case scheduling.Queued:
	}
}

// Expire implements scheduling.Job. A client that states no timeout states no age either, so it must send less for the queue to shorten.
func (e *exchange) Expire() {
	if rpc.GetTiming(e.requestID).Timeout == 0 {
		e.Refuse()
		return
	}
	e.refuse(pb.Status_STATUS_OVERLOADED, fmt.Sprintf("the server is overloaded: the request waited %s in its queue, which has %d others",
		(e.server.scheduler.getTime()-e.ticket.GetSentAt()).Round(time.Millisecond), e.server.scheduler.GetQueuedCount()))
}

// Refuse ends a request for which a queue has no room. Unlike refuseOverloaded, it makes the client limit its requests on this connection.
func (e *exchange) Refuse() {
	e.response.Status = pb.Status_STATUS_OVERLOADED
	e.server.recorder.End(&e.trace, &e.request, &e.response, e.getHost())
	e.conn.ReplyOverloaded(e.requestID)
	e.release()
}

// Start implements scheduling.Job.
func (e *exchange) Start() {
	e.resetLostIndexes()
	if e.isRead {
		e.startRead()
	} else {
		e.startMutation()
	}
}

func (e *exchange) isListing() bool {
	return e.read.Kind == pb.ReadKind_READ_KIND_LIST || e.read.Kind == pb.ReadKind_READ_KIND_LIST_NAMES
}

func (e *exchange) estimateCost() int {
	switch mutation := &e.mutation; {
	case e.isRead && e.isListing():
		return int(e.flow.listingCost.Load())
	case e.isRead:
		return 1 + (len(e.read.Inodes)+len(e.read.Objects))/inodesPerCost
	case len(e.request.Mutations) > 0:
		return 1 + e.size/batchBytesPerCost
	case mutation.Kind == pb.MutationKind_MUTATION_KIND_RMDIR, mutation.Kind == pb.MutationKind_MUTATION_KIND_LINK,
		mutation.Kind == pb.MutationKind_MUTATION_KIND_RENAME && mutation.NewParent != mutation.Inode, mutation.Mode&syscall.S_IFMT == syscall.S_IFDIR:
		return transactionCost
	}
	return 1 + e.size/replyBytesPerCost
}

// recordListingCost is called with the response to a scheduled request.
func (e *exchange) recordListingCost() {
	if e.isRead && e.isListing() && len(e.response.Value) > 0 {
		e.flow.listingCost.Store(max(1+int64(len(e.response.Value))/replyBytesPerCost, e.flow.listingCost.Load()*3/4))
	}
}
