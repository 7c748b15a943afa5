package server

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/access/router"
	"github.com/mulberry-render-works/rangefs/internal/metadata/edge"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

const (
	// A registration is stalled once its age exceeds both minStalledAge and stalledAgeRatio times the latency of a read at its grantor.
	// Requests are then refused at once, and their clients walk, which needs no sync. A grantor whose reads are slow too must not get
	// those walks. See journal/root-hot-spot.md.
	minStalledAge   = router.SilenceTimeout + 100*time.Millisecond
	stalledAgeRatio = 8
	// For failoverDuration after its election, a holder expects silent grantors: the fault may have hit a whole zone, and its
	// clients have already waited for that election.
	failoverDuration = time.Second
	// registrationTimeout covers several syncs of a slow disk.
	registrationTimeout = 8 * time.Second
)

// edgeHolder is a leader's copies of the edges of other partitions. Its mutex is taken after that of the replica.
type edgeHolder struct {
	mutex  sync.RWMutex
	copies edge.Table
	// epoch is edge.PathVersion.CopyEpoch. It changes under mutex.
	epoch atomic.Uint64
	// termStart is when copies.Term was set.
	termStart time.Time
}

// lastCopyEpoch makes the epochs of all holders distinct.
var lastCopyEpoch atomic.Uint64

// setTerm drops every copy, since a leader in between may have acknowledged its revocation.
func (h *edgeHolder) setTerm(term uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.copies, h.termStart = edge.Table{Term: term}, time.Now()
	h.epoch.Store(lastCopyEpoch.Add(1))
}

func (h *edgeHolder) getSilenceTimeout() time.Duration {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if time.Since(h.termStart) < failoverDuration {
		return router.RepeatedSilenceTimeout
	}
	return router.SilenceTimeout
}

// edgeRegistration is the pending copies that one request asks of one grantor.
type edgeRegistration struct {
	edge.Registration
	copies []*edge.Copy
}

// waitForCopies registers the missing edges of the last check, or joins their registrations. It reports whether the
// check is worth repeating, and otherwise sets the failed edge.
func (e *exchange) waitForCopies(ctx context.Context) bool {
	r, path := e.replica, &e.path
	if r.server.node.GetClusterVersion() < schema.Version3 {
		return false
	}
	if e.request.RouteVersion > r.fileSystem.routes.GetRoute().Version() {
		r.fileSystem.RefreshRoute(ctx) // A parent may be in a new partition.
	}
	for index, awaited := range r.startRegistrations(path.edges, path.missingEdges) {
		if awaited == nil {
			continue
		}
		if !waitForRegistration(ctx, awaited.Registration) || awaited.Grant == nil {
			// No edge has failed. Without the hint, the client's calls to other holders would also go to the grantor.
			path.failedEdge = len(path.edges) + 1
			return false
		}
		// The registration of another child for that name says nothing about this edge.
		if !awaited.IsGranted() && awaited.Child == path.edges[index].Child {
			path.failedEdge = index + 1
			return false
		}
	}
	return true
}

// waitForRegistration reports whether registration has ended.
func waitForRegistration(ctx context.Context, registration *edge.Registration) bool {
	select {
	case <-registration.Done:
	case <-registration.Stalled:
	case <-ctx.Done():
	}
	select { // If several are ready, the first select takes any.
	case <-registration.Done:
		return true
	default:
		return false
	}
}

// startRegistrations returns a copy for each edge whose bit is set in missingEdges, and nil for the others.
func (r *replica) startRegistrations(edges []edge.Edge, missingEdges uint64) []*edge.Copy {
	copies, registrations := make([]*edge.Copy, len(edges)), map[uint64]*edgeRegistration{}
	r.holder.mutex.Lock()
	for index, assumed := range edges {
		if missingEdges&(1<<index) == 0 {
			continue
		}
		if copies[index] = r.holder.copies.Find(assumed.Parent, assumed.Name); copies[index] != nil {
			continue
		}
		grantor := r.fileSystem.FindOwner(assumed.Parent)
		if registrations[grantor] == nil {
			registrations[grantor] = &edgeRegistration{Registration: edge.Registration{Done: make(chan struct{}), Stalled: make(chan struct{})}}
		}
		registration := registrations[grantor]
		copies[index] = r.holder.copies.AddPending(assumed, grantor, &registration.Registration)
		registration.copies = append(registration.copies, copies[index])
	}
	r.holder.mutex.Unlock()
	for grantor, registration := range registrations {
		// It outlasts the request, since others share it.
		if !r.server.tasks.spawnWaiter(&r.server.clientWaiters, func(context.Context) {
			ctx, cancel := context.WithTimeout(r.server.tasks.ctx, registrationTimeout)
			defer cancel()
			probeTimer := time.AfterFunc(minStalledAge, func() {
				r.server.tasks.spawn(func(context.Context) { r.detectStall(ctx, grantor, registration) })
			})
			defer probeTimer.Stop()
			r.completeRegistration(registration, r.requestGrants(ctx, grantor, registration.copies))
		}) {
			r.completeRegistration(registration, nil)
		}
	}
	return copies
}

