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
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// maxInlineReplies is the number of proposals of one entry that the applying goroutine answers itself. Applying
// is the serial part of a busy partition, so more are answered in parallel with the next entry.
const maxInlineReplies = 64

var commandSchema, requestSchema = schema.New(&pb.PartitionCommand{}), schema.New(&pb.Request{})

// replica connects the state of one partition to its Raft group. It implements multiraft.StateMachine and
// transaction.Replica.
//
// Three kinds of goroutine use it. The owner of the group, one at a time, calls the methods of multiraft.StateMachine; it alone
// changes state, and never waits for a request. The reader of a connection executes reads and proposes mutations, and waits
// for nothing but mutexes. Tasks (tasks.go) do all that waits for a commit, a barrier or another partition.
//
// The lock order is mutex, then either holder.mutex or the mutex of the executor. Nobody holds any of them during such a wait,
// or takes mutex twice, since a waiting writer blocks the second read lock.
type replica struct {
	server        *server
	group         *multiraft.Group
	fileSystem    *fileSystem
	executor      *transaction.Executor
	holder        edgeHolder
	grantor       edgeGrantor
	throttle      batchThrottle
	spreading     readSpreading
	followerReads followerReads
	// applied signals each applied entry.
	applied broadcast

	// mutex guards state, and the replacement of status.
	mutex  sync.RWMutex
	state  *partition.Partition
	status atomic.Pointer[replicaStatus]

	sessionTimer      atomic.Pointer[sessionTimer]
	requestCount      atomic.Uint64
	isDeletingExpired atomic.Bool
	// requestedPurge is the latest purge of the trash that this replica has accepted as a leader, or nil.
	requestedPurge atomic.Pointer[pb.TrashPurge]
	memory         replicaMemory
	// trashTimer is nil until the first maintenance with trash.
	trashTimer atomic.Pointer[trashTimer]
	usage      usageReporter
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
	r.followerReads.task = rpc.Task{Run: r.startFollowerBatch, Phase: rpc.PhaseProcess}
	r.status.Store(new(replicaStatus))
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
	for outcome, err := range buffers.Apply(r.state, entry, batch.Commands) {
		if err != nil {
			// The entry passed its checksum. Skipping it would silently diverge from the other replicas.
			panic(fmt.Sprintf("partition %d: %v", r.group.ID(), err))
		}
		if outcome.IsFreezeStart {
			r.server.cuts.add(cutKey{r.group.ID(), batch.Index}, r.state.Snapshot(), r.server.clock.Now())
		}
		outcomes = append(outcomes, outcome)
	}
	previous := r.getStatus()
	r.publishStatus(previous.leadership)
	r.mutex.Unlock()

	r.applied.notify()
	if previous.servingTerm != 0 && r.getStatus().capacity != previous.capacity {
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
	r.publishStatus(r.getStatus().leadership)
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
	if term == r.GetServingTerm() {
		return
	}
	s, now := r.server, r.server.clock.Now()
	r.startSessionTimer(now)
	r.holder.setTerm(term)
	r.spreading.shares.Store(nil)
	r.mutex.Lock()
	current := leadership{servingTerm: term, inheritedInodeCount: r.state.InodeCount(), leaseExpiry: r.getStatus().leaseExpiry}
	if term != 0 {
		current.leaseExpiry = now + r.getInheritedLeaseWait(status)
	}
	r.publishStatus(current)
	r.mutex.Unlock()
	s.setLeader(r, term != 0)
	s.agent.Notify()
}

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
