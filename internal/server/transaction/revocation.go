package transaction

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

var errNeedsRevocation = fmt.Errorf("%w: others have copies of what the mutation changes", ErrRetry)

// getCanceledContext returns the context for a call that must not wait.
var getCanceledContext = sync.OnceValue(func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
})

// changedKeys is what a command changes of the data that clients have leased, and of the edges that other partitions hold.
type changedKeys struct{ leases, edges []*pb.LeaseKey }

func (x *Executor) findChangedKeys(state *partition.Partition, steps []*pb.Step) changedKeys {
	return changedKeys{leases: state.GetLeaseKeys(steps), edges: state.FindHeldEdges(steps, x.replica.GetRecoveryCount())}
}

// addOutcome takes the keys of a refused command, for a mutation that the leader does not plan.
func (k *changedKeys) addOutcome(outcome *partition.Outcome) {
	switch outcome.Disposition {
	case partition.NeedsRevocation:
		k.leases = outcome.LeaseKeys
	case partition.NeedsRelease:
		k.edges = outcome.LeaseKeys
	}
}

// revocation is the evidence that nobody can use a copy of what a command changes.
type revocation struct {
	revoked *pb.Revoked
	release *pb.EdgeRelease
	// resume, if set, ends the pause of registrations.
	resume func()
}

// revoke returns once nobody can use a copy of keys. The caller holds no intent, so that the wait blocks no reads. A call that
// must not wait may be repeated, and adds its keys.
func (r *revocation) revoke(ctx context.Context, replica Replica, keys changedKeys) (err error) {
	if len(keys.leases) > 0 {
		leaseContext, cancel := context.WithTimeout(ctx, minWaitTimeout)
		defer cancel()
		term, err := replica.WaitForLeases(leaseContext)
		if err != nil {
			return err
		}
		if r.revoked == nil {
			r.revoked = &pb.Revoked{Term: term} // The keys of a later term do not make it valid again.
		}
		r.revoked.Keys = append(r.revoked.Keys, keys.leases...)
	}
	switch {
	case len(keys.edges) == 0:
	case ctx.Err() != nil:
		err = errNeedsRevocation
	default:
		r.release, r.resume, err = replica.RevokeEdges(ctx, keys.edges)
	}
	return err
}

// commit proposes the release of the revoked edges, and command in the same entry.
func (r *revocation) commit(x *Executor, command *pb.PartitionCommand) (partition.Outcome, error) {
	replica, startTime := x.replica, time.Now()
	defer func() { x.lastCommitDuration.Store(int64(time.Since(startTime))) }()
	if command.Revoked = r.revoked; r.release.SizeVT() == 0 {
		return replica.Commit(command)
	}
	return replica.Commit(&pb.PartitionCommand{Kind: pb.CommandKind_COMMAND_KIND_RELEASE_EDGES, Release: r.release}, command)
}

func (r *revocation) end() {
	if r.resume != nil {
		r.resume()
	}
}
