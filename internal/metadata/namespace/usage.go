package namespace

import (
	"encoding/binary"

	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// The usage of a directory is the sum of the local inodes that are charged to it, and of the last report of each source: a
// subdirectory, or another partition with inodes that are charged to it. Reports are absolute, so they may be repeated.
//
//	tableUsage:        directory -> Usage; for a directory of another partition, that of the local inodes
//	tableUsageSources: directory, source -> Usage
//	tableUsageChanges: directory, former parent or zero -> uvarint: the sequence of the change that has yet to be reported
//	tableUsageSenders: start of a partition -> uvarint: the highest sequence of its reports
//
// A Usage of zero has no row. journal/usage-and-quotas.md has the reasons.

const (
	// partitionSourceBit tells the start of a partition from a subdirectory. No inode number has it.
	partitionSourceBit = 1 << 63
	// maxLocalAncestors bounds each walk along parent pointers, which a recovery can leave with a cycle.
	maxLocalAncestors = (inode.MaxPathLength + 1) / 2
)

// Usage is a sum of sizes and a count of inodes. A difference wraps around.
type Usage struct{ Bytes, InodeCount uint64 }

func (u Usage) add(other Usage) Usage {
	return Usage{u.Bytes + other.Bytes, u.InodeCount + other.InodeCount}
}

func (u Usage) negate() Usage { return Usage{-u.Bytes, -u.InodeCount} }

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
	t.writeRow(table, key, rowValue{binary.AppendUvarint(binary.AppendUvarint(buffer[:0], usage.Bytes), usage.InodeCount), usage != Usage{}})
}

// GetUsage returns what is below a directory, as far as the reports have arrived.
func (t *Tables) GetUsage(directory uint64) Usage {
	key := encodeNumber(directory)
	return decodeUsage(t.getValue(tableUsage, key[:]))
}

func (t *Tables) addUsage(directory uint64, delta Usage) {
	key := encodeNumber(directory)
	t.putUsage(tableUsage, key[:], t.GetUsage(directory).add(delta))
}

// addDirectUsage ignores a directory of zero.
func (t *Tables) addDirectUsage(directory uint64, delta Usage) {
	if directory != 0 {
		t.addUsage(directory, delta)
		t.markUsageChange(directory, 0)
		t.directChangeCount++
	}
}

// CountDirectUsageChanges counts the changes of usage that no report has caused. It is local to the replica.
func (t *Tables) CountDirectUsageChanges() uint64 { return t.directChangeCount }

func (t *Tables) markUsageChange(directory, formerParent uint64) {
	if directory == inode.Root && t.GetEncodedInode(inode.Root) != nil {
		return // Nothing is above it.
	}
	t.usageSequence++
	var buffer [binary.MaxVarintLen64]byte
	key := encodePair(directory, formerParent)
	t.putRow(tableUsageChanges, key[:], binary.AppendUvarint(buffer[:0], t.usageSequence))
}

// buildReport returns the report for a change, as of now. Its directory is zero if nothing needs one.
func (t *Tables) buildReport(owned Range, directory, formerParent uint64) (destination, source uint64, usage Usage) {
	if !owned.Contains(directory) {
		return directory, 0, t.GetUsage(directory)
	}
	attributes, found := t.GetInode(directory)
	if formerParent != 0 && (!found || formerParent != attributes.Parent) {
		return formerParent, directory, Usage{}
	}
	if !found || directory == inode.Root {
		return 0, 0, Usage{}
	}
	return attributes.Parent, directory, t.GetUsage(directory).add(Usage{InodeCount: 1})
}

// applyReport replaces what source adds to a local directory, and passes the difference on to its local ancestors.
func (t *Tables) applyReport(owned Range, directory, source uint64, usage Usage) {
	for remaining := maxLocalAncestors; directory != 0; remaining-- {
		if !owned.Contains(directory) || remaining == 0 {
			t.markUsageChange(source, 0)
			return
		}
		key := encodePair(directory, source)
		former := decodeUsage(t.getValue(tableUsageSources, key[:]))
		if former == usage {
			return
		}
		t.putUsage(tableUsageSources, key[:], usage)
		t.addUsage(directory, usage.add(former.negate()))
		directory, source, usage = t.buildReport(owned, directory, 0)
	}
}

// ApplyUsageRequest applies the reports and the claims of another partition. The caller has checked that they are for this one.
func (t *Tables) ApplyUsageRequest(owned Range, request *pb.UsageRequest) {
	for _, claim := range request.Claims {
		t.applyClaim(claim)
	}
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
		t.applyReport(owned, report.Directory, source, Usage{report.Bytes, report.InodeCount})
	}
}

// ApplyUsageSettlement applies what the leader has learned in a round of reports.
func (t *Tables) ApplyUsageSettlement(owned Range, settlement *pb.UsageSettlement) {
	for _, change := range settlement.ReportedChanges {
		key := encodePair(change.Directory, change.FormerParent)
		if sequence, _ := binary.Uvarint(t.getValue(tableUsageChanges, key[:])); sequence <= settlement.Sequence {
			t.deleteRow(tableUsageChanges, key[:])
		}
	}
	for _, flags := range settlement.QuotaFlags {
		t.setQuotaFlags(flags.Directory, flags.Flags)
	}
	t.advanceUsageScan(settlement)
	for _, change := range settlement.LocalChanges {
		destination, source, usage := t.buildReport(owned, change.Directory, change.FormerParent)
		if destination != 0 && !owned.Contains(destination) {
			continue // The directory has moved since.
		}
		key := encodePair(change.Directory, change.FormerParent)
		if t.deleteRow(tableUsageChanges, key[:]); change.FormerParent == 0 {
			t.setQuotaFlags(change.Directory, 0) // Its local ancestors have them.
		}
		t.applyReport(owned, destination, source, usage)
	}
}

// DueReport is a report for another partition.
type DueReport struct {
	Change *pb.UsageChange
	Report *pb.UsageReport
	// IsQuery reports that only the quota flags of Report.Directory are needed.
	IsQuery bool
	// HasMoved reports that the report is for the former parent of a directory that is not empty.
	HasMoved bool
	// Flags are those that the partition has stored for Change.Directory.
	Flags uint32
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

// ListUsageWork returns the work for about limit directories from start on.
func (t *Tables) ListUsageWork(owned Range, start uint64, limit int) (work UsageWork) {
	work.Sequence = t.usageSequence
	addWork := func(directory, formerParent uint64, isQuery bool) {
		change := &pb.UsageChange{Directory: directory, FormerParent: formerParent}
		if destination, source, usage := t.buildReport(owned, directory, formerParent); destination == 0 || owned.Contains(destination) {
			work.LocalChanges = append(work.LocalChanges, change)
		} else {
			hasMoved := formerParent != 0 && t.GetEncodedInode(directory) != nil && t.GetUsage(directory) != Usage{}
			report := &pb.UsageReport{Directory: destination, Source: source, Bytes: usage.Bytes, InodeCount: usage.InodeCount}
			work.Reports = append(work.Reports, DueReport{change, report, isQuery, hasMoved, t.getQuotaFlags(directory)})
		}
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
		if !hasMoved {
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
