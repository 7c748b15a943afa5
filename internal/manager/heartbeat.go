package manager

import (
	"context"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/route"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	maxConcurrentHeartbeats = 8192
	// updateIntervalPerServer limits the heartbeats that only fetch updates to 4,000 per second in
	// the whole cluster.
	updateIntervalPerServer = 250 * time.Microsecond
	// maxUpdateSize limits the routes and open partitions in one reply, in bytes.
	maxUpdateSize = 2 * route.MaxPageSize
)

// startHeartbeat runs on the connection's goroutine. The handler keeps conn to push to it.
func (m *manager) startHeartbeat(ctx context.Context, conn *rpc.ServerConn, requestID uint64, payload []byte) {
	heartbeat := new(pb.ServerHeartbeat)
	if err := heartbeat.UnmarshalVT(payload); err != nil {
		conn.ReplyError(requestID, err)
		return
	}
	m.recordHeartbeatSender(heartbeat.Server)
	select {
	case m.heartbeats <- struct{}{}:
	default:
		conn.ReplyOverloaded(requestID)
		return
	}
	go func() {
		defer func() { <-m.heartbeats }()
		conn.Reply(requestID, m.serveHeartbeat(ctx, conn, heartbeat))
	}()
}

// waitForHeartbeats fills the semaphore, so that no handler runs or starts afterwards.
func (m *manager) waitForHeartbeats() {
	for range cap(m.heartbeats) {
		m.heartbeats <- struct{}{}
	}
}

func (m *manager) handleServerHeartbeat(ctx context.Context, conn connection, sender *rpc.Peer, heartbeat *pb.ServerHeartbeat) (*pb.ServerHeartbeatResult, error) {
	if err := state.ValidateServer(heartbeat.Server); err != nil {
		return nil, err
	}
	if err := m.observeSequence(sender, heartbeat.Server.StoreId, heartbeat.WalSequence); err != nil {
		return nil, err
	}
	clusterID := m.node.Store.ClusterID()
	for {
		var result *pb.ServerHeartbeatResult
		err := m.withController(func(c *controller) error {
			if err := m.checkGeneration(heartbeat.Term); err != nil {
				return err
			}
			if err := c.checkVersion(heartbeat.Server.StoreId, heartbeat.Server.Name, heartbeat.SupportedVersion); err != nil {
				return err
			}
			isRegistered, err := c.checkRegistration(heartbeat)
			if isRegistered {
				result = c.processHeartbeat(conn, heartbeat)
				result.ClusterId = clusterID
				if !result.NeedsReset {
					result.Catalog = c.collectCatalog(heartbeat.CatalogVersion)
				}
				// A server that reports this catalog must have stopped every replica of a file system that it lacks.
				if s := c.servers[heartbeat.Server.StoreId]; result.Catalog != nil && len(s.Deletions) > maxInstructions {
					result.Instructions = c.collectInstructions(s, maxDeletionsWithCatalog)
				}
				for _, record := range m.listManagers() {
					result.ManagerAddresses = append(result.ManagerAddresses, record.Address)
				}
				if c.hasWork() {
					m.wakeReconciler()
				}
			}
			return err
		})
		if err == nil && result != nil && !result.NeedsReset && heartbeat.FenceUpdate != nil {
			m.updateFences(ctx, heartbeat, result)
		}
		if err == nil && result != nil && heartbeat.CleanShutdown != nil {
			result.IsDiskCurrent, err = m.claimShutdown(ctx, heartbeat)
		}
		if err != nil || result != nil {
			return result, err
		}
		if err := m.registerServer(ctx, conn, heartbeat); err != nil {
			return nil, err
		}
		m.node.Logger.Info("server registered", "server", heartbeat.Server.Name, "address", heartbeat.Server.Address, "store_id", heartbeat.Server.StoreId)
	}
}

// checkRegistration reports whether the sender's record is up to date, and fails if another running
// process has its name or its store. A process at the same address cannot be running any more.
func (c *controller) checkRegistration(heartbeat *pb.ServerHeartbeat) (bool, error) {
	sender := heartbeat.Server
	own := c.servers[sender.StoreId]
	if own != nil && own.IsCurrent() && own.Record.Name == sender.Name && own.Record.Address == sender.Address &&
		own.Record.Zone == sender.Zone && own.Record.Host == sender.Host {
		return true, nil
	}
	conflictingServers := []*server{own}
	if holder := c.state.ServersByName[sender.Name]; holder != nil {
		conflictingServers = append(conflictingServers, c.servers[holder.Record.StoreId])
	}
	for _, conflicting := range conflictingServers {
		if conflicting == nil || conflicting.Record.Address == sender.Address {
			continue
		}
		if c.updateLiveness(conflicting); conflicting.isLive {
			return false, admin.NewError(pb.ManagerCode_MANAGER_CODE_EXISTS,
				"server %q at %s is running with the same name or with a copy of this state directory", conflicting.Record.Name, conflicting.Record.Address)
		}
		if conflicting != own {
			if err := c.checkReportsComplete(); err != nil {
				return false, err
			}
		}
	}
	return false, nil
}