// detectStall times a read at grantor, and closes registration.Stalled when that is due. It starts at minStalledAge.
func (r *replica) detectStall(ctx context.Context, grantor uint64, registration *edgeRegistration) {
	startTime := time.Now()
	read := &pb.TransactionRequest{Fetches: []*pb.LeaseKey{{Parent: registration.copies[0].Parent}}}
	if _, err := r.fileSystem.Call(ctx, grantor, read); err == nil {
		_ = clock.Sleep(ctx, (stalledAgeRatio-1)*time.Since(startTime)-minStalledAge) // ctx ends with the registration.
	}
	close(registration.Stalled)
}

// requestGrants returns the answers of grantor, which are parallel to copies, or nil.
func (r *replica) requestGrants(ctx context.Context, grantor uint64, copies []*edge.Copy) []*pb.EdgeGrant {
	registration := &pb.EdgeRegistration{Holder: r.group.ID()}
	for _, pending := range copies {
		registration.Edges = append(registration.Edges, &pb.Edge{Parent: pending.Parent, Name: []byte(pending.Name), Child: pending.Child})
	}
	reply, err := r.callForEdges(ctx, grantor, &pb.EdgeRequest{Registration: registration})
	// Without the barrier, a deposed leader could combine a new edge with its outdated tables.
	if err != nil || len(reply.GetGrants()) != len(copies) || r.group.WaitReadBarrier(ctx) != nil {
		return nil
	}
	return reply.Grants
}

func (r *replica) completeRegistration(registration *edgeRegistration, grants []*pb.EdgeGrant) {
	r.holder.mutex.Lock()
	defer r.holder.mutex.Unlock()
	for index, pending := range registration.copies {
		var grant *pb.EdgeGrant
		if grants != nil {
			grant = grants[index]
		}
		r.holder.copies.Complete(pending, grant)
	}
	close(registration.Done)
}

func (r *replica) callForEdges(ctx context.Context, partitionID uint64, request *pb.EdgeRequest) (*pb.EdgeReply, error) {
	response, err := r.fileSystem.callPartition(ctx, partitionID, &pb.TransactionRequest{Edges: request}, r.holder.getSilenceTimeout())
	if err != nil {
		return nil, err
	}
	if response.Status != pb.Status_STATUS_OK {
		return nil, fmt.Errorf("refused with %s: %s", response.Status, response.Message)
	}
	if response.EdgeReply == nil {
		return nil, errors.New("the response lacks edge_reply")
	}
	return response.EdgeReply, nil
}

// serveEdges answers a registration or a revocation.
func (e *exchange) serveEdges(ctx context.Context) (err error) {
	reply, request := new(pb.EdgeReply), e.request.Transaction.Edges
	if request.Registration != nil {
		reply.Grants, err = e.replica.grantEdges(ctx, request.Registration)
	} else {
		reply.IsKept = e.replica.holder.dropCopies(request.Revocation, e.server.clock.Now())
		// Without the barrier, a deposed leader could acknowledge for a successor that has copies.
		err = e.replica.group.WaitReadBarrier(ctx)
	}
	e.response.EdgeReply = reply
	return err
}

func (h *edgeHolder) dropCopies(revocation *pb.EdgeRevocation, now time.Duration) (isKept []bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.epoch.Store(lastCopyEpoch.Add(1)) // The next check of each path also marks its copies as used again.
	if grantor := revocation.GetFlushedGrantor(); grantor != 0 {
		h.copies.DropGrantor(grantor)
	}
	for _, record := range revocation.GetRecords() {
		if key := (edge.Key{Parent: record.Parent, Name: string(record.Name)}); revocation.KeepsUsed {
			isKept = append(isKept, h.copies.DropUnused(key, now))
		} else {
			h.copies.Drop(key)
		}
	}
	return isKept
}
