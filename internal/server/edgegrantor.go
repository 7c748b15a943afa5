package server

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/edge"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/server/transaction"
)

const (
	// maxPauseWait is the age from which a pause refuses registrations at once, so that clients walk without hints.
	maxPauseWait = time.Second
)

var (
	errEdgesNeedVersion3 = fmt.Errorf("%w: this server has not learned of cluster version 3 yet", transaction.ErrRetry)
	errSlowRegistration  = fmt.Errorf("%w: an earlier registration of a path through this directory or link has not committed yet", transaction.ErrRetry)
	errEdgePaused        = fmt.Errorf("%w: an edge is being changed", transaction.ErrRetry)
)

// edgeGrantor orders the registrations of a partition's edges and their changes. It affects only liveness: the records
// are replicated, and apply checks them.
type edgeGrantor struct {
	mutex  sync.Mutex
	pauses map[edge.Key]*registrationPause
	// proposed has the edges of each registration that has passed the pauses. Its channel is closed after the apply.
	proposed map[chan struct{}][]*pb.Edge
	// silentHolders are the partitions that did not answer their last revocation.
	silentHolders map[uint64]struct{}
	// flushedHolders are the partitions that have dropped all copies since the recovery with flushRecoveryCount.
	flushedHolders     map[uint64]struct{}
	flushRecoveryCount uint64
	// nextSweepTime is a time of the server's clock.
	nextSweepTime time.Duration
	isMaintaining bool
}

// registrationPause keeps the registrations of a key from starving changeCount changes of it.
type registrationPause struct {
	changeCount int
	startTime   time.Time
	done        chan struct{}
}

func putInMap[Key comparable, Value any](target *map[Key]Value, key Key, value Value) {
	if *target == nil {
		*target = map[Key]Value{}
	}
	(*target)[key] = value
}

// grantEdges records that a holder has copies of edges. The result is parallel to them.
func (r *replica) grantEdges(ctx context.Context, registration *pb.EdgeRegistration) (grants []*pb.EdgeGrant, err error) {
	if r.server.node.GetClusterVersion() < schema.Version3 {
		return nil, errEdgesNeedVersion3
	}
	finish, err := r.grantor.beginRegistration(ctx, registration.Edges)
	if err != nil {
		return nil, err
	}
	defer finish()
	r.Inspect(func(state *partition.Partition) {
		for _, assumed := range registration.Edges {
			grants = append(grants, state.PlanEdgeGrant(assumed))
		}
	})
	if !slices.ContainsFunc(grants, func(grant *pb.EdgeGrant) bool { return grant.Verdict == pb.EdgeVerdict_EDGE_VERDICT_GRANTED }) {
		return grants, nil // A refusal is always safe, so it needs no commit.
	}
	outcome, err := r.Commit(&pb.PartitionCommand{Kind: pb.CommandKind_COMMAND_KIND_REGISTER_EDGES, Registration: registration})
	return outcome.EdgeGrants, err
}

// beginRegistration waits until none of edges is paused. Unless it fails, finish must follow the apply.
func (g *edgeGrantor) beginRegistration(ctx context.Context, edges []*pb.Edge) (finish func(), err error) {
	g.mutex.Lock()
	for pause := g.findPause(edges); pause != nil; pause = g.findPause(edges) {
		g.mutex.Unlock()
		if time.Since(pause.startTime) >= maxPauseWait || waitForSignal(ctx, pause.done) != nil {
			return nil, errEdgePaused
		}
		g.mutex.Lock()
	}
	defer g.mutex.Unlock()
	applied := make(chan struct{})
	putInMap(&g.proposed, applied, edges)
	return func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		delete(g.proposed, applied)
		close(applied)
	}, nil
}

func (g *edgeGrantor) findPause(edges []*pb.Edge) *registrationPause {
	for _, assumed := range edges {
		for _, key := range [...]edge.Key{{Parent: assumed.Parent}, {Parent: assumed.Parent, Name: string(assumed.Name)}} {
			if pause := g.pauses[key]; pause != nil {
				return pause
			}
		}
	}
	return nil
}

// pauseRegistrations returns once no registration of keys can apply before resume.
func (g *edgeGrantor) pauseRegistrations(ctx context.Context, keys []*pb.LeaseKey) (resume func(), err error) {
	paused := make([]edge.Key, len(keys))
	g.mutex.Lock()
	for index, key := range keys {
		paused[index] = edge.Key{Parent: key.Parent, Name: string(key.Name)}
		if g.pauses[paused[index]] == nil {
			putInMap(&g.pauses, paused[index], &registrationPause{startTime: time.Now(), done: make(chan struct{})})
		}
		g.pauses[paused[index]].changeCount++
	}
	var awaited []chan struct{}
	for applied, edges := range g.proposed {
		if g.findPause(edges) != nil {
			awaited = append(awaited, applied)
		}
	}
	g.mutex.Unlock()
	resume = func() { g.endPauses(paused) }
	for _, applied := range awaited {
		if waitForSignal(ctx, applied) != nil {
			resume()
			return nil, errSlowRegistration
		}
	}
	return resume, nil
}

func (g *edgeGrantor) endPauses(keys []edge.Key) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, key := range keys {
		pause := g.pauses[key]
		if pause.changeCount--; pause.changeCount == 0 {
			close(pause.done)
			delete(g.pauses, key)
		}
	}
}