func (c *controller) processHeartbeat(conn connection, heartbeat *pb.ServerHeartbeat) *pb.ServerHeartbeatResult {
	s := c.servers[heartbeat.Server.StoreId]
	result := &pb.ServerHeartbeatResult{Term: c.term, ClusterVersion: c.state.Counters.ClusterVersion}
	isSameRun := heartbeat.RunId == s.runID
	isNext := isSameRun && heartbeat.Sequence == s.sequence+1
	if isLaterReset := heartbeat.IsReset && (!isSameRun || heartbeat.Sequence > s.sequence); !isNext && !isLaterReset {
		result.NeedsReset = true
		return result
	}
	s.conn, s.heartbeatTime, s.runID, s.sequence = conn, c.clock.Now(), heartbeat.RunId, heartbeat.Sequence
	s.inheritedSilence, s.startExpiry = 0, 0
	s.limitUtilizations, result.LimitDivisors = heartbeat.LimitUtilizations, c.limitDivisors
	s.slowness.syncDelay, s.slowness.schedulingDelay, s.slowness.networkDelay = heartbeat.SyncDelay, heartbeat.SchedulingDelay, heartbeat.NetworkDelay
	s.restarts.observeHeartbeat(s.heartbeatTime, !isSameRun, heartbeat.IsLoading)
	s.requested = urgencyInstruction // this reply has everything, so no push is needed
	c.updateLiveness(s)
	s.memory.usage, s.memory.limit, s.memory.report = heartbeat.MemoryUsageBytes, heartbeat.MemoryLimitBytes, heartbeat.Memory
	c.updateMemoryState(s, heartbeat.MemoryState)
	s.isLoading, s.isDiskFull, s.lacksSnapshotMemory = heartbeat.IsLoading, heartbeat.IsDiskFull, heartbeat.LacksSnapshotMemory
	s.catalogVersion, s.syncedCatalogVersion = heartbeat.CatalogVersion, heartbeat.SyncedCatalogVersion
	s.hasQuarantinedStore = len(heartbeat.QuarantinedStoreIds) > 0
	c.updatePlacement(s)
	c.applyReports(s, heartbeat)
	for _, deletion := range heartbeat.CompletedDeletions {
		if scheduled := s.Deletions[deletion.PartitionId]; scheduled != 0 && scheduled <= deletion.ReplicaId {
			s.confirmed[deletion.PartitionId] = confirmation{deletion.ReplicaId, c.clock.Now() + confirmationTimeout}
			c.addCommand(&pb.ManagerCommand{Operation: &pb.ManagerCommand_ConfirmDeletion{
				ConfirmDeletion: &pb.ReplicaDeletion{StoreId: s.getID(), PartitionId: deletion.PartitionId, ReplicaId: deletion.ReplicaId}}})
		}
	}
	result.Instructions = c.collectInstructions(s, maxInstructions)
	if heartbeat.NeedsRecordedReplicas {
		result.RecordedReplicas = c.listRecordedReplicas(s)
	}
	c.observeDirectoryClients(s, heartbeat.Subscriptions)
	result.FileSystems = c.collectUpdates(s, heartbeat.Subscriptions)
	result.UpdateIntervalNanoseconds = int64(c.liveServerCount) * int64(updateIntervalPerServer)
	c.collectMovedStores(result, heartbeat.AddressVersion)
	for _, storeID := range heartbeat.QuarantinedStoreIds {
		if old := c.servers[storeID]; old != nil && c.hasAllReports && c.canReleaseStore(old, s) {
			result.ReleasedStoreIds = append(result.ReleasedStoreIds, storeID)
		}
	}
	s.requested = urgencyNone
	return result
}

// canReleaseStore reports whether successor may delete the quarantined files of old. On a full disk they would block
// the repair that releases them, so it suffices that each partition has a leader and lacks only this replica.
func (c *controller) canReleaseStore(old, successor *server) bool {
	if !successor.isDiskFull {
		return len(old.Partitions) == 0 && c.areAllWhole(successor)
	}
	for _, s := range []*server{old, successor} {
		for id := range s.Partitions {
			p := c.partitions[id]
			if liveCount, _ := p.countVoters(0, c.canReplicaCommit); !p.hasLeader() || liveCount+1 < c.placement.GetReplicationFactor(p.record.IsRoot) {
				return false
			}
		}
	}
	return true
}

func (c *controller) areAllWhole(s *server) bool {
	for id := range s.Partitions {
		if !c.isFullyReplicated(c.partitions[id]) {
			return false
		}
	}
	return true
}

func (c *controller) applyReports(s *server, heartbeat *pb.ServerHeartbeat) {
	if heartbeat.IsReset {
		s.isReported = false
		clear(s.hosted)
		clear(s.failureCounts)
		c.clearFollowerLoads(s)
		for _, p := range s.led {
			c.withdrawLeader(p)
		}
	}
	for _, report := range heartbeat.Reports {
		c.applyReport(s, report)
	}
	if !heartbeat.HasMore && !s.isReported {
		s.isReported, c.reportTime = true, c.clock.Now()
		c.examineServer(s)
	}
}

