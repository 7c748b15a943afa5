package multiraft

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/store"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// Group is the local replica of a Raft group. Its methods are safe for concurrent use.
//
// Propose, Flush, Wake and ReadBarrier may run the group on the calling goroutine, so the caller must
// hold no lock that the state machine takes. They, and the methods that do not block, may be called
// from the state machine, from Proposal.Fail and from a read's callback. GetProgress and the methods
// that take a context wait for the group, and must not be called from there.
type Group struct {
	host      *Host
	id        uint64
	replicaID uint64
	replica   *store.Replica
	// onDurable is the callback of every write, allocated once.
	onDurable func()
	// task runs the group in the event loop. It is queued by the owner, and takes over the ownership.
	task rpc.Task

	status          atomic.Pointer[Status]
	acceptsRequests atomic.Bool
	isLoaded        atomic.Bool
	laggingVoters   atomic.Pointer[[]uint64]
	isStopped       atomic.Bool
	hasFailed       atomic.Bool
	// readQuorum is nil unless the replica is a serving leader.
	readQuorum atomic.Pointer[readQuorum]
	// supportedTerm is the term in which the replica confirms reads, or 0.
	supportedTerm atomic.Uint64
	// These are copies of commitIndex and appliedIndex, for reads.
	publishedCommitIndex, publishedAppliedIndex atomic.Uint64
	// isDamaged is set before hasFailed if no reload can succeed.
	isDamaged atomic.Bool
	// needsCatchUp is true while the log may lack entries that this replica acknowledged before a reboot.
	needsCatchUp atomic.Bool
	// awaitedStoreIDs is nil until the first round of the catch-up.
	awaitedStoreIDs atomic.Pointer[[]uint64]
	// mayBeDiscarded is true from a start with Config.AwaitsMembershipConfirmation until ConfirmMembership.
	mayBeDiscarded atomic.Bool
	// failureCount counts the failures of this replica since the process started.
	failureCount atomic.Uint32
	// These count the requests in the inbox and those that the owner has not yet proposed or answered.
	queuedProposalCount, queuedProposalBytes, queuedReadCount atomic.Int64
	// refusedSnapshotSize is the size of the last snapshot, if it did not fit in memory.
	refusedSnapshotSize, refusedSnapshotTime atomic.Int64
	// hasReachedLeader is the part of IsUpToDate for a follower.
	hasReachedLeader atomic.Bool
	// diskFullTime is the time.Duration at which the disk last had no space for a snapshot, or 0.
	diskFullTime atomic.Int64

	mutex      sync.Mutex
	inbox      inbox
	inboxBytes int
	hasWork    bool
	isOwned    bool
	waiters    []chan struct{}

	// Only the owner uses the remaining fields.

	stateMachine StateMachine
	raw          *raft.RawNode
	descriptor   *pb.GroupDescriptor
	// members holds the other replicas of descriptor, and some recent senders that it does not list.
	members []*member
	isVoter bool

	// The library's state as of the last Ready.
	term, leaderID, commitIndex, lastIndex uint64
	role                                   raft.StateType
	// hasSteppedAppend is true if lastIndex may be stale.
	hasSteppedAppend bool
	// owesAppendResponse is false if every MsgApp since the last Ready was commit-only.
	owesAppendResponse bool
	// isRepairing is true if an empty MsgApp in the next Ready may replace a lost message.
	isRepairing bool
	// isAwaitingEntries is true if the library was last refused entries only because they are not in memory.
	isAwaitingEntries bool

	pendingWrites []pendingWrite
	// responses await sending. What they acknowledge is durable.
	responses []*raftpb.Message
	// committed holds the MsgStorageApply messages that await the state machine.
	committed                 []*raftpb.Message
	appliedIndex, appliedTerm uint64
	// durableTerm is the highest term that this replica will recover.
	durableTerm uint64
	// durableLogEnd is where the log ended at the last completed write.
	durableLogEnd logPosition
	// durableVersion is a configuration version that this replica has applied and will recover.
	durableVersion uint64
	// isSlow is true if the last apply exceeded maxInlineDuration.
	isSlow bool
	// isCommitDue is true if a tick has passed since a follower last accepted a commit index.
	isCommitDue bool
	// isActive is true while the group receives ticks.
	isActive bool

	election         electionState
	fence            termFence
	leadership       *leadership
	transfer         *transfer
	handover         handover
	incomingSnapshot *store.CheckpointFile
}

