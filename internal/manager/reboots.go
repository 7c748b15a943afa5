package manager

import (
	"cmp"
	"context"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// observeWitnessQuery notes that the store's process runs. Until its old-disk check ends, it repeats the query in place of heartbeats.
func (m *manager) observeWitnessQuery(storeID uint64) {
	_ = m.withController(func(c *controller) error { // Only the leader describes servers.
		if s := c.servers[storeID]; s != nil && s.IsCurrent() {
			s.startExpiry = c.clock.Now() + serverTimeout
		}
		return nil
	})
}

func (c *controller) isStarting(s *server) bool {
	return !s.isLive && s.IsCurrent() && c.clock.Now() < s.startExpiry
}

// claimShutdown reports whether the sender of heartbeat is the first run that has started from its clean shutdown. It
// returns only once no other run can be. See journal/disk-confirmation.md.
func (m *manager) claimShutdown(ctx context.Context, heartbeat *pb.ServerHeartbeat) (isFirst bool, err error) {
	claim := &pb.ShutdownClaim{StoreId: heartbeat.Server.StoreId, Sequence: heartbeat.CleanShutdown.GetSequence(), RunId: heartbeat.RunId}
	m.mutex.Lock()
	isUnclaimed := m.state.ShutdownClaims[claim.StoreId].GetSequence() < claim.Sequence && m.state.GetClusterVersion() >= schema.Version3
	m.mutex.Unlock()
	if isUnclaimed {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		if err := m.commitCommands(ctx, &pb.ManagerCommand{Operation: &pb.ManagerCommand_ClaimShutdown{ClaimShutdown: claim}}); err != nil {
			return false, err
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.ShutdownClaims[claim.StoreId].EqualVT(claim), nil
}

// updateFences commits heartbeat.FenceUpdate and, if that succeeds, adds the resulting fences to result. The caller has
// passed a read barrier. See journal/peer-fences.md.
func (m *manager) updateFences(ctx context.Context, heartbeat *pb.ServerHeartbeat, result *pb.ServerHeartbeatResult) {
	if schema.DecodeVersion(result.ClusterVersion) < schema.Version3 {
		return
	}
	storeID := heartbeat.Server.StoreId
	if err := m.commitFenceUpdate(ctx, storeID, heartbeat.FenceUpdate); err != nil {
		m.node.Logger.Debug("cannot commit the fences of a server", "server", heartbeat.Server.Name, "error", err)
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	result.Fences = cmp.Or(m.state.FenceSets[storeID], new(pb.FenceSet))
	if heartbeat.NeedsRecordedReplicas {
		result.IncomingFences = m.state.ListIncomingFences(storeID)
	}
}

func (m *manager) commitFenceUpdate(ctx context.Context, storeID uint64, update *pb.FenceSet) error {
	update.StoreId = storeID
	m.mutex.Lock()
	hasVersion := m.state.FenceSets[storeID] != nil
	m.mutex.Unlock()
	if !hasVersion && len(update.Fences) == 0 { // No update that could replace the fences is in flight.
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return m.commitCommands(ctx, &pb.ManagerCommand{Operation: &pb.ManagerCommand_UpdateFences{UpdateFences: update}})
}

// updateStalledFences is updateFences for a report. It returns the resulting fences.
func (m *manager) updateStalledFences(ctx context.Context, sender *rpc.Peer, report *pb.StallReport) (*pb.FenceSet, error) {
	if err := m.observeSequence(sender, report.StoreId, sender.StartSequence); err != nil { // It refuses another store and an old disk.
		return nil, err
	}
	if err := m.commitFenceUpdate(ctx, report.StoreId, report.FenceUpdate); err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return cmp.Or(m.state.FenceSets[report.StoreId], new(pb.FenceSet)), nil
}

// listDaemons returns the current daemons in the local log, which may be out of date. After a restart, its last entries
// do not apply until there is a leader.
func (m *manager) listDaemons(ctx context.Context) (daemons []*pb.StoreAddress) {
	if group := m.host.GetGroup(GroupID); group != nil && group.StateMachine() != nil {
		_ = group.VisitUnappliedCommands(ctx, func(encoded []byte) { // After an error, those daemons have only addresses.
			var command pb.ManagerCommand
			_ = command.UnmarshalVT(encoded)
			if record := command.GetPutManager(); record != nil && !record.IsRemoved {
				daemons = append(daemons, &pb.StoreAddress{StoreId: record.StoreId, Name: record.Name, Address: record.Address})
			} else if record := command.GetRegisterServer(); record != nil {
				daemons = append(daemons, &pb.StoreAddress{StoreId: record.StoreId, Name: record.Name, Address: record.Address})
			}
		})
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, record := range m.state.Managers {
		if !record.IsRemoved {
			daemons = append(daemons, &pb.StoreAddress{StoreId: record.StoreId, Name: record.Name, Address: record.Address})
		}
	}
	for _, server := range m.state.ServersByName {
		daemons = append(daemons, &pb.StoreAddress{StoreId: server.Record.StoreId, Name: server.Record.Name, Address: server.Record.Address})
	}
	return daemons
}
