package partition

import (
	"slices"
	"sort"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// expiredRowsPerCommand bounds COMMAND_KIND_DELETE_EXPIRED_INODES. It is part of the log's semantics.
	expiredRowsPerCommand = 1024
)

// recordGeneration precedes an allocation. A cluster that was restored from a copy issues numbers again, but only in a
// later term, and so with another generation.
func (p *Partition) recordGeneration(entry Entry, command *pb.PartitionCommand) {
	count := len(p.generations)
	if p.version >= pb.CommandVersion_COMMAND_VERSION_3 && (count == 0 || p.generations[count-1].Term != entry.Term) {
		// Snapshots share the slice.
		p.generations = append(slices.Clip(p.generations), &pb.StoredGeneration{FirstInode: p.nextInode, Generation: getRandom(entry, command), Term: entry.Term})
	}
}

// getGeneration returns zero for an owned number that has not been issued.
func (p *Partition) getGeneration(number uint64) uint64 {
	if number >= p.nextInode {
		return 0
	}
	index := sort.Search(len(p.generations), func(index int) bool { return p.generations[index].FirstInode > number })
	if index == 0 {
		return inode.InitialGeneration
	}
	return p.generations[index-1].Generation
}

// HasGeneration reports whether a request for an owned number may proceed with this generation. For a generation that a
// client has read, the result never changes.
func (p *Partition) HasGeneration(number, generation uint64) bool {
	return generation == 0 || generation == p.getGeneration(number)
}

// HasGenerations is HasGeneration for the inode of mutation, and for its operand if the partition owns that.
func (p *Partition) HasGenerations(mutation *pb.Mutation) bool {
	operand := namespace.GetOperand(mutation)
	return p.HasGeneration(mutation.Inode, mutation.Generation) && (p.HasGeneration(operand, mutation.OperandGeneration) || !p.Owns(operand))
}

// getRandom covers a command of version 2 too, which a leader with an outdated cluster version can still propose.
func getRandom(entry Entry, command *pb.PartitionCommand) uint64 {
	return namespace.DeriveRandom(command.Random, entry.Index, entry.Term, uint64(entry.Time))
}

func (p *Partition) describeContents(number uint64) *pb.ContentsView {
	contents := p.tables.DescribeContents(number)
	contents.Generation = p.getGeneration(number)
	return contents
}

// completeContents adds the contents to the response of a read that has succeeded, if it asks for them.
func (p *Partition) completeContents(read *pb.Read, response *pb.Response) {
	switch {
	case response.Errno != 0:
	case response.Contents != nil:
		response.Contents.Generation = p.getGeneration(read.Inode)
	case read.IncludesContents && len(response.Attributes) > 0:
		response.Contents = p.describeContents(response.Inode)
	}
}

// HasRemovedInodes reports whether the session epoch must keep advancing, so that removed inodes and snapshots expire.
func (p *Partition) HasRemovedInodes() bool {
	return p.tables.HasRemovedInodes() || p.hasUnsettledSnapshot()
}

// HasExpiredInodes reports whether a command of COMMAND_KIND_DELETE_EXPIRED_INODES is due.
func (p *Partition) HasExpiredInodes(purgedTrashSequence uint64) bool {
	return p.tables.HasExpiredInodes() || p.tables.HasExpiredTrash(p.getTrashExpiry(purgedTrashSequence)) || p.tables.HasDeletedSnapshot()
}
