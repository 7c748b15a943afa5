package partition

import (
	"cmp"
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// maxWatchedNames bounds a nameWatchTable. It is part of the log's semantics.
const maxWatchedNames = 16384

// anyNameHash stands for every name of an inode in the replicated table, from version 4 on.
const anyNameHash = 0

type nameWatchKey struct {
	number   uint64
	nameHash uint32
}

// nameWatchTable evaluates pb.NameCondition: that an inode has not lost a name after a log index. Every removal of a
// name has a step in the inode's partition, wherever the dentry is. A condition may fail although the name is intact.
// The name is then watched, so the client's next attempt fails only for a removal of that name.
type nameWatchTable struct {
	// lastRemovalIndex is an upper bound for the last removal of any name.
	lastRemovalIndex uint64
	// removalIndexes holds a lower upper bound for each watched name.
	removalIndexes map[nameWatchKey]uint64
}

// recordRemoval takes the step that removes a name. That of a coordinator of release d5f92b9 has no name.
func (t *nameWatchTable) recordRemoval(step *pb.Step, index uint64) {
	t.lastRemovalIndex = index
	if len(step.Name) == 0 {
		t.removalIndexes = nil
	} else if len(t.removalIndexes) > 0 {
		nameHash := uint32(inode.HashName(step.Name))
		deleteFromMap(&t.removalIndexes, nameWatchKey{step.Inode, nameHash})
		deleteFromMap(&t.removalIndexes, nameWatchKey{step.Inode, nameHash ^ step.Type}) // Type is inode.HashParent here.
	}
}

// checkCondition reports whether condition holds for numbers, which are parallel to its name hashes.
func (t *nameWatchTable) checkCondition(condition *pb.NameCondition, numbers ...uint64) bool {
	if condition.ObservedIndex >= t.lastRemovalIndex {
		return true
	}
	isSatisfied := len(numbers) == len(condition.NameHashes)
	for index := range min(len(numbers), len(condition.NameHashes)) {
		key := nameWatchKey{numbers[index], condition.NameHashes[index]}
		removalIndex, isWatched := t.removalIndexes[key]
		if !isWatched {
			if len(t.removalIndexes) >= maxWatchedNames {
				t.removalIndexes = nil
			}
			putInMap(&t.removalIndexes, key, t.lastRemovalIndex)
		}
		isSatisfied = isSatisfied && isWatched && condition.ObservedIndex >= removalIndex
	}
	return isSatisfied
}

func (t *nameWatchTable) encodeWatches() (watches []*pb.StoredNameWatch) {
	for key, index := range t.removalIndexes {
		watches = append(watches, &pb.StoredNameWatch{Inode: key.number, NameHash: key.nameHash, RemovalIndex: index})
	}
	slices.SortFunc(watches, func(a, b *pb.StoredNameWatch) int {
		return cmp.Or(cmp.Compare(a.Inode, b.Inode), cmp.Compare(a.NameHash, b.NameHash))
	})
	return watches
}

func (p *Partition) restoreNameWatches(state *pb.PartitionCheckpoint) {
	p.mutationWatches.lastRemovalIndex, p.readWatches.lastRemovalIndex = state.LastNameRemovalIndex, state.AppliedIndex
	for _, watch := range state.NameWatches {
		putInMap(&p.mutationWatches.removalIndexes, nameWatchKey{watch.Inode, watch.NameHash}, watch.RemovalIndex)
	}
}

func (p *Partition) recordNameRemoval(step *pb.Step, index uint64) {
	p.readWatches.recordRemoval(step, index)
	p.recordFormerAttributes(step, index)
	if p.mutationWatches.lastRemovalIndex != 0 {
		p.mutationWatches.recordRemoval(step, index)
	}
	if p.version >= pb.CommandVersion_COMMAND_VERSION_4 {
		deleteFromMap(&p.mutationWatches.removalIndexes, nameWatchKey{step.Inode, anyNameHash})
	}
}

// checkMutationCondition reports whether the mutation may apply. The replicated table starts at the first condition in
// the log, since a replica that ran release d5f92b9 has not recorded earlier removals.
func (p *Partition) checkMutationCondition(entry Entry, mutation *pb.Mutation) bool {
	return mutation.Condition == nil || p.checkCommandCondition(entry, mutation.Condition, mutation.Inode)
}

func (p *Partition) checkCommandCondition(entry Entry, condition *pb.NameCondition, number uint64) bool {
	p.mutationWatches.lastRemovalIndex = cmp.Or(p.mutationWatches.lastRemovalIndex, entry.Index)
	return p.isIndexApplied(condition) && p.mutationWatches.checkCondition(condition, number)
}

func (p *Partition) checkReadCondition(read *pb.Read) bool {
	if read.Condition == nil {
		return true
	}
	if !p.isIndexApplied(read.Condition) {
		return false
	}
	p.readWatchMutex.Lock()
	defer p.readWatchMutex.Unlock()
	if read.Kind == pb.ReadKind_READ_KIND_GET_MANY_ATTRIBUTES {
		return p.readWatches.checkCondition(read.Condition, read.Inodes...)
	}
	return p.readWatches.checkCondition(read.Condition, read.Inode)
}

// isIndexApplied is false for an index of a log that a recovery has shortened. The refusal gives the client a valid one.
func (p *Partition) isIndexApplied(condition *pb.NameCondition) bool {
	return condition.ObservedIndex <= p.appliedIndex
}
