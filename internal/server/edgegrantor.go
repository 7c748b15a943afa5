package server

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/edge"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/server/transaction"
)

// maxPauseDuration bounds how long one change keeps registrations of its edges waiting.
const maxPauseDuration = time.Second

var errEdgesNeedVersion3 = fmt.Errorf("%w: this server has not learned of cluster version 3 yet", transaction.ErrRetry)

// edgeGrantor orders the registrations of a partition's edges and their changes. It affects only liveness: the records
// are replicated, and apply checks them.
type edgeGrantor struct {
	mutex  sync.Mutex
	pauses map[edge.Key]*registrationPause
	// proposed has a channel for each registration that has passed the pauses. It is closed after the apply.
	proposed map[chan struct{}]struct{}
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
		if err := waitForSignal(ctx, pause.done); err != nil {
			return nil, fmt.Errorf("%w: an edge is being changed", transaction.ErrRetry)
		}
		g.mutex.Lock()
	}
	defer g.mutex.Unlock()
	applied := make(chan struct{})
	putInMap(&g.proposed, applied, struct{}{})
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

// pauseRegistrations returns once no registration of keys can apply before resume, or when ctx ends.
func (g *edgeGrantor) pauseRegistrations(ctx context.Context, keys []*pb.LeaseKey) (resume func()) {
	paused := make([]edge.Key, len(keys))
	g.mutex.Lock()
	for index, key := range keys {
		paused[index] = edge.Key{Parent: key.Parent, Name: string(key.Name)}
		if g.pauses[paused[index]] == nil {
			putInMap(&g.pauses, paused[index], &registrationPause{done: make(chan struct{})})
		}
		g.pauses[paused[index]].changeCount++
	}
	proposed := slices.Collect(maps.Keys(g.proposed))
	g.mutex.Unlock()
	timer := time.AfterFunc(maxPauseDuration, func() { g.endPauses(paused) })
	for _, applied := range proposed {
		_ = waitForSignal(ctx, applied) // The end of ctx fails the revocation too.
	}
	return func() {
		if timer.Stop() {
			g.endPauses(paused)
		}
	}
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
