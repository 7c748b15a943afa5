package namespace

import (
	"bytes"

	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// A scan claims the inode of every dentry, page by page. That charges the inodes of an earlier version or of a dump, and
// makes every directory report again.

// StartUsageScan restarts the scan at the first dentry.
func (t *Tables) StartUsageScan() {
	if t.contents == nil || t.DentryCount() == 0 {
		return
	}
	start := []byte{0}
	if t.version >= pb.CommandVersion_COMMAND_VERSION_4 {
		// This precedes every dentry too, and the first page of an earlier scan cannot advance it.
		t.usageSequence++
		key := encodePair(0, t.usageSequence)
		start = key[:]
	}
	t.editContentsState().UsageScan = start
}

// NameCounter is the leader's count of the names that each inode has in the directory that the scan has reached. The zero value
// is ready for use.
type NameCounter struct {
	// next is the key of the first dentry that counts lacks.
	next      []byte
	directory uint64
	counts    map[uint64]uint32
}

// addName returns the count of the earlier names in the same directory for the inode of the cursor's dentry.
func (c *NameCounter) addName(cursor *btree.Cursor) (earlierCount uint32) {
	if directory := decodeNumber(cursor.Key()); directory != c.directory {
		c.directory, c.counts = directory, map[uint64]uint32{}
	}
	number := inode.DecodeReference(cursor.Value()).Number
	c.counts[number]++
	return c.counts[number] - 1
}

// seek counts the earlier dentries of a directory again if start does not follow the last page, as after a failover.
func (c *NameCounter) seek(dentries *btree.Tree, start []byte) {
	if bytes.Equal(c.next, start) {
		return
	}
	*c = NameCounter{}
	var cursor btree.Cursor
	for cursor.Seek(dentries, start[:min(len(start), numberSize)]); cursor.Valid() && bytes.Compare(cursor.Key(), start) < 0; cursor.Next() {
		c.addName(&cursor)
	}
}

// ListUsageClaims returns the next page of the scan as a settlement with all of its claims, or nil without a scan.
func (t *Tables) ListUsageClaims(limit int, counter *NameCounter) *pb.UsageSettlement {
	if t.contents.GetUsageScan() == nil {
		*counter = NameCounter{}
		return nil
	}
	page := &pb.UsageSettlement{ScanStart: t.contents.UsageScan}
	counter.seek(t.trees[tableDentries], page.ScanStart)
	var cursor btree.Cursor
	for cursor.Seek(t.trees[tableDentries], page.ScanStart); cursor.Valid() && len(page.Claims) < limit; cursor.Next() {
		claim := &pb.UsageClaim{Inode: inode.DecodeReference(cursor.Value()).Number, Directory: decodeNumber(cursor.Key())}
		if t.version >= pb.CommandVersion_COMMAND_VERSION_4 {
			claim.EarlierNameCount = counter.addName(&cursor)
		}
		page.Claims = append(page.Claims, claim)
	}
	if cursor.Valid() {
		page.NextScan = bytes.Clone(cursor.Key())
		counter.next = page.NextScan
	} else {
		*counter = NameCounter{}
	}
	return page
}

// RepeatClaims lists the dentries of page again for the inodes of disputed, whose observed indexes the result has. The claims
// of an inode have none from a dentry on for which isLocked is true, since the inode's partition may be ahead of this one.
func (t *Tables) RepeatClaims(page *pb.UsageSettlement, disputed []*pb.UsageClaim, isLocked func(directory uint64, name []byte) bool) (claims []*pb.UsageClaim) {
	start, observedIndexes, nameCounts := page.ScanStart, map[uint64]uint64{}, map[[2]uint64]uint32{}
	for _, claim := range disputed {
		if observedIndexes[claim.Inode] = claim.ObservedIndex; claim.EarlierNameCount > 0 {
			start = start[:min(len(start), numberSize)]
		}
	}
	var cursor btree.Cursor
	for cursor.Seek(t.trees[tableDentries], start); cursor.Valid() && (page.NextScan == nil || bytes.Compare(cursor.Key(), page.NextScan) < 0); cursor.Next() {
		number, directory := inode.DecodeReference(cursor.Value()).Number, decodeNumber(cursor.Key())
		if _, isDisputed := observedIndexes[number]; !isDisputed {
			continue
		}
		if isLocked(directory, cursor.Key()[numberSize:]) {
			observedIndexes[number] = 0
		}
		key := [2]uint64{directory, number}
		claims = append(claims, &pb.UsageClaim{Inode: number, Directory: directory, EarlierNameCount: nameCounts[key], ObservedIndex: observedIndexes[number]})
		nameCounts[key]++
	}
	return claims
}

func (t *Tables) advanceUsageScan(settlement *pb.UsageSettlement) {
	for _, claim := range settlement.Claims {
		t.applyClaim(claim)
	}
	if settlement.ScanStart != nil && bytes.Equal(settlement.ScanStart, t.contents.UsageScan) {
		t.editContentsState().UsageScan = bytes.Clone(settlement.NextScan)
	}
}

// HasUsageScan reports whether the scan has pages left.
func (t *Tables) HasUsageScan() bool { return t.contents.GetUsageScan() != nil }

// forgetUsageReports removes all that other partitions and subdirectories have reported. From version 4 on, each charge
// then counts only until a claim replaces it.
func (t *Tables) forgetUsageReports() {
	var cursor btree.Cursor
	for cursor.Seek(t.trees[tableUsageSources], nil); cursor.Valid(); cursor.Seek(t.trees[tableUsageSources], nil) {
		key, usage := encodePair(decodeNumber(cursor.Key()), decodeNumber(cursor.Key()[numberSize:])), decodeUsage(cursor.Value())
		t.deleteRow(tableUsageSources, key[:])
		t.replaceUsage(decodeNumber(key[:]), usage, Usage{}, usage, Reach{})
	}
	t.deleteRows(tableUsageSenders)
	if t.version < pb.CommandVersion_COMMAND_VERSION_4 {
		return
	}
	t.editContentsState().ChargeEpoch++
	t.StartUsageScan() // The recount may fail before its second phase.
}

// deleteRows empties a table from which nothing derives: it counts toward no size, and no snapshot has it.
func (t *Tables) deleteRows(table int) { t.trees[table].Free() }
