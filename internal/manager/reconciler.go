package manager

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

const (
	// tickInterval is the resolution of timeouts. Everything else is driven by events.
	tickInterval = 100 * time.Millisecond
	// reviewInterval is the period of the decisions that follow the load.
	reviewInterval = time.Second
	// maxPartitionsPerPass bounds how long one pass holds the mutex.
	maxPartitionsPerPass = 2048
	// maxCommandsPerCommit stays below the bound of the group's proposal queue.
	maxCommandsPerCommit = 512
)

// runReconciler alternates between planning and committing. A pass sees the effects of all
// commands of the previous one, so no decision is made twice.
func (m *manager) runReconciler(ctx context.Context) error {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	var probing sync.WaitGroup
	defer probing.Wait()
	for {
		isTick := false
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-m.wakeup:
		case <-ticker.C:
			isTick = true
		}
		commands, pushes, probes := m.planPass(isTick)
		for _, p := range probes {
			probing.Go(func() { m.probeServer(ctx, p) })
		}
		for _, p := range pushes {
			p.conn.Push(&pb.HeartbeatRequest{IsUrgent: p.urgency == urgencyInstruction})
		}
		for len(commands) > 0 {
			count := min(len(commands), maxCommandsPerCommit)
			if err := m.commitCommands(ctx, commands[:count]...); err != nil && !errors.Is(err, state.ErrObsolete) {
				// The state is unchanged or unknown, so the next passes plan the same again.
				m.node.Logger.Debug("the reconciler could not commit", "error", err)
				if err := clock.Sleep(ctx, tickInterval); err != nil {
					return err
				}
			}
			commands = commands[count:]
		}
	}
}

func (m *manager) planPass(isTick bool) (commands []*pb.ManagerCommand, pushes []push, probes []probe) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.expireController(); m.controller == nil {
		if !m.status.IsServing || m.isInterrupted() {
			return nil, nil, nil
		}
		// Every supported release has version 2, so the controller never sees an earlier one.
		if m.state.GetClusterVersion() < schema.Version2 {
			return []*pb.ManagerCommand{newVersionRaiseCommand(schema.Version2)}, nil, nil
		}
		m.node.Logger.Info("leading the managers", "term", m.status.Term, "partition_count", len(m.state.Partitions))
		m.controller = newController(&m.config, m.state, m.node.Clock, m.node.Logger, m.state.Counters.TermOffset+m.status.Term)
		m.controller.restoreServerSilences(m.serverSilences)
		m.controller.continueTerm(m.expiredController)
		m.expiredController, m.confirmationTime = nil, m.node.Clock.Now()
	}
	c := m.controller
	c.planVersionRaise(m.status.Descriptor)
	c.reconcile(isTick)
	commands, pushes, probes = c.commands, c.pushes, c.probes
	c.commands, c.pushes, c.probes = nil, nil, nil
	if c.hasWork() {
		m.wakeReconciler()
	}
	return commands, pushes, probes
}

func (c *controller) addCommand(command *pb.ManagerCommand) { c.commands = append(c.commands, command) }

func (c *controller) hasWork() bool {
	return len(c.changedPartitions) > 0 || len(c.changedFileSystems) > 0 || len(c.commands) > 0 || len(c.pushes) > 0
}

// reconcile runs one pass. Its work is proportional to what has changed, plus, at a tick, to the
// count of servers and of unfinished steps.
func (c *controller) reconcile(isTick bool) {
	c.updateInformed()
	if isTick {
		c.runTimers()
	}
	examinedCount := 0
	for id, p := range c.changedPartitions {
		if examinedCount++; examinedCount > maxPartitionsPerPass {
			break
		}
		delete(c.changedPartitions, id)
		c.reconcilePartition(p)
	}
	plan := reservations{controller: c}
	defer plan.release()
	c.unblockFileSystems(isTick)
	for _, f := range c.takeChangedFileSystems() {
		c.reconcileFileSystem(f, &plan)
	}
	for _, f := range c.deferredFileSystems {
		c.markFileSystem(f)
	}
	c.deferredFileSystems = nil
	if c.hasAllReports {
		if isTick && !c.config.DisableBalancing {
			c.relieveServers(&plan)
		}
		c.startRepairs(&plan)
		if isTick && !c.config.DisableBalancing && c.repairs.isEmpty() {
			c.balanceReplicas(&plan)
		}
	}
}

func (c *controller) runTimers() {
	now := c.clock.Now()
	c.tickTime = now
	c.checkServers()
	c.reviewSlowServers()
	c.expireGrace()
	c.sweepPartitions()
	for id, p := range c.waitingPartitions {
		c.changedPartitions[id] = p
	}
	if now-c.reviewTime >= reviewInterval {
		c.reviewTime = now
		for _, f := range c.fileSystems {
			c.markFileSystem(f)
			c.publishLoads(f)
		}
		c.balanceLeaders()
		c.finishDeletions()
		c.reviewLimitDivisors()
	}
}

func (c *controller) reconcilePartition(p *partition) {
	record := p.record
	if p.isCreating() {
		c.reconcileCreation(p)
	} else {
		c.recordConfiguration(p)
		c.checkMove(p)
		c.checkTransfer(p)
		c.queueRepair(p)
	}
	c.announceInstructions(p)
	if p.isCreating() || p.isMoving() || p.transferTarget != 0 {
		c.waitingPartitions[record.Id] = p
	} else {
		delete(c.waitingPartitions, record.Id)
	}
}

// reservations counts the decisions of one pass in the placement until they are committed, when
// their records take over.
type reservations struct {
	controller *controller
	undo       []func()
	// creationCount is the count of new partitions.
	creationCount int
	// moved holds the partitions for which a move is planned.
	moved map[uint64]bool
}

func (r *reservations) reservePartition(storeIDs []uint64) {
	cluster := r.controller.placement
	count := func(delta int) {
		cluster.CountReplicaSet(storeIDs, delta)
		cluster.CountLeader(storeIDs[0], delta)
	}
	count(1)
	r.undo, r.creationCount = append(r.undo, func() { count(-1) }), r.creationCount+1
}

func (r *reservations) reserveMove(p *partition, move *pb.ReplicaMove) {
	c := r.controller
	planned := &pb.PartitionRecord{Start: p.record.Start, Group: p.record.Group, OutgoingReplicaId: move.OutgoingReplicaId}
	if move.IncomingStoreId != 0 {
		planned.Incoming = &pb.GroupMember{StoreId: move.IncomingStoreId}
	}
	c.countRecord(planned, 1)
	c.countReplicaSet(p, listIntendedStores(planned))
	r.undo = append(r.undo, func() {
		c.countRecord(planned, -1)
		c.countReplicaSet(p, listIntendedStores(p.record))
	})
	if r.moved == nil {
		r.moved = map[uint64]bool{}
	}
	r.moved[p.record.Id] = true
}

func (r *reservations) release() {
	for _, undo := range r.undo {
		undo()
	}
}
