package multiraft

import (
	"context"
	"fmt"

	"go.etcd.io/raft/v3"
)

const (
	// transferTimeoutTicks bounds each phase of a transfer: the target catches up, and then it wins. The leader's own
	// syncs do not count.
	transferTimeoutTicks = 10
)

// transfer is a planned change of leader, on the old leader. Proposals wait while it lasts.
type transfer struct {
	targetID uint64
	handover []byte
	result   chan error
	// isSent is true once MsgTimeoutNow may have left.
	isSent       bool
	elapsedTicks int
}

// handover is what the old leader passed to this replica. It is valid only in term.
type handover struct {
	term uint64
	data []byte
}

// TransferLeadership makes the voter replicaID the leader, and returns when it leads. If it wins the
// next term, its Status carries handover. Once handover may have been sent, this replica does not
// lead again in its term, even if the transfer fails. Cancelling ctx only ends the wait.
func (g *Group) TransferLeadership(ctx context.Context, replicaID uint64, handover []byte) error {
	if len(handover) > MaxCommandSize {
		return fmt.Errorf("handover of %d bytes: %w", len(handover), ErrCommandTooLarge)
	}
	result := make(chan error, 1)
	err := g.execute(ctx, func(*groupBatch) error {
		target := g.getMember(replicaID)
		switch {
		case !g.isServing():
			return ErrNotLeader
		case g.transfer != nil || g.leadership.change != nil:
			return ErrBusy
		case replicaID == g.replicaID:
			result <- nil
		case target == nil || !target.isVoter():
			return fmt.Errorf("%w: replica %d is not a voter of group %d", ErrInvalidChange, replicaID, g.id)
		case !g.isCaughtUp(target) || target.peer.isDiskSlow.Load() || target.peer.isStopping.Load():
			return ErrNotCaughtUp
		default:
			g.transfer = &transfer{targetID: replicaID, handover: handover, result: result}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return waitForResult(ctx, result)
}

// chooseSuccessor returns the caught-up voter with the longest log, or raft.None.
func (g *Group) chooseSuccessor() uint64 {
	best := &member{}
	for _, m := range g.members {
		if m.isVoter() && g.isCaughtUp(m) && m.matchIndex > best.matchIndex {
			best = m
		}
	}
	return best.id
}

// advanceTransfer sends MsgTimeoutNow once every proposal has applied, so that none has an unknown outcome.
func (g *Group) advanceTransfer() {
	t := g.transfer
	if t == nil || t.isSent || g.appliedIndex != g.lastIndex {
		return
	}
	if target := g.getMember(t.targetID); target == nil || target.matchIndex != g.lastIndex {
		return
	}
	t.isSent, t.elapsedTicks = true, 0
	g.raw.TransferLeader(t.targetID)
}

func (g *Group) tickTransfer() {
	t := g.transfer
	if t == nil {
		return
	}
	if !t.isSent && g.leadership != nil && g.leadership.syncedIndex < g.lastIndex && g.lastIndex > g.appliedIndex && !g.host.isDiskStalled.Load() && g.hasFasterQuorum() {
		return // The wait is for this disk, which is completing its syncs, and which the next leader does not need.
	}
	if t.elapsedTicks++; t.elapsedTicks <= transferTimeoutTicks {
		return
	}
	if t.isSent && g.leadership != nil {
		// A delayed MsgTimeoutNow may still deliver the handover, so it must remain complete. The
		// result is reported at the next tick, when the Status no longer says that this replica leads.
		g.stepDown()
		return
	}
	g.finishTransfer(ErrTransferFailed)
}

func (g *Group) observeTransferResult() {
	switch t := g.transfer; {
	case t == nil:
	case g.leaderID == t.targetID:
		g.finishTransfer(nil)
	case g.leaderID != raft.None || !t.isSent:
		g.finishTransfer(ErrTransferFailed)
	}
}

func (g *Group) finishTransfer(err error) {
	if g.transfer != nil {
		g.transfer.result <- err
		g.transfer = nil
	}
}

func (g *Group) stepTimeoutNow(b *groupBatch, m *message) {
	g.advance(b) // The library does not campaign with an unapplied membership change.
	if m.term != g.term || m.from != g.leaderID || !g.mayVote(g.getLogEnd(), true) {
		return
	}
	g.handover = handover{g.term + 1, m.raft.Context}
	g.host.counters.campaigns.Add(1)
	g.stepRaft(&m.raft)
	g.advance(b)
}
