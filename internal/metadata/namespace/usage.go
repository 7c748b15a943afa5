package namespace

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// The usage of a directory is the sum of the local inodes that are charged to it, and of the last report of each source: a
// subdirectory, or another partition with inodes that are charged to it. Reports are absolute, so they may be repeated. The
// subdirectories themselves are counted from its link count, so an empty one needs no report.
//
//	tableUsage:        directory -> usageRow; for a directory of another partition, that of the local inodes
//	tableUsageSources: directory, source -> Usage
//	tableUsageChanges: directory, former parent or zero -> uvarint: the sequence of the change that has yet to be reported, Usage: released
//	tableUsageSenders: start of a partition -> uvarint: the highest sequence of its reports
//
// A Usage of zero has no row. The reach and the released amounts serve the audits of quotaaudit.go. journal/usage-and-quotas.md has the reasons.

const (
	// partitionSourceBit tells the start of a partition from a subdirectory. No inode number has it.
	partitionSourceBit = 1 << 63
	// maxLocalAncestors bounds each walk along parent pointers, which a recovery can leave with a cycle.
	maxLocalAncestors = (inode.MaxPathLength + 1) / 2
)

// Usage is a sum of sizes, which stops at math.MaxUint64, and a count of inodes. A difference wraps around.
type Usage struct{ Bytes, InodeCount uint64 }

func (u Usage) add(other Usage) Usage {
	return Usage{u.Bytes + other.Bytes, u.InodeCount + other.InodeCount}
}

func (u Usage) negate() Usage { return Usage{-u.Bytes, -u.InodeCount} }

// maxUsage is the released amount of a source that may have been empty.
var maxUsage = Usage{math.MaxUint64, math.MaxUint64}

func (u Usage) limitTo(limit Usage) Usage {
	return Usage{min(u.Bytes, limit.Bytes), min(u.InodeCount, limit.InodeCount)}
}

func (u Usage) subtractSaturating(other Usage) Usage { return u.add(other.limitTo(u).negate()) }

func (u Usage) addSaturating(other Usage) Usage {
	return u.add(other.limitTo(maxUsage.subtractSaturating(u)))
}

func (u Usage) append(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, u.Bytes), u.InodeCount)
}

// usageReport is a pb.UsageReport. Its directory is zero if nothing needs one.
type usageReport struct {
	directory, source uint64
	usage, released   Usage
	reach             Reach
}

// Reach describes the paths on which reports have come to a directory. It only grows while the directory has a row.
type Reach struct {
	// Height is the rounds of reports that a change needs. With none, the usage is exact.
	Height uint64
	// partitionMask has the bit of each partition on the paths. Several partitions share one.
	partitionMask uint64
}

func getPartitionBit(start uint64) uint64 { return 1 << (start * 0x9e3779b97f4a7c15 >> 58) }

// MayInclude is false only if no report has come from or through the partition that starts at start.
func (r Reach) MayInclude(start uint64) bool { return r.partitionMask&getPartitionBit(start) != 0 }

// Without removes the partition that starts at start, and those that share its bit.
func (r Reach) Without(start uint64) Reach {
	return Reach{r.Height, r.partitionMask &^ getPartitionBit(start)}
}

// NewReach returns the Reach of a pb.UsageRequest.PartitionMask.
func NewReach(partitionMask uint64) Reach { return Reach{partitionMask: partitionMask} }

// GetPartitionMask returns the bits of the partitions that start at starts.
func GetPartitionMask(starts []uint64) (partitionMask uint64) {
	for _, start := range starts {
		partitionMask |= getPartitionBit(start)
	}
	return partitionMask
}

// HasPartitions reports whether MayInclude is true for any partition.
func (r Reach) HasPartitions() bool { return r.partitionMask != 0 }

func (r Reach) merge(other Reach) Reach {
	return Reach{min(max(r.Height, other.Height), maxLocalAncestors), r.partitionMask | other.partitionMask}
}

// usageRow is stored as uvarints. The last three are omitted if they are zero.
type usageRow struct {
	low   Usage
	reach Reach
	// highBytes extends low.Bytes to 128 bits. Two sparse files can exceed 63 bits, and the sum must be right once they are gone.
	highBytes uint64
}

func (r *usageRow) getUsage() Usage {
	if r.highBytes != 0 {
		return Usage{math.MaxUint64, r.low.InodeCount}
	}
	return r.low
}

