package server

import (
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// The percentages of the memory limit at which a server takes no new replicas or directories, and at which
	// its partitions stop growing. The rest is for requests, snapshots and checkpoints.
	highMemoryPercent      = 80
	exhaustedMemoryPercent = 90
	// lowMemoryPercent is where the trash of a server's partitions shrinks.
	lowMemoryPercent = 75
	// criticalMemoryPercent is where the dentries of renames and mkdirs stop growing too.
	criticalMemoryPercent = 95
	// cutEvictionPercent is where a server drops the snapshots of dumps and checks.
	cutEvictionPercent = 99
	// memoryHysteresisPercent is how far the usage must fall below a level to leave it.
	memoryHysteresisPercent = 3
	// maxResultsWhenExhausted bounds the stored results of a partition that has stopped growing.
	maxResultsWhenExhausted = 65536
)

// getMemoryState classifies usage, in bytes, given the previous state.
func getMemoryState(usage, limit uint64, previous pb.MemoryState) pb.MemoryState {
	reaches := func(state pb.MemoryState, percent float64) bool {
		if previous >= state {
			percent -= memoryHysteresisPercent
		}
		return float64(usage) >= float64(limit)*percent/100
	}
	switch {
	case reaches(pb.MemoryState_MEMORY_STATE_EXHAUSTED, exhaustedMemoryPercent):
		return pb.MemoryState_MEMORY_STATE_EXHAUSTED
	case reaches(pb.MemoryState_MEMORY_STATE_HIGH, highMemoryPercent):
		return pb.MemoryState_MEMORY_STATE_HIGH
	default:
		return pb.MemoryState_MEMORY_STATE_NORMAL
	}
}

// checkMemory tells the peers and the managers when the server's memory state has changed, and then
// renews the growth budget.
func (s *server) checkMemory() {
	if s.config.MemoryLimit == 0 {
		return
	}
	usage, err := s.config.GetMemoryUsage()
	defer s.admission.admittedBytes.Store(0)
	if err != nil {
		return
	}
	s.agent.SetMemoryUsage(usage, s.config.MemoryLimit)
	exhaustedUsage := int64(s.config.MemoryLimit / 100 * exhaustedMemoryPercent)
	s.host.SetAvailableMemory(exhaustedUsage-int64(usage), int64(s.config.MemoryLimit)-exhaustedUsage)
	s.host.SetMemoryLow(usage >= s.config.MemoryLimit/100*lowMemoryPercent)
	s.host.SetMemoryCritical(usage >= s.config.MemoryLimit/100*criticalMemoryPercent)
	if count := s.cuts.evictAtUsage(usage, s.config.MemoryLimit/100*cutEvictionPercent); count > 0 {
		s.node.Logger.Warn("dropped the snapshots of a dump or fsck at the memory limit", "snapshot_count", count, "usage_bytes", usage)
	}
	previous := s.agent.GetMemoryState()
	state := getMemoryState(usage, s.config.MemoryLimit, previous)
	if state == previous {
		return
	}
	s.node.Logger.Warn("memory state changed", "state", state, "usage_bytes", usage, "limit_bytes", s.config.MemoryLimit)
	s.host.SetMemoryExhausted(state == pb.MemoryState_MEMORY_STATE_EXHAUSTED)
	s.admission.isMemoryHigh.Store(state >= pb.MemoryState_MEMORY_STATE_HIGH)
	s.agent.SetMemoryState(state)
}

// exceedsSessionMemory reports whether the leader must refuse a mutation before it proposes it. ENOSPC does not
// stop the growth of sessions, because it is a stored result too. The mutations that continue at the
// memory limit have twice the bounds, so that refused ones cannot block them.
func (r *replica) exceedsSessionMemory(session *pb.Session, mutation *pb.Mutation) bool {
	partitionCount, factor := r.getStatus().storedResultCount, 2
	if partitionCount <= partition.MaxStoredResults {
		return false
	}
	if kind := mutation.Kind; kind == pb.MutationKind_MUTATION_KIND_CREATE || kind == pb.MutationKind_MUTATION_KIND_LINK ||
		kind == pb.MutationKind_MUTATION_KIND_SET_XATTR || len(mutation.Change.GetLayout()) > 0 {
		factor = 1
	}
	a := r.server.admission
	exceedsBudget := a.isMemoryHigh.Load() && a.storedResultCount.Load() >= int64(factor)*a.storedResultBudget
	if !exceedsBudget && (partitionCount < factor*maxResultsWhenExhausted || !r.group.IsMemoryExhausted()) {
		return false
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.state.AddsResult(session)
}

// attachDentryBound bounds what command adds to the dentries of servers at criticalMemoryPercent. A move from a
// partition with a replica on each of them adds only the difference.
func (r *replica) attachDentryBound(command *pb.PartitionCommand) {
	storeIDs := r.group.ListMemoryCriticalStores()
	command.BoundsDentryGrowth = len(storeIDs) > 0
	if command.Prepare == nil {
		return
	}
	for _, storeID := range storeIDs {
		source := r.fileSystem.routes.GetRoute().GetPartition(command.Prepare.Id.GetCoordinator())
		if !slices.ContainsFunc(source.GetReplicas(), func(replica *pb.GroupMember) bool { return replica.StoreId == storeID }) {
			command.Prepare.FreedDentryBytes = 0
		}
	}
}

// maxExemptLayoutSize bounds the layout that a file which is open for writing can get at the memory limit.
const maxExemptLayoutSize = 32

// attachLimits puts what the leader knows about the quota and the memory of the replicas into a command, so
// that every replica decides alike. It reports whether the partition is going to refuse the command's inode
// or link, in which case no other partition should be asked.
func (r *replica) attachLimits(command *pb.PartitionCommand) (isRefused bool) {
	// A change of attributes without a layout adds at most the discarded range, which is one small value per file.
	// So is the layout with which a mount commits the writes to an open file.
	change := command.Mutation.GetChange()
	isCommit := change.GetFields()&uint32(pb.AttributeField_ATTRIBUTE_FIELD_OPEN_FOR_WRITE) != 0 && len(change.GetLayout()) <= maxExemptLayoutSize
	isExempt := command.Mutation.GetKind() == pb.MutationKind_MUTATION_KIND_SET_ATTRIBUTES && (len(change.GetLayout()) == 0 || isCommit)
	// The repair of a surplus name adds nothing, and deletions wait for it.
	command.IsMemoryExhausted = r.group.IsMemoryExhausted() && !isExempt && !command.Mutation.GetRepairsSurplusName()
	r.attachDentryBound(command)
	isCreation := command.Mutation.GetKind() == pb.MutationKind_MUTATION_KIND_CREATE
	// A new directory may go to another partition, which costs this one only a dentry.
	isRefused = command.IsMemoryExhausted && (command.Mutation.GetKind() == pb.MutationKind_MUTATION_KIND_LINK ||
		isCreation && inode.TypeOf(command.Mutation.Mode) != inode.TypeDirectory)
	if !isCreation && command.Prepare == nil && command.Mutation.GetTrashSequence() == 0 {
		return isRefused
	}
	isOverQuota := r.attachQuotaThreshold(command)
	return isRefused || isCreation && isOverQuota
}
