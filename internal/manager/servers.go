package manager

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// checkReportsComplete keeps a new leader from describing servers as down before they could report.
func (c *controller) checkReportsComplete() error {
	if !c.hasAllReports {
		return admin.NewError(pb.ManagerCode_MANAGER_CODE_RETRY, "the managers' new leader is waiting for the servers' reports")
	}
	return nil
}

// listCaughtUpManagers returns the store ids of the members that have acknowledged this leader's log. The caller must
// not hold m.mutex.
func (m *manager) listCaughtUpManagers() (storeIDs []uint64) {
	if group := m.host.GetGroup(GroupID); group != nil {
		for _, progress := range group.GetProgress().Members {
			if progress.IsCaughtUp {
				storeIDs = append(storeIDs, progress.Member.StoreId)
			}
		}
	}
	return storeIDs
}

// describeManagers reports a manager without a heartbeat in this term as live only if it is in caughtUpIDs.
func (m *manager) describeManagers(c *controller, caughtUpIDs []uint64) (managers []*pb.ManagerInfo) {
	for _, record := range m.listManagers() {
		_, hasReported := c.managerReports[record.StoreId]
		isLive := c.isManagerLive(record.StoreId) && (hasReported || slices.Contains(caughtUpIDs, record.StoreId))
		managers = append(managers, &pb.ManagerInfo{Name: record.Name, StoreId: record.StoreId, Address: record.Address,
			IsLeader: record.StoreId == m.node.Store.StoreID(), IsLive: isLive, IsVoter: m.isVoter(record.StoreId),
			HasQuarantinedStore: c.managerReports[record.StoreId].hasQuarantinedStore})
	}
	return managers
}

func (m *manager) listServers(context.Context, *rpc.Peer, *pb.Empty) (*pb.ServerList, error) {
	list, caughtUpIDs := new(pb.ServerList), m.listCaughtUpManagers()
	err := m.withController(func(c *controller) error {
		list.Managers = m.describeManagers(c, caughtUpIDs)
		for _, stored := range c.state.ServersByName {
			record, s := stored.Record, c.servers[stored.Record.StoreId]
			info := &pb.ServerInfo{Name: record.Name, StoreId: record.StoreId, Address: record.Address, Zone: record.Zone, Host: record.Host,
				State: record.State, IsLive: s.isLive, ReplicaCount: uint64(len(s.Partitions)), SilenceNanoseconds: int64(c.clock.Now() - s.heartbeatTime)}
			if record.State != pb.ServerState_SERVER_STATE_ACTIVE {
				info.ReplicaCount += c.countReplacedReplicas(record.Name)
			}
			if s.isLive {
				info.MemoryState, info.IsDiskFull, info.HasQuarantinedStore = s.memoryState, s.isDiskFull, s.hasQuarantinedStore
				info.LacksSnapshotMemory, info.SlowCause, info.Memory = s.lacksSnapshotMemory, s.slowness.cause, s.memory.report
				info.ReplicaCount += uint64(len(s.Deletions))
				info.LeaderCount, info.RequestsPerSecond = uint64(len(s.led)), float64(s.load)
			} else if c.clock.Now() < s.stall.expiry {
				info.IsStalled, info.IsDiskFull = true, s.stall.isDiskFull
			} else {
				info.IsStarting = c.isStarting(s)
			}
			info.HasUnavailablePartition = (!s.isLive || !s.isActive()) && c.hasUnavailablePartition(record.Name)
			list.Servers = append(list.Servers, info)
		}
		return c.checkReportsComplete()
	})
	slices.SortFunc(list.Servers, func(a, b *pb.ServerInfo) int { return cmp.Compare(a.Name, b.Name) })
	return list, err
}

// countReplacedReplicas returns the count of replicas of the server's earlier stores that have yet to be rebuilt.
func (c *controller) countReplacedReplicas(serverName string) (count uint64) {
	for _, s := range c.servers {
		if s.Record.State == pb.ServerState_SERVER_STATE_REPLACED && s.Record.Name == serverName {
			count += uint64(len(s.Partitions))
		}
	}
	return count
}

func (m *manager) getStatus(context.Context, *rpc.Peer, *pb.Empty) (*pb.ClusterStatus, error) {
	status, caughtUpIDs := &pb.ClusterStatus{ClusterId: m.node.Store.ClusterID()}, m.listCaughtUpManagers()
	return status, m.withController(func(c *controller) error {
		if err := c.checkReportsComplete(); err != nil {
			return err
		}
		status.Managers, status.ClusterVersion = m.describeManagers(c, caughtUpIDs), c.state.Counters.ClusterVersion
		status.ServerCount, status.FileSystemCount = uint64(len(c.state.ServersByName)), uint64(len(c.fileSystems))
		for _, stored := range c.state.ServersByName {
			if c.servers[stored.Record.StoreId].isLive {
				status.LiveServerCount++
				status.DeletingReplicaCount += uint64(len(stored.Deletions))
			}
			if stored.Record.State != pb.ServerState_SERVER_STATE_ACTIVE {
				status.DrainingServerCount++
			}
		}
		for _, f := range c.fileSystems {
			status.InodeCount += f.inodeCount
			status.SizeBytes += f.sizeBytes
			status.RequestsPerSecond += float64(f.load)
		}
		c.describeOutages(status)
		for _, p := range c.partitions {
			c.countPartition(status, p)
		}
		status.StorageFailures = c.storageFailures.listReports(c.clock.Now())
		status.ClientRules = c.describeClientRules()
		status.ColocatedPartitionCount = c.countColocatedPartitions()
		return nil
	})
}