func (c *controller) applyReport(s *server, report *pb.ReplicaReport) {
	id, p := report.PartitionId, c.partitions[report.PartitionId]
	isChanged := s.hosted[id] != report.ReplicaId || s.failureCounts[id] != report.FailureCount
	if delete(s.failureCounts, id); report.FailureCount != 0 {
		s.failureCounts[id] = report.FailureCount
	}
	if s.hosted[id] = report.ReplicaId; report.ReplicaId == 0 {
		delete(s.hosted, id)
	}
	if p == nil {
		if slices.Contains(c.state.Counters.DeletedFileSystemIds, report.FileSystemId) {
			s.strays[id] = true
		}
		return
	}
	if _, isListed := s.Partitions[id]; !isListed {
		s.strays[id] = false
	}
	load := int64(min(max(report.RequestsPerSecond, 0), 1e9))
	if report.Term == 0 {
		c.storeFollowerLoad(p, s, load)
	} else {
		c.storeFollowerLoad(p, s, 0)
	}
	if c.isLeaderReport(s, p, report) {
		isChanged = isChanged || p.leader != s || report.Group != nil || p.isDurable != report.IsConfigurationDurable ||
			p.report.GetAssignmentVersion() != report.Partition.AssignmentVersion
		if report.Group != nil {
			p.group = report.Group
		}
		if p.term != report.Term {
			p.transferTarget, p.fileSystem.encodedRoute = 0, nil
		}
		if len(p.laggingReplicaIDs) == 0 {
			p.lagStartTime = c.clock.Now()
		}
		p.term, p.isDurable, p.laggingReplicaIDs = report.Term, report.IsConfigurationDurable, report.LaggingReplicaIds
		c.observeDemand(p, s, report.Partition)
		c.storeReport(p, s, report.Partition, load)
		c.countLeader(p)
		c.classifyPartition(p)
	} else if p.leader == s {
		c.startHandover(p)
		c.withdrawLeader(p)
	}
	if isChanged {
		c.changedPartitions[id] = p
	}
}

// isLeaderReport rejects the reports of deposed leaders, and of replicas that a recovery discarded.
func (c *controller) isLeaderReport(s *server, p *partition, report *pb.ReplicaReport) bool {
	if report.Term == 0 || report.Partition == nil {
		return false
	}
	if report.Group == nil {
		return p.leader == s && p.term == report.Term
	}
	version := report.Group.ConfigurationVersion
	return report.Group.GroupId == p.record.Id && version >= p.record.Group.ConfigurationVersion &&
		(report.Term >= p.term || version > p.group.GetConfigurationVersion())
}

func (c *controller) withdrawLeader(p *partition) {
	c.storeReport(p, nil, p.report, 0)
	c.startGrace(p)
	c.countLeader(p)
	c.classifyPartition(p)
}

func (c *controller) collectUpdates(s *server, subscriptions []*pb.RouteSubscription) (updates []*pb.FileSystemUpdate) {
	size := 0
	for _, subscription := range subscriptions {
		f := c.fileSystems[subscription.FileSystemId]
		if f == nil {
			continue
		}
		f.subscribers[s] = struct{}{}
		hasRoute, hasOpen := f.Route.Version() > subscription.RouteVersion, f.openList != nil && f.openList.Version != subscription.OpenVersion
		quota := c.getQuotaState(f)
		if !hasRoute && !hasOpen && quota == nil {
			continue
		}
		update := &pb.FileSystemUpdate{FileSystemId: f.Record.Id, Quota: quota}
		if hasOpen && size < maxUpdateSize {
			update.Open = f.openList
			size += 8 * len(f.openList.PartitionIds)
		}
		if hasRoute && size < maxUpdateSize {
			if page := c.getFirstPage(f, subscription.RouteVersion); page.NextStart == 0 {
				update.Route = page
				size += page.SizeVT()
			}
		}
		update.IsRouteOmitted = hasRoute && update.Route == nil
		updates = append(updates, update)
	}
	return updates
}

func (c *controller) getFirstPage(f *fileSystem, sinceVersion uint64) *pb.RouteDelta {
	if f.lastDelta.GetVersion() != f.Route.Version() || f.lastDelta.SinceVersion != sinceVersion {
		f.lastDelta = f.Route.GetPage(&pb.RouteRequest{FileSystemId: f.Record.Id, SinceVersion: sinceVersion})
		c.addLeaderHints(f.lastDelta)
	}
	return f.lastDelta
}

func (c *controller) collectMovedStores(result *pb.ServerHeartbeatResult, sinceVersion uint64) {
	if result.AddressVersion = c.state.Counters.AddressVersion; result.AddressVersion <= sinceVersion {
		return
	}
	for _, stored := range c.state.ServersByName {
		if record := stored.Record; record.AddressVersion > sinceVersion {
			result.MovedStores = append(result.MovedStores, &pb.GroupMember{StoreId: record.StoreId, Address: record.Address})
		}
	}
}
