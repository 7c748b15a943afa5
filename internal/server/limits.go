package server

import (
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// maxResultsWhenExhausted bounds the stored results of a partition that has stopped growing.
	maxResultsWhenExhausted = 65536
)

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
