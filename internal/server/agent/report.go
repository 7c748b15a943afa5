package agent

import (
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

// maxReports keeps a heartbeat within a frame.
const maxReports = 2048

// replicaState is what the reporter knows about a local replica.
type replicaState struct {
	group      *multiraft.Group
	fileSystem *FileSystem
	scanCount  uint64
	// sent is the last report, with its group, or nil if the manager has none.
	sent *pb.ReplicaReport

	// The request count at the last periodic scan, and the rate since the one before. A change of isLeading restarts both.
	isLeading    bool
	requestCount uint64
	sampleTime   time.Duration
	requestRate  float32
}

// reporter finds what has changed since the last heartbeat.
type reporter struct {
	agent    *Agent
	replicas map[uint64]*replicaState
	// replicaCounts has the file systems of the replicas.
	replicaCounts map[*FileSystem]int
	scanCount     uint64
	// isHeartbeatDue makes a changed inode count worth a report, in a file system with a quota.
	isHeartbeatDue bool
}

func newReporter(agent *Agent) reporter {
	return reporter{agent: agent, replicas: map[uint64]*replicaState{}, replicaCounts: map[*FileSystem]int{}}
}

func (r *reporter) forgetBaseline() {
	for _, replica := range r.replicas {
		replica.sent = nil
	}
}

// collectChanges returns a heartbeat with the changed reports, and treats them as sent. A change
// of only the counters is reported only if isPeriodic is set.
func (r *reporter) collectChanges(now time.Duration, isPeriodic bool) *pb.ServerHeartbeat {
	heartbeat := new(pb.ServerHeartbeat)
	r.scanCount++
	for _, group := range r.agent.Host.Groups() {
		replica := r.trackReplica(group)
		if len(heartbeat.Reports) == maxReports {
			heartbeat.HasMore = true
		} else if report := r.reportChange(replica, now, isPeriodic); report != nil {
			heartbeat.Reports = append(heartbeat.Reports, report)
		}
	}
	for id, replica := range r.replicas {
		if replica.scanCount != r.scanCount {
			heartbeat.Reports = append(heartbeat.Reports, &pb.ReplicaReport{PartitionId: id})
			delete(r.replicas, id)
			if r.replicaCounts[replica.fileSystem]--; r.replicaCounts[replica.fileSystem] == 0 {
				delete(r.replicaCounts, replica.fileSystem)
				replica.fileSystem.release()
			}
		}
	}
	return heartbeat
}

func (r *reporter) trackReplica(group *multiraft.Group) *replicaState {
	replica := r.replicas[group.ID()]
	if replica == nil {
		var identity pb.PartitionIdentity
		if err := identity.UnmarshalVT(group.Status().Descriptor.GetContext()); err != nil {
			r.agent.Node.Logger.Error("cannot decode the identity of a partition", "partition_id", group.ID(), "error", err)
		}
		replica = &replicaState{fileSystem: r.agent.GetFileSystem(identity.FileSystemId)}
		replica.fileSystem.name.Store(&identity.FileSystemName)
		r.replicas[group.ID()] = replica
		r.replicaCounts[replica.fileSystem]++
	}
	replica.group, replica.scanCount = group, r.scanCount
	return replica
}

// hasLiveMajority is needed because an idle leader does not notice by itself that it has lost its majority.
func (r *reporter) hasLiveMajority(descriptor *pb.GroupDescriptor, laggingIDs []uint64) bool {
	host := r.agent.Host
	return multiraft.IsQuorum(descriptor, func(voter *pb.GroupMember) bool {
		return !host.IsPeerDown(voter.StoreId) && !host.IsDiskDown(voter.StoreId) && !slices.Contains(laggingIDs, voter.ReplicaId)
	})
}

// appendUnreachableLearners adds to laggingIDs, without changing it, the learners to which no snapshot can be sent.
func (r *reporter) appendUnreachableLearners(laggingIDs []uint64, descriptor *pb.GroupDescriptor) []uint64 {
	for _, member := range descriptor.Members {
		if member.IsLearner && r.agent.Host.IsPeerDown(member.StoreId) {
			laggingIDs = append(slices.Clip(laggingIDs), member.ReplicaId)
		}
	}
	return laggingIDs
}

// reportChange returns nil if the manager's knowledge of the replica is good enough.
func (r *reporter) reportChange(replica *replicaState, now time.Duration, isPeriodic bool) *pb.ReplicaReport {
	group, sent := replica.group, replica.sent
	status, laggingIDs := group.Status(), group.ListLaggingVoters()
	var partition *pb.PartitionReport
	if status.IsServing && r.hasLiveMajority(status.Descriptor, laggingIDs) {
		partition = r.agent.Partitions.GetReport(group.ID())
	}
	if isLeading := partition != nil; isLeading != replica.isLeading {
		replica.isLeading, replica.sampleTime, replica.requestRate = isLeading, 0, 0
	}
	if isPeriodic || replica.sampleTime == 0 {
		replica.sampleRate(now, r.agent.Partitions.GetRequestCount(group.ID()))
	}
	if partition == nil {
		failureCount := group.GetFailureCount()
		if sent.GetReplicaId() == group.ReplicaID() && sent.Term == 0 && sent.FailureCount == failureCount && sent.RequestsPerSecond == replica.requestRate {
			return nil
		}
		replica.sent = &pb.ReplicaReport{PartitionId: group.ID(), ReplicaId: group.ReplicaID(), FailureCount: failureCount, FileSystemId: replica.fileSystem.id,
			RequestsPerSecond: replica.requestRate}
		return replica.sent
	}
	laggingIDs = r.appendUnreachableLearners(laggingIDs, status.Descriptor)
	version := status.Descriptor.ConfigurationVersion
	isSameGroup := sent.GetTerm() == status.Term && sent.Group.ConfigurationVersion == version
	isDurable := version == 1 || (isSameGroup && sent.IsConfigurationDurable) || isConfigurationDurable(group, version)
	isCountDue := r.isHeartbeatDue && replica.fileSystem.GetQuota() != nil &&
		(sent.GetPartition().GetInodeCount() != partition.InodeCount || sent.GetPartition().GetCreationAttemptCount() != partition.CreationAttemptCount)
	if isSameGroup && !isCountDue && sent.IsConfigurationDurable == isDurable && sent.Partition.State == partition.State &&
		sent.Partition.AssignmentVersion == partition.AssignmentVersion && slices.Equal(sent.LaggingReplicaIds, laggingIDs) &&
		(!isPeriodic || (sent.RequestsPerSecond == replica.requestRate && sent.Partition.EqualVT(partition))) {
		return nil
	}
	replica.sent = &pb.ReplicaReport{PartitionId: group.ID(), ReplicaId: group.ReplicaID(), Term: status.Term, Group: status.Descriptor,
		IsConfigurationDurable: isDurable, Partition: partition, RequestsPerSecond: replica.requestRate, LaggingReplicaIds: laggingIDs}
	if !isSameGroup {
		return replica.sent
	}
	return &pb.ReplicaReport{PartitionId: group.ID(), ReplicaId: group.ReplicaID(), Term: status.Term,
		IsConfigurationDurable: isDurable, Partition: partition, RequestsPerSecond: replica.requestRate, LaggingReplicaIds: laggingIDs}
}

func isConfigurationDurable(group *multiraft.Group, version uint64) bool {
	progress := group.GetProgress()
	return progress.IsLeader && progress.Descriptor.ConfigurationVersion == version && progress.IsConfigurationDurable()
}

// sampleRate extends a window that is too short for a meaningful rate.
func (s *replicaState) sampleRate(now time.Duration, requestCount uint64) {
	if s.sampleTime != 0 {
		if now-s.sampleTime < heartbeatInterval/4 {
			return
		}
		s.requestRate = float32(float64(requestCount-min(s.requestCount, requestCount)) / (now - s.sampleTime).Seconds())
	}
	s.sampleTime, s.requestCount = now, requestCount
}

func (r *reporter) listSubscriptions() (subscriptions []*pb.RouteSubscription) {
	for fileSystem := range r.replicaCounts {
		subscriptions = append(subscriptions, &pb.RouteSubscription{FileSystemId: fileSystem.id,
			RouteVersion: fileSystem.GetRoute().Version(), OpenVersion: fileSystem.openVersion,
			DirectoryClientCount: fileSystem.burst.countClients(r.agent.Node.Clock.Now())})
	}
	return subscriptions
}

// refreshEmptyRoutes gets the routes from other servers after a restart while the managers are down.
func (r *reporter) refreshEmptyRoutes() {
	for fileSystem := range r.replicaCounts {
		if fileSystem.GetRoute() == nil || fileSystem.open.Load() == nil {
			fileSystem.startRefresh()
		}
	}
}
