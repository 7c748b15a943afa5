package multiraft

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/store"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	maxOutgoingSnapshots = 4
	maxIncomingSnapshots = 4
	maxQueuedSnapshots   = 4096
)

var errSnapshotRefused = errors.New("recipient refused the snapshot")

type snapshotJob struct {
	group     *Group
	recipient *member
	term      uint64
	// awaitsSync is true if a restart of this leader could forget the recipient, which a recovery may choose as the
	// survivor once it has the snapshot. See journal/bugs/voters-forget-surviving-learner.md.
	awaitsSync bool
}

func (g *Group) queueSnapshot(recipient *member) {
	awaitsSync := !recipient.isVoter() && g.durableVersion < g.descriptor.ConfigurationVersion
	select {
	case g.host.snapshotJobs <- snapshotJob{g, recipient, g.term, awaitsSync}:
	default:
		g.raw.ReportSnapshot(recipient.id, raft.SnapshotFailure)
	}
}

func (h *Host) runSnapshotSender() {
	for {
		select {
		case job := <-h.snapshotJobs:
			job.run()
		case <-h.ctx.Done():
			return
		}
	}
}

// isCurrent must be called by the owner of the group.
func (j snapshotJob) isCurrent() bool {
	g := j.group
	return g.leadership != nil && g.term == j.term && g.getMember(j.recipient.id) == j.recipient
}

func (j snapshotJob) run() {
	g, h := j.group, j.group.host
	err := j.send()
	status := raft.SnapshotFinish
	if err == nil {
		h.counters.snapshotsSent.Add(1)
	} else {
		status = raft.SnapshotFailure
		h.logger.Debug("snapshot was not sent", "group", g.id, "replica", j.recipient.id, "error", err)
	}
	_ = g.execute(h.ctx, func(*groupBatch) error {
		if j.isCurrent() {
			j.recipient.isSendingSnapshot, j.recipient.refusesSnapshot = false, errors.Is(err, errSnapshotRefused)
			if err != nil {
				j.recipient.snapshotIndex = 0
			}
			g.raw.ReportSnapshot(j.recipient.id, status)
			g.updateRetention()
		}
		return nil
	})
}

func (j snapshotJob) send() error {
	g, h, recipient := j.group, j.group.host, j.recipient
	if j.awaitsSync {
		if err := h.store.Flush(); err != nil {
			return err
		}
	}
	defer recipient.peer.outgoingSnapshotCount.Add(-1)
	isConcurrent := recipient.peer.outgoingSnapshotCount.Add(1) > 1
	if isConcurrent && recipient.peer.isDiskSlow.Load() {
		return errors.New("a recipient with a slow disk gets one snapshot at a time")
	}
	var checkpoint store.Checkpoint
	var snapshot Snapshot
	var isOptional bool
	err := g.execute(h.ctx, func(*groupBatch) error {
		if !j.isCurrent() || !recipient.peer.isLive() {
			return ErrNotCaughtUp
		}
		checkpoint, snapshot = g.captureState()
		recipient.snapshotIndex, recipient.isSendingSnapshot = checkpoint.Index, true
		isOptional = g.hasQuorumWithout(recipient)
		g.updateRetention()
		return nil
	})
	if err != nil {
		return err
	}
	defer snapshot.Release()
	restartCount := recipient.peer.restartCount.Load()
	stream, err := h.dialStore(recipient.peer.storeID, recipient.peer.getAddress(), rpc.StreamSnapshot)
	if err != nil {
		return err
	}
	defer h.closeOnShutdown(stream)()
	defer recipient.peer.closeOnFailure(stream, restartCount, isConcurrent)()
	chunks := newChunkStream(stream)
	defer chunks.stopTimeout()
	header := &pb.RaftSnapshotHeader{FromReplicaId: g.replicaID, ToReplicaId: recipient.id, Term: j.term,
		Index: checkpoint.Index, IndexTerm: checkpoint.Term, Group: checkpoint.Descriptor, IsOptional: isOptional}
	if err := chunks.writeHeader(header); err != nil {
		return err
	}
	if err := chunks.readReply(snapshotIdleTimeout); err != nil {
		return err
	}
	output := bufio.NewWriterSize(limitedWriter{group: g, limiter: h.snapshotLimiter, output: chunks}, chunkSize)
	if _, err := snapshot.WriteTo(output); err != nil {
		return err
	}
	if err := output.Flush(); err != nil {
		return err
	}
	if err := chunks.writeChunk(nil); err != nil {
		return err
	}
	return chunks.readReply(snapshotInstallTimeout)
}

// closeOnFailure closes stream if the peer goes down or restarts before stop is called. A sender that only
// awaits a reply gets no reset from a machine that lost its power, and would wait for snapshotInstallTimeout.
// If isConcurrent, a disk that stays slow for snapshotIdleTimeout is a failure too, or one peer could occupy every sender.
func (p *peer) closeOnFailure(stream *rpc.Stream, restartCount uint32, isConcurrent bool) (stop func()) {
	ctx, stop := context.WithCancel(p.host.ctx)
	p.host.startGoroutine(func() {
		var slowDuration time.Duration
		for clock.Sleep(ctx, tickInterval) == nil {
			if slowDuration += tickInterval; !p.isDiskSlow.Load() {
				slowDuration = 0
			}
			if p.isDown() || p.restartCount.Load() != restartCount || isConcurrent && slowDuration >= snapshotIdleTimeout {
				_ = stream.Close()
				return
			}
		}
	})
	return stop
}

