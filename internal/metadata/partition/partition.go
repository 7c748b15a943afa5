// Package partition is the replicated state machine of one inode range: its allocation cursor, its tables,
// the sessions that make mutations apply at most once, and both sides of two-phase commit.
//
// The package is pure. Time and settings reach it only inside log entries, so replay gives the same state
// under any later configuration. Readers may run concurrently; Apply and Snapshot need exclusion.
package partition

import (
	"cmp"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// fullFactor is the multiple of the byte threshold at which the inodes of new files overflow to other partitions.
// It applies to the inode threshold too, unless the assignment has an overflow_factor.
const fullFactor = 4

// Partition is the state of one replica.
type Partition struct {
	tables *namespace.Tables
	// assignment is nil until the partition has a range.
	assignment   *pb.PartitionAssignment
	nextInode    uint64
	isSealed     bool
	appliedIndex uint64
	firstTerm    uint64
	// version is the highest of an applied command.
	version pb.CommandVersion
	// generations is sorted, and its elements are immutable.
	generations []*pb.StoredGeneration
	// flushedRecoveryCount is the count of recoveries at the last revocation of all edges.
	flushedRecoveryCount uint64
	sessions             sessionTable
	intents              map[TransactionKey]*pb.Intent
	locks                lockTable
	decisions            map[TransactionKey][]*pb.Participant
	nameFilters          map[uint64]inode.NameFilter // by directory
	withheldKeys         map[dentryKey]uint64        // with the index of the entry
	// withheldAges has lower bounds of the time for which keys have been withheld.
	withheldAges map[dentryKey]time.Duration
	// freeze is nil unless the partition is frozen.
	freeze     *pb.Freeze
	freezeTime int64
	// isLoading is true until the range has been loaded from a dump.
	isLoading bool
	// quotaThreshold is the lowest inode count that would exceed the quota of the file system, or zero.
	quotaThreshold uint64
	grantUsage     grantUsage
	// maxSizeBytes is the size from which dentries must not grow, or zero.
	maxSizeBytes uint64
	// mutationWatches is replicated. readWatches is local to the replica, and concurrent readers hold readWatchMutex.
	mutationWatches, readWatches nameWatchTable
	readWatchMutex               sync.Mutex
	// removalHistory is nil unless listings use it. It is locked like readWatches.
	removalHistory *removalHistory
}

// New returns a partition without a range.
func New() *Partition { return &Partition{tables: namespace.NewTables()} }

// Free releases the memory of the tables. The partition then has no range.
func (p *Partition) Free() {
	p.tables.Free()
	*p = Partition{tables: namespace.NewTables()}
}

// AppliedIndex returns the index of the last applied entry.
func (p *Partition) AppliedIndex() uint64 { return p.appliedIndex }

// FirstTerm returns the term of the entry that gave the partition its range. No leader of an earlier term
// can have served a request.
func (p *Partition) FirstTerm() uint64 { return p.firstTerm }

// Owns reports whether the partition answers for an inode number.
func (p *Partition) Owns(number uint64) bool {
	return number >= p.assignment.GetStart() && number < p.assignment.GetAllocationLimit()
}

// CheckOwnership returns the refusal for a request about number, or Done.
func (p *Partition) CheckOwnership(number uint64) Disposition {
	switch {
	case p.assignment == nil || p.isLoading:
		return NoRange
	case p.Owns(number):
		return Done
	default:
		// A tail may not know yet that it was capped, so a number past its limit is never reported as absent.
		return Redirect
	}
}

// IsDirectory reports whether number is a directory of the partition, regardless of intents.
func (p *Partition) IsDirectory(number uint64) bool {
	attributes, found := p.tables.GetInode(number)
	return found && attributes.IsDirectory()
}

// HasNumbers reports whether the range has an unused inode number.
func (p *Partition) HasNumbers() bool { return p.nextInode < p.assignment.GetAllocationLimit() }

// GetState returns what the partition accepts.
func (p *Partition) GetState() pb.PartitionState {
	switch {
	case p.assignment == nil || p.isLoading:
		return pb.PartitionState_PARTITION_STATE_CREATING
	case !p.HasNumbers() || p.reachesThreshold(p.tables.InodeCount()/cmp.Or(p.assignment.OverflowFactor, fullFactor), p.tables.SizeBytes()/fullFactor):
		return pb.PartitionState_PARTITION_STATE_FULL
	case p.isSealed:
		return pb.PartitionState_PARTITION_STATE_SEALED
	default:
		return pb.PartitionState_PARTITION_STATE_OPEN
	}
}

// GetReport describes the state for the manager.
func (p *Partition) GetReport() *pb.PartitionReport {
	return p.reportGrant(&pb.PartitionReport{
		AssignmentVersion: p.assignment.GetVersion(), State: p.GetState(), NextInode: p.nextInode,
		InodeCount: p.tables.InodeCount(), DentryCount: p.tables.DentryCount(), SizeBytes: p.tables.SizeBytes(),
		ClientRulesVersion: p.assignment.GetClientRules().GetVersion(),
	})
}

func (p *Partition) reachesThreshold(inodeCount, sizeBytes uint64) bool {
	inodeThreshold, byteThreshold := p.assignment.GetThresholdInodes(), p.assignment.GetThresholdBytes()
	return inodeThreshold != 0 && inodeCount >= inodeThreshold || byteThreshold != 0 && sizeBytes >= byteThreshold
}

// updateSeal seals the partition at the threshold, and unseals it below half of the threshold.
func (p *Partition) updateSeal() {
	factor := uint64(1)
	if p.isSealed {
		factor = 2
	}
	p.isSealed = p.reachesThreshold(factor*p.tables.InodeCount(), factor*p.tables.SizeBytes())
}

func (p *Partition) allocateInode(entry Entry, command *pb.PartitionCommand) uint64 {
	p.recordGeneration(entry, command)
	p.nextInode++
	return p.nextInode - 1
}

func (p *Partition) applyAssignment(entry Entry, command *pb.PartitionCommand) {
	assignment, current := command.Assignment, p.assignment
	if assignment.Version <= current.GetVersion() || assignment.Start == 0 || current != nil && assignment.Start != current.Start {
		return
	}
	p.assignment = assignment.CloneVT()
	p.assignment.AllocationLimit = min(max(assignment.AllocationLimit, current.GetAllocationLimit()), inode.MaxNumber)
	p.configureTables()
	if p.version >= pb.CommandVersion_COMMAND_VERSION_4 && assignment.UncheckedRecoveryVersion == 0 {
		p.tables.PurgeDisabledTrash()
	}
	if assignment.UncheckedRecoveryVersion > current.GetUncheckedRecoveryVersion() {
		p.withheldAges = nil // The lost log may have released the keys.
		p.tables.StartHistory(getRandom(entry, command))
	} else if current == nil && assignment.AllocationFloor > assignment.Start && p.version >= pb.CommandVersion_COMMAND_VERSION_4 {
		p.tables.StartHistory(getRandom(entry, command)) // The partition restarts empty, and the storage has the objects of its files.
	}
	// The survivor of a recovery never receives the rest of a load, and its inodes may lack their values.
	isLoadLost := p.isLoading && assignment.UncheckedRecoveryVersion != 0
	if isLoadLost {
		p.tables.Free()
	}
	if current == nil || isLoadLost {
		p.firstTerm, p.nextInode, p.isLoading = entry.Term, assignment.Start, assignment.AwaitsLoad
		if assignment.Start == inode.Root && !p.isLoading {
			p.tables.CreateRoot(assignment.RootUid, assignment.RootGid, entry.Time)
			p.allocateInode(entry, command)
		}
	}
	p.nextInode = max(p.nextInode, assignment.AllocationFloor)
	if assignment.InodeQuota != current.GetInodeQuota() {
		p.quotaThreshold = 0
	}
	if assignment.ThresholdInodes != current.GetThresholdInodes() || assignment.ThresholdBytes != current.GetThresholdBytes() {
		p.isSealed = false
	}
}
