// Package transaction is the executor of a partition's mutations. Each passes the same stages: it is classified
// (classify.go), waits for older mutations of the same keys (queue.go, claim.go), is planned (plan.go), has the copies of what it
// changes revoked (revocation.go), and commits. A local mutation that meets no obstacle skips to the commit, which is one
// proposal. Any other commits in a transaction (commit.go), alone or with those that need the same partition (batch.go).
// A request that repeats a running mutation joins it (job.go).
//
// A transaction is optimistic. Its coordinator, the leader of the partition of the (source) parent directory,
// runs the planner of package namespace on a view that spans partitions and records what was read. Then:
//
//  1. Each other participant commits an intent, which checks its reads and locks its reads and writes.
//  2. The coordinator commits the decision, which checks its own reads, applies its writes and stores the
//     client's result. This is the commit point. An errno is committed in the same way.
//  3. The participants resolve their intents, and the coordinator forgets the decision (recovery.go).
package transaction

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

// ErrRetry matches the errors after which nothing was applied and the caller may try again.
var ErrRetry = errors.New("retry")

var (
	errLocked   = fmt.Errorf("%w: another transaction holds a lock", ErrRetry)
	errConflict = fmt.Errorf("%w: a concurrent mutation changed what the transaction read", ErrRetry)
	// errNoDentrySpace matches errConflict, so that the members of a batch are repeated one by one.
	errNoDentrySpace = fmt.Errorf("%w: a participant at the memory limit takes no further dentry", errConflict)
	// errRefused means that the chosen partition did not take the new inode, and another may.
	errRefused = fmt.Errorf("%w: the partition chosen for the new inode did not take it", ErrRetry)
	// errSlowAllocation means that it did not answer in time. The next partition gets the timeout of any other participant.
	errSlowAllocation = fmt.Errorf("%w in time", errRefused)
	errStaleRoute     = fmt.Errorf("%w: the server's route is out of date", ErrRetry)
)

// IsStaleRoute reports whether err means that no partition of the server's route owns an inode number.
func IsStaleRoute(err error) bool { return errors.Is(err, errStaleRoute) }

func isConflict(err error) bool { return errors.Is(err, errLocked) || errors.Is(err, errConflict) }

// Replica is the local replica of a partition.
type Replica interface {
	// GetServingTerm returns the term in which the replica leads, or zero.
	GetServingTerm() uint64
	// GetRecoveryCount returns what Commit puts into PartitionCommand.RecoveryCount.
	GetRecoveryCount() uint64
	// IsFull reports, without a lock, whether the inodes of new files overflow to other partitions.
	IsFull() bool
	// LockState returns the applied state, which the caller may read until UnlockState.
	LockState() *partition.Partition
	UnlockState()
	// GetApplySignal returns a channel that is closed when the next entry has applied.
	GetApplySignal() <-chan struct{}
	WaitReadBarrier(ctx context.Context) error
	// DecideQuota decides by the audits and checks that have started since its first call with wait, and starts those that it lacks.
	DecideQuota(wait *partition.QuotaWait) namespace.Decision
	// StartQuotaWork starts the audits that mutations of version 3 have demanded. It returns a channel that is closed when the next
	// audit or check ends, or nil if none is running.
	StartQuotaWork() <-chan struct{}
	// Commit proposes commands in order, waits until they have applied or failed, and returns the outcome of the last.
	Commit(commands ...*pb.PartitionCommand) (partition.Outcome, error)
	// CompleteProposals delivers the final outcomes of submitted mutations.
	CompleteProposals(proposals []multiraft.Proposal, outcomes []partition.Outcome)
	// WaitForLeases returns once no client can use a lease that a server of cluster version 2 granted before term.
	WaitForLeases(ctx context.Context) (term uint64, err error)
	// RevokeEdges returns once no other partition can use a copy of keys. Registrations are paused until resume is called.
	RevokeEdges(ctx context.Context, keys []*pb.LeaseKey) (release *pb.EdgeRelease, resume func(), err error)
	// Spawn runs a task in the background, with a context that ends when the server stops.
	Spawn(task func(context.Context))
	// SpawnMutation is Spawn for a client's request. It reports false if too many requests wait.
	SpawnMutation(task func(context.Context)) bool
}