// leadership is the state of a leader. It lasts for one term.
type leadership struct {
	waiting   []queuedProposal
	inflight  []inflightEntry
	reads     readState
	readAhead readAhead
	lag       lagTracker
	change    *pendingChange
	// syncedIndex is the last entry of this term that is durable here, or 0.
	syncedIndex uint64
	// isTicking is true while the heartbeats of a tick are sent.
	isTicking bool
	// blockedTicks counts consecutive ticks with a pending write or a stalled disk.
	blockedTicks  int
	noQuorumTicks int
	tickCount     int
	retainedIndex uint64
}

// newGroup returns a group that the caller owns.
func newGroup(h *Host, replica *store.Replica) *Group {
	g := &Group{host: h, id: replica.GroupID(), replicaID: replica.ReplicaID(), replica: replica, isOwned: true}
	g.descriptor = replica.Descriptor()
	g.onDurable, g.task = g.postDurable, rpc.Task{Run: g.runInline, Phase: rpc.PhaseProcess}
	g.status.Store(&Status{Descriptor: g.descriptor})
	return g
}

// ID returns the group id.
func (g *Group) ID() uint64 { return g.id }

// ReplicaID returns the id of the local replica.
func (g *Group) ReplicaID() uint64 { return g.replicaID }

// StateMachine returns the result of Config.NewStateMachine, or nil until the replica has loaded.
func (g *Group) StateMachine() StateMachine {
	if !g.isLoaded.Load() {
		return nil
	}
	return g.stateMachine
}

// Status returns the latest status without locking.
func (g *Group) Status() Status { return *g.status.Load() }

// Wake makes an idle follower verify its leader. Call it when a client reaches a non-leader.
func (g *Group) Wake() {
	if g.postEvent(eventWake) {
		g.schedule()
	}
}

// load restores the checkpoint, replays the committed log and gives up the ownership of the group.
func (g *Group) load(b *groupBatch) {
	g.runWithRecovery(b, func() {
		if g.host.ctx.Err() != nil {
			g.stop(b)
			return
		}
		g.stateMachine = g.host.config.NewStateMachine(g, g.descriptor)
		g.restoreCheckpoint()
		g.startRaft(b)
		g.advance(b)
		abortOnError(g.replica.LoadUnappliedEntries(g.appliedIndex), "reading the uncommitted log")
		if g.appliedIndex > 0 {
			g.durableVersion = g.descriptor.ConfigurationVersion
		}
		g.isLoaded.Store(true)
		g.scheduleCampaign()
		for _, m := range g.members {
			g.sendControl(b, m, kindQuery, 0)
		}
		g.queryLogEnds(b)
		g.finishRound(b)
	})
	g.run(b)
}

func (g *Group) restoreCheckpoint() {
	checkpoint, reader, err := g.replica.OpenCheckpoint()
	abortOnError(err, "opening the checkpoint")
	if reader != nil {
		defer reader.Close()
		abortOnError(g.stateMachine.Restore(reader), "restoring the checkpoint")
	}
	g.appliedIndex, g.appliedTerm = checkpoint.Index, checkpoint.Term
	if checkpoint.Index == 0 {
		checkpoint.Descriptor = g.descriptor
	}
	g.setDescriptor(checkpoint.Descriptor)
}

// startRaft creates the RawNode from the stored log and the applied state.
func (g *Group) startRaft(b *groupBatch) {
	raw, err := raft.NewRawNode(&raft.Config{
		ID:                        g.replicaID,
		ElectionTick:              leaderTimeoutTicks,
		HeartbeatTick:             1,
		Storage:                   (*logStorage)(g),
		Applied:                   g.appliedIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  2 * fullEntryBytes,
		MaxInflightMsgs:           64,
		MaxInflightBytes:          2 << 20,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    g.host.raftLogger,
		// The library cannot read the changes, which checkMemberChange validates, and would refuse any in a joint configuration.
		DisableConfChangeValidation: true,
	})
	abortOnError(err, "starting Raft")
	g.raw = raw
	status := raw.BasicStatus()
	g.commitIndex, g.durableTerm = status.GetCommit(), status.GetTerm()
	g.lastIndex, _ = (*logStorage)(g).LastIndex()
	g.durableLogEnd = g.getLogEnd()
	g.setRole(b, status.GetTerm(), raft.None, raft.StateFollower)
}

