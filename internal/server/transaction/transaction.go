// Package transaction executes the mutations that one log entry cannot: those that span partitions, meet
// an intent or change leased data. It holds the two-phase commit and the recovery of intents.
//
// A transaction is optimistic. Its coordinator, the leader of the partition of the (source) parent directory,
// runs the planner of package namespace on a view that spans partitions and records what was read. Then:
//
//  1. Each other participant commits an intent, which checks its reads and locks its reads and writes.
//  2. The coordinator commits the decision, which checks its own reads, applies its writes and stores the
//     client's result. This is the commit point. An errno is committed in the same way.
//  3. The participants resolve their intents, and the coordinator forgets the decision.
//
// Mutations that wait for the same participant share one transaction; see Driver.Submit.
package transaction

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

// ErrRetry matches the errors after which nothing was applied and the caller may try again.
var ErrRetry = errors.New("retry")

// Replica is the local replica of a partition.
type Replica interface {
	// GetServingTerm returns the term in which the replica leads, or zero.
	GetServingTerm() uint64
	// LockState returns the applied state, which the caller may read until UnlockState.
	LockState() *partition.Partition
	UnlockState()
	// Commit proposes a command and waits until it has applied or failed.
	Commit(command *pb.PartitionCommand) (partition.Outcome, error)
	// CompleteProposals answers the proposals that Submit has queued. Unless the disposition is Done, a mutation
	// was not applied: NeedsTransaction asks for Submit again, and Locked for Execute.
	CompleteProposals(proposals []multiraft.Proposal, outcomes []partition.Outcome)
	WaitReadBarrier(ctx context.Context) error
	// RevokeLeases returns once no client can use keys. Grants stay blocked until release is called.
	RevokeLeases(ctx context.Context, keys []*pb.LeaseKey) (term uint64, release func(), err error)
	GetAppliedIndex() uint64
	// WaitForUnlock waits briefly for an entry after appliedIndex, which may resolve an intent. Meanwhile, new
	// intents on the inode are delayed.
	WaitForUnlock(ctx context.Context, number, appliedIndex uint64) error
	// ReportConflict records a failed attempt of mutation. After several, the requests that conflict with it are delayed.
	ReportConflict(mutation *pb.Mutation)
}

// Peers are the other partitions of a file system.
type Peers interface {
	// FindOwner returns the partition that the route names for an inode, or zero.
	FindOwner(number uint64) uint64
	RefreshRoute(ctx context.Context)
	// Call sends a request to the leader of a partition.
	Call(ctx context.Context, partitionID uint64, request *pb.TransactionRequest) (*pb.Response, error)
	// ChoosePartition returns the partition for a new inode.
	ChoosePartition(ctx context.Context, request PlacementRequest) (Placement, error)
	// ReportRefusal records that a placement did not take its inode.
	ReportRefusal(placement Placement, isUnreachable bool)
}

// PlacementRequest describes a new inode and the partition of its parent.
type PlacementRequest struct {
	PartitionID uint64
	State       pb.PartitionState
	HasNumbers  bool
	Parent      uint64
	IsDirectory bool
	// SiblingCount is the number of subdirectories of Parent.
	SiblingCount int
}

// Placement is where a new inode is allocated.
type Placement struct {
	PartitionID     uint64
	ExceedSizeLimit bool
}

// Driver runs the transactions of one replica, as coordinator and as participant.
type Driver struct {
	partitionID uint64
	replica     Replica
	peers       Peers
	// spawn runs a task in the background, with a context that ends when the server stops.
	spawn     func(task func(context.Context))
	now       func() time.Time
	batches   batchTable
	keyQueues keyQueueTable
	retries   retryTable
	// lastDuration is the time.Duration of both phases of the last transaction that reached its decision.
	lastDuration atomic.Int64
	// slowParticipants maps the partition ids for which callPrepare extends the timeout to the time.Time of the last timeout of
	// a prepare, which is zero if only a fetch has timed out.
	slowParticipants sync.Map
	// unreachablePartitions has the ids of the partitions whose last call got no response.
	unreachablePartitions sync.Map

	mutex       sync.Mutex
	lastCounter uint64
	// active holds the transactions that this process drives, from before the first prepare until the abort
	// or until the decision is forgotten.
	active   map[partition.TransactionKey]struct{}
	resolved []*pb.TransactionID
	recovery recoveryState
}

// NewDriver returns the driver of a replica.
func NewDriver(partitionID uint64, replica Replica, peers Peers, spawn func(func(context.Context)), now func() time.Time) *Driver {
	return &Driver{partitionID: partitionID, replica: replica, peers: peers, spawn: spawn, now: now}
}

// inspect calls read with the applied state, which read must not retain.
func (d *Driver) inspect(read func(*partition.Partition)) {
	state := d.replica.LockState()
	defer d.replica.UnlockState()
	read(state)
}

// beginTransaction allocates an id. A term has one leader, which runs once, so the id is unique.
func (d *Driver) beginTransaction(term uint64) partition.TransactionKey {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lastCounter++
	key := partition.TransactionKey{Coordinator: d.partitionID, Term: term, Counter: d.lastCounter}
	addKey(&d.active, key)
	return key
}

func (d *Driver) endTransaction(key partition.TransactionKey) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.active, key)
}

// addKey inserts key into a set that may be nil, and reports whether it was absent.
func addKey(set *map[partition.TransactionKey]struct{}, key partition.TransactionKey) bool {
	if *set == nil {
		*set = map[partition.TransactionKey]struct{}{}
	}
	_, wasPresent := (*set)[key]
	(*set)[key] = struct{}{}
	return !wasPresent
}

// leaseGuard keeps grants blocked from the revocation until the command has applied.
type leaseGuard struct {
	replica Replica
	revoked *pb.Revoked
	release func()
}

// revoke replaces the blocked keys.
func (g *leaseGuard) revoke(ctx context.Context, keys []*pb.LeaseKey) error {
	if len(keys) == 0 {
		return nil
	}
	term, release, err := g.replica.RevokeLeases(ctx, keys)
	if err == nil {
		g.close()
		g.revoked, g.release = &pb.Revoked{Term: term, Keys: keys}, release
	}
	return err
}

// tryRevoke is revoke without a wait, and reports whether no client can use keys.
func (g *leaseGuard) tryRevoke(ctx context.Context, keys []*pb.LeaseKey) bool {
	if len(keys) == 0 {
		return true
	}
	ctx, cancel := context.WithCancel(ctx)
	cancel()
	return g.revoke(ctx, keys) == nil
}

func (g *leaseGuard) close() {
	if g.release != nil {
		g.release()
	}
}

// runInParallel calls task for each index below count, and waits for all.
func runInParallel(count int, task func(index int)) {
	if count == 1 {
		task(0)
		return
	}
	var group sync.WaitGroup
	for index := 1; index < count; index++ {
		group.Go(func() { task(index) })
	}
	if count > 0 {
		task(0)
	}
	group.Wait()
}