// Peers are the other partitions of a file system.
type Peers interface {
	// FindOwner returns the partition that the route names for an inode, or zero.
	FindOwner(number uint64) uint64
	RefreshRoute(ctx context.Context)
	// Call sends a request to the leader of a partition.
	Call(ctx context.Context, partitionID uint64, request *pb.TransactionRequest) (*pb.Response, error)
	// ChoosePartition returns the partition for a new inode.
	ChoosePartition(request PlacementRequest) (Placement, error)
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
	ClientID     uint64
	// PreviousID is the partition that the last plan of the same request chose, or zero.
	PreviousID uint64
}

// Placement is where a new inode is allocated.
type Placement struct {
	PartitionID     uint64
	ExceedSizeLimit bool
}

// Executor runs the mutations of one replica, and its side of the transactions of other partitions.
type Executor struct {
	partitionID uint64
	replica     Replica
	peers       Peers
	now         func() time.Time
	queues      queueTable
	batches     batchTable
	jobs        jobTable
	predictor   predictor
	turns       turnEstimate
	// lookupBudget is the number of mutations for which IsDirect still looks up the name.
	lookupBudget atomic.Int32
	// lastDuration is the time.Duration of both phases of the last transaction that reached its decision.
	lastDuration atomic.Int64
	// lastCommitDuration is that of the last mutation or prepare that has waited for its commit here.
	lastCommitDuration atomic.Int64
	// lastFirstAttemptTime makes the priorities of this coordinator's mutations distinct.
	lastFirstAttemptTime atomic.Int64
	// silentParticipants maps the ids of the partitions whose last request got no response to the time.Time of that failure.
	silentParticipants sync.Map
	// admittedPrepares has the partition.TransactionKey of each running call of Prepare that has had its turn.
	admittedPrepares sync.Map

	mutex       sync.Mutex
	lastCounter uint64
	// active holds the transactions that this process drives, from before the first prepare until the abort
	// or until the decision is forgotten.
	active   map[partition.TransactionKey]struct{}
	resolved []*pb.TransactionID
	recovery recoveryState
}

// NewExecutor returns the executor of a replica. now is the wall clock.
func NewExecutor(partitionID uint64, replica Replica, peers Peers, now func() time.Time) *Executor {
	return &Executor{partitionID: partitionID, replica: replica, peers: peers, now: now}
}

// inspect calls read with the applied state, which read must not retain.
func (x *Executor) inspect(read func(*partition.Partition)) {
	state := x.replica.LockState()
	defer x.replica.UnlockState()
	read(state)
}

// call sends a request to another partition, and turns every status but STATUS_OK into an error.
func (x *Executor) call(ctx context.Context, partitionID uint64, request *pb.TransactionRequest) (*pb.Response, error) {
	startTime := time.Now()
	callContext, cancel := context.WithTimeout(ctx, x.getCallTimeout())
	defer cancel()
	response, err := x.peers.Call(callContext, partitionID, request)
	if err != nil {
		if ctx.Err() == nil || time.Since(startTime) >= minSilence {
			x.silentParticipants.Store(partitionID, time.Now())
		}
		return nil, fmt.Errorf("%w: partition %d: %s", ErrRetry, partitionID, err.Error())
	}
	x.silentParticipants.Delete(partitionID)
	switch response.Status {
	case pb.Status_STATUS_OK:
		return response, nil
	case pb.Status_STATUS_CONFLICT:
		return response, errConflict
	case pb.Status_STATUS_REDIRECT:
		return response, errStaleRoute
	default:
		return response, fmt.Errorf("%w: partition %d: %s %s", ErrRetry, partitionID, response.Status, response.Message)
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