// Range is the inode numbers that a partition owns, from Start up to Limit.
type Range struct{ Start, Limit uint64 }

// Contains reports whether number is in the range.
func (r Range) Contains(number uint64) bool { return number >= r.Start && number < r.Limit }

func decodeUsage(encoded []byte) (usage Usage) {
	decodeUvarints(encoded, &usage.Bytes, &usage.InodeCount)
	return usage
}

func (t *Tables) putUsage(table int, key []byte, usage Usage) {
	var buffer [2 * binary.MaxVarintLen64]byte
	t.writeRow(table, key, rowValue{usage.append(buffer[:0]), usage != Usage{}})
}

// GetUsage returns what is below a directory, as far as the reports have arrived.
func (t *Tables) GetUsage(directory uint64) Usage {
	usage, _ := t.getUsageAndReach(directory)
	return usage
}

func (t *Tables) getUsageAndReach(directory uint64) (Usage, Reach) {
	row := t.getUsageRow(directory)
	return row.getUsage().add(t.countSubdirectories(directory)), row.reach
}

// countSubdirectories returns zero for a directory of another partition.
func (t *Tables) countSubdirectories(directory uint64) Usage {
	attributes, _ := t.GetInode(directory)
	return Usage{InodeCount: uint64(max(attributes.LinkCount, emptyDirectoryLinkCount) - emptyDirectoryLinkCount)}
}

func (t *Tables) getUsageRow(directory uint64) (row usageRow) {
	key := encodeNumber(directory)
	decodeUvarints(t.getValue(tableUsage, key[:]), &row.low.Bytes, &row.low.InodeCount, &row.reach.Height, &row.reach.partitionMask, &row.highBytes)
	return row
}

// replaceUsage changes one term of a directory's sum from former to next. The term has fallen by released in between.
func (t *Tables) replaceUsage(directory uint64, former, next, released Usage, reach Reach) {
	row := t.getUsageRow(directory)
	sum, carry := bits.Add64(row.low.Bytes, next.Bytes, 0)
	sum, borrow := bits.Sub64(sum, former.Bytes, 0)
	row = usageRow{Usage{sum, row.low.InodeCount + next.InodeCount - former.InodeCount}, row.reach.merge(reach), row.highBytes + carry - borrow}
	var buffer [5 * binary.MaxVarintLen64]byte
	key, value := encodeNumber(directory), row.low.append(buffer[:0])
	if row != (usageRow{low: row.low}) {
		value = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(value, row.reach.Height), row.reach.partitionMask), row.highBytes)
	}
	t.writeRow(tableUsage, key[:], rowValue{value, row.getUsage() != Usage{}})
	if released != (Usage{}) {
		t.releaseFromAudit(directory, released)
	}
}

// changeDirectUsage records the change of a local inode. It ignores a directory of zero.
func (t *Tables) changeDirectUsage(directory uint64, added, released Usage) {
	if directory != 0 {
		t.replaceUsage(directory, released, added, released, Reach{})
		t.markUsageChange(directory, 0, released)
		t.directChangeCount++
	}
}

// CountDirectUsageChanges counts the changes of usage that no report has caused. It is local to the replica.
func (t *Tables) CountDirectUsageChanges() uint64 { return t.directChangeCount }

func decodeUsageChange(encoded []byte) (sequence uint64, released Usage) {
	decodeUvarints(encoded, &sequence, &released.Bytes, &released.InodeCount)
	return sequence, released
}

func (t *Tables) getUsageChange(directory, formerParent uint64) (sequence uint64, released Usage) {
	key := encodePair(directory, formerParent)
	return decodeUsageChange(t.getValue(tableUsageChanges, key[:]))
}

func (t *Tables) putUsageChange(directory, formerParent, sequence uint64, released Usage) {
	var buffer [3 * binary.MaxVarintLen64]byte
	key := encodePair(directory, formerParent)
	t.putRow(tableUsageChanges, key[:], released.append(binary.AppendUvarint(buffer[:0], sequence)))
}

func (t *Tables) markUsageChange(directory, formerParent uint64, released Usage) {
	if directory == inode.Root && t.GetEncodedInode(inode.Root) != nil {
		return // Nothing is above it.
	}
	t.usageSequence++
	_, earlier := t.getUsageChange(directory, formerParent)
	t.putUsageChange(directory, formerParent, t.usageSequence, earlier.addSaturating(released))
}

