package server

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/server/transaction"
)

// maxInlineReplies is the number of proposals of one entry that the applying goroutine answers itself. Applying
// is the serial part of a busy partition, so more are answered in parallel with the next entry.
const maxInlineReplies = 64

var commandSchema, requestSchema = schema.New(&pb.PartitionCommand{}), schema.New(&pb.Request{})

// replica connects the state of one partition to its Raft group. It implements multiraft.StateMachine and
// transaction.Replica.
type replica struct {
	server     *server
	group      *multiraft.Group
	fileSystem *fileSystem
	executor   *transaction.Executor
	holder     edgeHolder
	grantor    edgeGrantor
	// applied signals each applied entry.
	applied broadcast

	// mutex guards state.
	mutex sync.RWMutex
	state *partition.Partition

	// These mirror the state for readers that take no lock.
	appliedIndex         atomic.Uint64
	servingTerm          atomic.Uint64
	capacity             atomic.Int32
	hasTransactions      atomic.Bool
	hasSessions          atomic.Bool
	hasEdgeRecords       atomic.Bool
	flushedRecoveryCount atomic.Uint64
	servedTime           atomic.Int64
	inodeCount           atomic.Uint64
	inodeQuota           atomic.Uint64
	// inheritedInodeCount is inodeCount when the replica began to serve.
	inheritedInodeCount atomic.Uint64
	isRecoveryUnchecked atomic.Bool
	sessionTimer        atomic.Pointer[sessionTimer]
	sessionWatermark    atomic.Uint64
	requestCount        atomic.Uint64
	isDeletingExpired   atomic.Bool
	// leaseExpiry is the time of the server's clock at which the leases of earlier leaders have ended.
	leaseExpiry atomic.Int64
	// isDeletionPending is set by server.RefuseRequests.
	isDeletionPending atomic.Bool
}

func (s *server) newReplica(group *multiraft.Group, descriptor *pb.GroupDescriptor) multiraft.StateMachine {
	var identity pb.PartitionIdentity
	if err := identity.UnmarshalVT(descriptor.Context); err != nil {
		// The replica belongs to file system 0, which no request names.
		s.node.Logger.Error("partition has a malformed identity", "partition", descriptor.GroupId, "error", err)
	}
	r := &replica{server: s, group: group, fileSystem: s.getFileSystem(&identity), state: partition.New()}
	r.executor = transaction.NewExecutor(descriptor.GroupId, r, r.fileSystem, s.clock.WallTime)
	return r
}

// Apply implements multiraft.StateMachine.
func (r *replica) Apply(batch *multiraft.Batch) {
	if batch.Proposals == nil {
		if batch.Refusal = commandSchema.CheckEach(batch.Commands); batch.Refusal != nil {
			return
		}
	}
	buffers := r.server.appliers.get()
	entry := partition.Entry{Index: batch.Index, Term: batch.Term, Time: batch.WallTime}
	outcomes := buffers.outcomes[:0]
	r.mutex.Lock()
	r.state.BeginEntry(entry)
	for _, command := range batch.Commands {
		outcome, err := buffers.Apply(r.state, entry, command)
		if err != nil {
			// The entry passed its checksum. Skipping it would silently diverge from the other replicas.
			panic(fmt.Sprintf("partition %d: %v", r.group.ID(), err))
		}
		if outcome.IsFreezeStart {
			r.server.cuts.add(cutKey{r.group.ID(), batch.Index}, r.state.Snapshot(), r.server.clock.Now())
		}
		outcomes = append(outcomes, outcome)
	}
	hasCapacityChanged := r.publishState()
	r.mutex.Unlock()

	r.applied.notify()
	if hasCapacityChanged && r.servingTerm.Load() != 0 {
		r.server.agent.Notify()
	}
	buffers.outcomes = outcomes
	if len(batch.Proposals) <= maxInlineReplies || !r.completeInBackground(slices.Clone(batch.Proposals), buffers) {
		r.completeEntry(batch.Proposals, buffers)
	}
}

// completeEntry answers the proposals of an applied entry, and recycles its buffers.
func (r *replica) completeEntry(proposals []multiraft.Proposal, buffers *applier) {
	r.CompleteProposals(proposals, buffers.outcomes)
	r.server.appliers.put(buffers)
}