func (c *controller) countPartition(status *pb.ClusterStatus, p *partition) {
	status.PartitionCount++
	if p.isCreating() {
		status.CreatingPartitionCount++
		return
	}
	if c.isUnavailable(p) {
		status.UnavailablePartitionCount++
	} else if p.report.GetAssignmentVersion() == 0 { // Its leader has yet to apply the range, so it has no inode.
		status.CreatingPartitionCount++
	}
	if p.record.UncheckedRecoveryVersion != 0 {
		status.UncheckedPartitionCount++
	}
	if !c.isFullyReplicated(p) {
		status.UnderReplicatedPartitionCount++
		if p.record.IsRoot && c.lacksSpaceForRepair(p) {
			status.StalledRootRepairCount++
		}
	}
	if p.isMoving() {
		status.MovingPartitionCount++
	}
}

// lacksSpaceForRepair is false without any further server, since a root partition then shrinks to three replicas.
func (c *controller) lacksSpaceForRepair(p *partition) bool {
	hasFullServer := false
	for _, s := range c.servers {
		if !s.isActive() || !s.isLive || state.FindStore(p.record.Group, s.getID()) != nil {
			continue
		}
		if !s.isMemoryHigh() && !s.isDiskFull {
			return false
		}
		hasFullServer = true
	}
	liveCount, _ := c.countLiveVoters(p, 0)
	return hasFullServer && !p.isMoving() && liveCount < c.placement.GetReplicationFactor(true)
}

// countColocatedPartitions returns pb.ClusterStatus.ColocatedPartitionCount.
func (c *controller) countColocatedPartitions() (count uint64) {
	const maxSearchCount = 256 // Each search reads every server. The sweep queues the partitions that this limit omits.
	canImprove := false
	for _, s := range c.servers { // A server that has just returned is no target yet.
		canImprove = canImprove || s.isActive() && (!s.isLive || s.isDead)
	}
	for _, p := range c.partitions {
		if liveCount, voterCount := c.countLiveVoters(p, 0); p.isCreating() || liveCount < voterCount {
			continue
		}
		var storeIDs []uint64
		for _, voter := range state.ListVoters(p.record.Group) {
			storeIDs = append(storeIDs, voter.StoreId)
		}
		if p.record.OutgoingReplicaId != 0 && len(storeIDs)%2 == 0 { // The newest voter helps only after that removal.
			storeIDs = storeIDs[:len(storeIDs)-1]
		}
		if !c.placement.HasUnusedDomain(storeIDs) {
			continue
		}
		if count++; !canImprove && (count <= maxSearchCount || p.isQueued || p.isMoving()) {
			_, canImprove = c.placement.ImproveDiversity(storeIDs)
		}
	}
	if !canImprove {
		return 0
	}
	return count
}

func (m *manager) setServerState(ctx context.Context, _ *rpc.Peer, request *pb.ServerStateRequest) (*pb.Empty, error) {
	if request.State > pb.ServerState_SERVER_STATE_REMOVING {
		return nil, fmt.Errorf("%w: a server cannot be set to state %v", state.ErrInvalid, request.State)
	}
	change := &pb.ServerStateChange{State: request.State, RequestId: request.RequestId}
	err := m.withController(func(c *controller) error {
		if stored := c.state.ServersByName[request.Name]; stored != nil {
			change.StoreId = stored.Record.StoreId
			return nil
		}
		for _, stored := range c.state.Servers {
			if stored.Record.Name == request.Name && request.State == pb.ServerState_SERVER_STATE_REMOVING {
				return nil // a retry of a removal that has finished
			}
		}
		return fmt.Errorf("server %.255q %w", request.Name, state.ErrNotFound)
	})
	if err == nil && change.StoreId != 0 {
		err = m.commitCommands(ctx, &pb.ManagerCommand{Operation: &pb.ManagerCommand_SetServerState{SetServerState: change}})
	}
	if err != nil {
		return nil, err
	}
	return &pb.Empty{}, m.waitForCatalog(ctx, request.RequestId, audienceQuorum)
}

// listStrayReplicas pages by store id.
func (m *manager) listStrayReplicas(_ context.Context, _ *rpc.Peer, request *pb.PageRequest) (*pb.StrayReplicaList, error) {
	list := new(pb.StrayReplicaList)
	return list, m.withController(func(c *controller) error {
		for _, storeID := range slices.Sorted(maps.Keys(c.servers)) {
			if len(list.Replicas) >= pageLength {
				list.NextId = storeID
				break
			}
			s := c.servers[storeID]
			if storeID < request.FirstId || !s.isLive {
				continue
			}
			for partitionID, replicaID := range s.hosted {
				if _, isAssigned := s.Partitions[partitionID]; !isAssigned && s.Deletions[partitionID] < replicaID {
					list.Replicas = append(list.Replicas, &pb.StrayReplica{ServerName: s.Record.Name, PartitionId: partitionID, ReplicaId: replicaID})
				}
			}
		}
		return c.checkReportsComplete()
	})
}