// runRound processes one inbox.
func (g *Group) runRound(b *groupBatch, input *inbox) {
	g.acceptRequests(input)
	if g.isStopped.Load() {
		return
	}
	g.runWithRecovery(b, func() {
		g.completeWrites(b, input.durableCount)
		for _, m := range input.messages {
			g.step(b, m)
		}
		if input.events != 0 {
			g.advance(b)
			g.handleEvents(b, input.events)
		}
		g.finishRound(b)
	})
}

func (g *Group) handleEvents(b *groupBatch, events event) {
	if events&eventPeerChange != 0 {
		g.handlePeerChange(b)
	}
	if events&(eventHedge|eventTick|eventPeerChange) != 0 {
		g.sendHeldAppends(b)
	}
	if events&eventTick != 0 {
		g.tickFence(b)
	}
	if events&(eventPeerChange|eventTick) != 0 {
		g.queryLogEnds(b)
	}
	if events&eventWake != 0 {
		g.wakeFollower(b)
	}
	if events&eventTick != 0 && g.isActive {
		g.tickTransfer()
		if g.leadership != nil {
			g.tickLeader(b)
		} else {
			g.isCommitDue = true
			g.tickFollower(b)
		}
	}
}

func (g *Group) finishRound(b *groupBatch) {
	g.advance(b)
	g.reviewCatchUp()
	g.publishSupportedTerm()
	if g.leadership == nil {
		g.reviewElection(b)
	} else {
		if g.transfer != nil || g.leadership.change != nil {
			g.sendHeldAppends(b)
		}
		g.announceCommitIndex(b)
	}
	g.updateActivity()
}

// publishStatus reports a changed Status to the state machine, and then to readers.
func (g *Group) publishStatus() {
	status := Status{Term: g.term, IsLeader: g.leadership != nil, IsServing: g.isServing(), Descriptor: g.descriptor}
	if g.leaderID == g.replicaID {
		status.Leader = findMemberByID(g.descriptor, g.replicaID)
	} else if leader := g.getMember(g.leaderID); leader != nil {
		status.Leader = leader.description
	}
	if status.IsLeader && g.handover.term == g.term {
		status.Handover = g.handover.data
	}
	old := g.status.Load()
	if status.Term != old.Term || status.Leader != old.Leader || status.IsLeader != old.IsLeader ||
		status.IsServing != old.IsServing || status.Descriptor != old.Descriptor || !bytes.Equal(status.Handover, old.Handover) {
		g.stateMachine.ObserveStatus(status)
		g.status.Store(&status)
	}
	g.publishReadQuorum()
}

func (g *Group) isServing() bool { return g.leadership != nil && g.appliedTerm == g.term }

// replicaFailure unwinds a round after an error that makes the replica unusable. The library offers
// no other way out of a failed read of the log.
type replicaFailure struct{ err error }

func abortOnError(err error, activity string) {
	if err != nil {
		panic(replicaFailure{fmt.Errorf("%s: %w", activity, err)})
	}
}

// runWithRecovery calls operation, and stops the replica if it calls abortOnError with an error.
func (g *Group) runWithRecovery(b *groupBatch, operation func()) {
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case replicaFailure:
			g.stop(b)
			g.scheduleReload(failure.err)
		default:
			panic(failure)
		}
	}()
	operation()
}

// stop ends the replica's part in its group. Its stored state remains.
func (g *Group) stop(b *groupBatch) {
	if g.isStopped.Swap(true) {
		return
	}
	if g.raw != nil {
		g.setRole(b, g.term, raft.None, raft.StateFollower)
	}
	g.finishTransfer(ErrClosed)
	for _, m := range g.members {
		g.host.detachPeer(m.peer, g)
	}
	g.members, g.committed, g.responses, g.pendingWrites, g.raw, g.isSlow = nil, nil, nil, nil, nil, false
	g.setActive(false)
	if g.stateMachine != nil {
		g.stateMachine.Close()
	}
}

func (g *Group) close() {
	_ = g.acquire(context.Background())
	b := g.host.startGroupBatch(false)
	g.stop(b)
	g.postEvent(0) // The last round fails the requests that were enqueued but not flushed.
	g.run(b)
	g.host.endGroupBatch(b)
}