// updateRetention keeps the log after each snapshot until its recipient no longer needs it. Otherwise
// a checkpoint during a long transfer would make another snapshot necessary, indefinitely.
func (g *Group) updateRetention() {
	var retainedIndex uint64
	for _, m := range g.members {
		if !m.isSendingSnapshot && m.snapshotIndex != 0 && (!m.peer.isLive() || g.isCaughtUp(m)) {
			m.snapshotIndex = 0
		}
		if m.snapshotIndex != 0 && (retainedIndex == 0 || m.snapshotIndex < retainedIndex) {
			retainedIndex = m.snapshotIndex
		}
	}
	if retainedIndex != g.leadership.retainedIndex {
		g.leadership.retainedIndex = retainedIndex
		g.replica.RetainEntries(retainedIndex)
	}
}

func (h *Host) acceptSnapshot(stream *rpc.Stream) {
	chunks := newChunkStream(stream)
	defer chunks.stopTimeout()
	err := h.receiveSnapshot(stream.Peer().StoreID, chunks)
	if err != nil {
		h.logger.Debug("snapshot was not received", "store", stream.Peer().StoreID, "error", err)
	}
	_ = chunks.writeReply(err)
}

func (h *Host) receiveSnapshot(senderStoreID uint64, chunks *chunkStream) error {
	header, err := chunks.readHeader()
	if err != nil {
		return err
	}
	g, m, err := h.checkSnapshotHeader(senderStoreID, header)
	if err != nil {
		return err
	}
	g.hasReachedLeader.Store(false)
	if err := errors.Join(g.checkSnapshotSize(header), g.checkSnapshotSpace(header)); err != nil {
		return err
	}
	select {
	case h.receiveSlots <- struct{}{}:
		defer func() { <-h.receiveSlots }()
	case <-time.After(snapshotIdleTimeout / 2):
		return fmt.Errorf("%d snapshots are already arriving", maxIncomingSnapshots)
	case <-h.ctx.Done():
		return ErrClosed
	}
	if err := chunks.writeReply(nil); err != nil {
		return err
	}
	file, err := g.replica.WriteCheckpoint(store.Checkpoint{Index: header.Index, Term: header.IndexTerm, Descriptor: header.Group}, chunks.copyPayload)
	if err != nil {
		g.observeSnapshotWriteError(err)
		return err
	}
	defer file.Discard()
	chunks.stopTimeout()
	releaseMemory, err := g.reserveSnapshotMemory(header, file.Size())
	if err != nil {
		return err
	}
	defer releaseMemory()
	return g.execute(h.ctx, func(b *groupBatch) error {
		// Entries that are already committed apply first; none may apply on top of the snapshot.
		b.isInline = false
		g.advance(b)
		g.incomingSnapshot = file
		g.step(b, m)
		g.advance(b)
		g.incomingSnapshot = nil
		return nil
	})
}

// checkSnapshotHeader returns the recipient of a snapshot, and the MsgSnap that announces it.
func (h *Host) checkSnapshotHeader(senderStoreID uint64, header *pb.RaftSnapshotHeader) (*Group, *message, error) {
	if err := validateDescriptor(header.Group); err != nil {
		return nil, nil, err
	}
	m := &message{kind: raftpb.MsgSnap, to: header.ToReplicaId, from: header.FromReplicaId, term: header.Term,
		index: header.Index, logTerm: header.IndexTerm}
	if err := m.validateHeader(); err != nil {
		return nil, nil, err
	}
	if header.Index == 0 || header.IndexTerm == 0 || header.IndexTerm > header.Term {
		return nil, nil, fmt.Errorf("snapshot has the invalid index %d of term %d", header.Index, header.IndexTerm)
	}
	g := h.GetGroup(header.Group.GroupId)
	if g == nil || g.replicaID != m.to || !g.isLoaded.Load() || findMemberByStore(header.Group, h.storeID).GetReplicaId() != m.to {
		return nil, nil, fmt.Errorf("store %d does not run replica %d of group %d", h.storeID, m.to, header.Group.GroupId)
	}
	h.mutex.Lock()
	m.sender = h.peers[senderStoreID]
	h.mutex.Unlock()
	if m.sender == nil || m.term < g.Status().Term {
		return nil, nil, errors.New("the sender is not connected, or its term is stale")
	}
	m.bindFields()
	m.raft.Snapshot = &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: &m.index, Term: &m.logTerm, ConfState: store.NewConfState(header.Group)}}
	return g, m, nil
}

// installSnapshot replaces the state and the log with g.incomingSnapshot, which the library has
// accepted. The state machine goes first, so that a snapshot that it rejects is never stored.
func (g *Group) installSnapshot(state store.HardState) {
	file := g.incomingSnapshot
	reader, err := file.Open()
	abortOnError(err, "opening a received snapshot")
	defer reader.Close()
	abortOnError(g.stateMachine.Restore(reader), "restoring a received snapshot")
	abortOnError(g.replica.InstallCheckpoint(file, state, nil), "installing a received snapshot")
	g.appliedIndex, g.appliedTerm = file.Index, file.Term
	g.setDescriptor(file.Descriptor)
	g.publishStatus()
	g.host.counters.snapshotsReceived.Add(1)
}