func (r *replica) completeInBackground(proposals []multiraft.Proposal, buffers *applier) (isSpawned bool) {
	return r.server.tasks.trySpawn(func(context.Context) { r.completeEntry(proposals, buffers) })
}

// publishState updates the mirrors of the state, and reports whether the partition's capacity has changed.
func (r *replica) publishState() (hasCapacityChanged bool) {
	r.appliedIndex.Store(r.state.AppliedIndex())
	r.hasTransactions.Store(r.state.HasTransactions())
	r.hasSessions.Store(r.state.HasSessions() || r.state.HasRemovedInodes())
	r.servedTime.Store(int64(r.state.GetServedTime()))
	r.hasEdgeRecords.Store(r.state.EdgeRecordCount() > 0)
	r.flushedRecoveryCount.Store(r.state.GetFlushedRecoveryCount())
	r.sessionWatermark.Store(r.state.GetSessionWatermark())
	r.inodeCount.Store(r.state.InodeCount())
	r.isRecoveryUnchecked.Store(r.state.GetAssignment().GetUncheckedRecoveryVersion() != 0)
	r.inodeQuota.Store(r.state.GetAssignment().GetInodeQuota())
	capacity := int32(r.state.GetState())
	return r.capacity.Swap(capacity) != capacity
}

// IsFull implements transaction.Replica.
func (r *replica) IsFull() bool {
	return r.capacity.Load() == int32(pb.PartitionState_PARTITION_STATE_FULL)
}

// Snapshot implements multiraft.StateMachine.
func (r *replica) Snapshot() multiraft.Snapshot {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.state.Snapshot()
}

// Restore implements multiraft.StateMachine.
func (r *replica) Restore(reader io.Reader) error {
	r.replaceState(partition.New()) // Both states together could exceed the memory limit.
	state, err := partition.Read(reader)
	if err == nil {
		r.replaceState(state)
	}
	return err
}

func (r *replica) replaceState(state *partition.Partition) {
	r.mutex.Lock()
	previous := r.state
	r.state = state
	r.publishState()
	r.mutex.Unlock()
	previous.Free()
	r.applied.notify()
}

// Close implements multiraft.StateMachine.
func (r *replica) Close() {
	r.ObserveStatus(multiraft.Status{})
	r.replaceState(partition.New())
}

// ObserveStatus implements multiraft.StateMachine.
func (r *replica) ObserveStatus(status multiraft.Status) {
	var term uint64
	if status.IsServing {
		term = status.Term
	}
	if term == r.servingTerm.Load() {
		return
	}
	if term != 0 {
		r.inheritLeases(status)
	}
	s, now := r.server, r.server.clock.Now()
	r.startSessionTimer(now)
	r.inheritedInodeCount.Store(r.inodeCount.Load())
	r.holder.setTerm(term)
	r.servingTerm.Store(term)
	s.setLeader(r, term != 0)
	s.agent.Notify()
}

// GetServingTerm implements transaction.Replica.
func (r *replica) GetServingTerm() uint64 { return r.servingTerm.Load() }

// LockState implements transaction.Replica.
func (r *replica) LockState() *partition.Partition {
	r.mutex.RLock()
	return r.state
}

// UnlockState implements transaction.Replica.
func (r *replica) UnlockState() { r.mutex.RUnlock() }

// Inspect calls read with the applied state, which read must not retain.
func (r *replica) Inspect(read func(*partition.Partition)) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	read(r.state)
}

// WaitReadBarrier implements transaction.Replica.
func (r *replica) WaitReadBarrier(ctx context.Context) error { return r.group.WaitReadBarrier(ctx) }

// GetApplySignal implements transaction.Replica.
func (r *replica) GetApplySignal() <-chan struct{} { return r.applied.getSignal() }

// GetRecoveryCount implements transaction.Replica. No edge has a copy below cluster version 3.
func (r *replica) GetRecoveryCount() uint64 {
	if r.server.node.GetClusterVersion() < schema.Version3 {
		return 0
	}
	return r.countRecoveries()
}

// Spawn implements transaction.Replica.
func (r *replica) Spawn(task func(context.Context)) { r.server.tasks.spawn(task) }

// SpawnRequest implements transaction.Replica.
func (r *replica) SpawnRequest(task func(context.Context)) bool {
	return r.server.tasks.spawnWaiter(&r.server.clientWaiters, task)
}