// buildReport returns the report for a change, as of now, without its released amount.
func (t *Tables) buildReport(owned Range, directory, formerParent uint64) usageReport {
	usage, reach := t.getUsageAndReach(directory)
	if !owned.Contains(directory) {
		return usageReport{directory: directory, usage: usage}
	}
	attributes, found := t.GetInode(directory)
	if formerParent != 0 && (!found || formerParent != attributes.Parent) {
		return usageReport{directory: formerParent, source: directory}
	}
	if !found || directory == inode.Root {
		return usageReport{}
	}
	return usageReport{directory: attributes.Parent, source: directory, usage: usage, reach: reach}
}

// applyReport replaces what a source adds to a local directory, and passes the difference on to its local ancestors.
// report.reach includes the round that has brought it.
func (t *Tables) applyReport(owned Range, report usageReport) {
	for remaining := maxLocalAncestors; report.directory != 0; remaining-- {
		if !owned.Contains(report.directory) || remaining == 0 {
			t.markUsageChange(report.source, 0, report.released)
			return
		}
		key := encodePair(report.directory, report.source)
		former := decodeUsage(t.getValue(tableUsageSources, key[:]))
		// The source has had at least lowest at every instant since its former report.
		lowest := former.subtractSaturating(report.released).limitTo(report.usage)
		if reach := t.getUsageRow(report.directory).reach; former == report.usage && former == lowest && reach == reach.merge(report.reach) {
			return
		}
		released := former.subtractSaturating(lowest)
		t.putUsage(tableUsageSources, key[:], report.usage)
		t.replaceUsage(report.directory, former, report.usage, released, report.reach)
		report = t.buildReport(owned, report.directory, 0)
		report.released = released
	}
}

// FindHighestOwnedAncestor returns the directory whose report passes on a change of directory to another partition.
func (t *Tables) FindHighestOwnedAncestor(owned Range, directory uint64) uint64 {
	for ancestor := range t.ListAncestors(directory) {
		if owned.Contains(ancestor) {
			directory = ancestor
		}
	}
	return directory
}

// ApplyUsageRequest applies the reports of another partition. The caller has checked that they are for this one.
func (t *Tables) ApplyUsageRequest(owned Range, request *pb.UsageRequest) {
	key := encodeNumber(request.Sender)
	if highest, _ := binary.Uvarint(t.getValue(tableUsageSenders, key[:])); request.Sequence < highest {
		return
	}
	t.putRow(tableUsageSenders, key[:], binary.AppendUvarint(nil, request.Sequence))
	for _, report := range request.Reports {
		source := report.Source
		if source == 0 {
			source = partitionSourceBit | request.Sender
		}
		t.applyReport(owned, usageReport{
			report.Directory, source, Usage{report.Bytes, report.InodeCount}, Usage{report.ReleasedBytes, report.ReleasedInodeCount},
			Reach{report.Height + 1, report.PartitionMask | getPartitionBit(request.Sender)},
		})
	}
}

// ApplyUsageSettlement applies what the leader has learned in a round of reports.
func (t *Tables) ApplyUsageSettlement(owned Range, settlement *pb.UsageSettlement, entryIndex uint64) {
	for _, change := range settlement.ReportedChanges {
		key, reported := encodePair(change.Directory, change.FormerParent), Usage{change.ReleasedBytes, change.ReleasedInodeCount}
		if sequence, released := t.getUsageChange(change.Directory, change.FormerParent); sequence <= settlement.Sequence {
			t.deleteRow(tableUsageChanges, key[:])
		} else if reported != (Usage{}) && released.Bytes != math.MaxUint64 {
			t.putUsageChange(change.Directory, change.FormerParent, sequence, released.subtractSaturating(reported))
		}
	}
	for _, flags := range settlement.QuotaFlags {
		t.setQuotaState(flags.Directory, quotaState{flags.Flags, flags.ByteLimit})
	}
	t.advanceUsageScan(settlement)
	for _, change := range settlement.LocalChanges {
		report := t.buildReport(owned, change.Directory, change.FormerParent)
		if report.directory != 0 && !owned.Contains(report.directory) {
			continue // The directory has moved since.
		}
		_, report.released = t.getUsageChange(change.Directory, change.FormerParent)
		report.reach.Height = max(report.reach.Height, 1)
		key := encodePair(change.Directory, change.FormerParent)
		if t.deleteRow(tableUsageChanges, key[:]); change.FormerParent == 0 {
			t.setQuotaState(change.Directory, quotaState{}) // Its local ancestors have them.
		}
		t.applyReport(owned, report)
	}
	t.settleAudits(settlement, entryIndex)
}

// DueReport is a report for another partition.
type DueReport struct {
	Change *pb.UsageChange
	Report *pb.UsageReport
	// IsQuery reports that only the quota flags of Report.Directory are needed.
	IsQuery bool
	// HasMoved reports that the report is for the former parent of a directory that is not empty.
	HasMoved bool
	// Flags and ByteLimit are those that the partition has stored for Change.Directory.
	Flags     uint32
	ByteLimit uint64
}

// UsageWork is a part of what a partition has to report.
type UsageWork struct {
	Sequence     uint64
	LocalChanges []*pb.UsageChange
	Reports      []DueReport
	// Next is the directory at which the next part starts, or zero after the last.
	Next uint64
}

// HasUsageWork reports whether a round of reports has anything to do.
func (t *Tables) HasUsageWork() bool {
	return t.trees[tableUsageChanges].Len() > 0 || t.trees[tableReachedQuotas].Len() > 0 || t.contents.GetUsageScan() != nil
}

// HasUnreportedRelease reports whether a round of reports has a decrease to pass on.
func (t *Tables) HasUnreportedRelease() bool {
	for _, value := range t.listRows(tableUsageChanges) {
		if _, released := decodeUsageChange(value); released != (Usage{}) {
			return true
		}
	}
	return false
}

// ListUsageWork returns the work for about limit directories from start on. With isFlush, it withholds no decrease.
func (t *Tables) ListUsageWork(owned Range, start uint64, limit int, isFlush bool) (work UsageWork) {
	work.Sequence = t.usageSequence
	addWork := func(directory, formerParent uint64, isQuery bool) {
		change := &pb.UsageChange{Directory: directory, FormerParent: formerParent}
		due := t.buildReport(owned, directory, formerParent)
		if due.directory == 0 || owned.Contains(due.directory) {
			work.LocalChanges = append(work.LocalChanges, change)
			return
		}
		_, released := t.getUsageChange(directory, formerParent)
		change.ReleasedBytes, change.ReleasedInodeCount = released.Bytes, released.InodeCount
		report := &pb.UsageReport{
			Directory: due.directory, Source: due.source, Bytes: due.usage.Bytes, InodeCount: due.usage.InodeCount,
			ReleasedBytes: released.Bytes, ReleasedInodeCount: released.InodeCount, Height: due.reach.Height, PartitionMask: due.reach.partitionMask,
		}
		hasMoved := formerParent != 0 && t.GetEncodedInode(directory) != nil && t.GetUsage(directory) != Usage{}
		state := t.getQuotaState(directory)
		work.Reports = append(work.Reports, DueReport{change, report, isQuery, hasMoved, state.flags, state.byteLimit})
	}
	var changes, reached btree.Cursor
	key := encodeNumber(start)
	changes.Seek(t.trees[tableUsageChanges], key[:])
	reached.Seek(t.trees[tableReachedQuotas], key[:])
	for ; changes.Valid() || reached.Valid(); limit-- {
		directory := min(getCursorNumber(&changes), getCursorNumber(&reached))
		if limit == 0 {
			work.Next = directory
			break
		}
		isReached, isChanged, hasMoved := getCursorNumber(&reached) == directory, false, false
		if isReached {
			reached.Next()
		}
		for ; getCursorNumber(&changes) == directory; changes.Next() {
			if formerParent := decodeNumber(changes.Key()[numberSize:]); formerParent != 0 {
				addWork(directory, formerParent, false)
				hasMoved = true
			} else {
				isChanged = true
			}
		}
		// The former parent learns of a move first, so that a common ancestor does not count the directory twice.
		// A report from below may have brought it to a local new parent all the same.
		if _, released := t.getUsageChange(directory, 0); !hasMoved || isFlush && released != (Usage{}) {
			addWork(directory, 0, isReached && !isChanged)
		}
	}
	return work
}

// getCursorNumber returns a value above every inode number at the end.
func getCursorNumber(cursor *btree.Cursor) uint64 {
	if !cursor.Valid() {
		return partitionSourceBit
	}
	return decodeNumber(cursor.Key())
}
