// Package route holds the routing table of a file system: a versioned list of contiguous ranges
// that covers every inode number from 1. It is pure.
package route

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// ErrInvalidDelta matches every error of Table.Apply.
var ErrInvalidDelta = errors.New("invalid route delta")

// RebuildMargin is the least amount by which a rebuild of the managers raises a route version.
const RebuildMargin = 1 << 24

// Table is one version of a route. It is immutable, and so are its entries. A nil *Table is the
// empty route, at version 0.
type Table struct {
	fileSystemID uint64
	version      uint64
	// Three orders of the same entries.
	byStart, byID, byVersion []*pb.RouteEntry
	// starts holds the Start of each element of byStart, so that a search reads no entry.
	starts []uint64
}

// Version returns the route version.
func (t *Table) Version() uint64 {
	if t == nil {
		return 0
	}
	return t.version
}

// Entries returns the entries in the order of their ranges. The caller must not modify them.
func (t *Table) Entries() []*pb.RouteEntry {
	if t == nil {
		return nil
	}
	return t.byStart
}

// Lookup returns the entry whose range contains inode. It returns nil only for inode 0 and for
// the empty route.
func (t *Table) Lookup(inode uint64) *pb.RouteEntry {
	if t == nil {
		return nil
	}
	index, isFound := slices.BinarySearch(t.starts, inode)
	if !isFound {
		index--
	}
	if index < 0 {
		return nil
	}
	return t.byStart[index]
}

// GetPartition returns the entry of the partition with this id, or nil.
func (t *Table) GetPartition(id uint64) *pb.RouteEntry {
	if t == nil {
		return nil
	}
	index := sort.Search(len(t.byID), func(i int) bool { return t.byID[i].PartitionId >= id })
	if index == len(t.byID) || t.byID[index].PartitionId != id {
		return nil
	}
	return t.byID[index]
}

// Apply returns the table at the version of delta, or t itself if that version is not higher. It
// retains the entries of delta. On an error it returns t too.
func (t *Table) Apply(delta *pb.RouteDelta) (*Table, error) {
	if delta.GetVersion() <= t.Version() {
		return t, nil
	}
	next, err := t.mergeDelta(delta)
	// A rebuild omits the ranges that no group has committed, and gives every entry a new version.
	if err != nil && t != nil && delta.FileSystemId == t.fileSystemID && delta.Version/RebuildMargin > t.version/RebuildMargin {
		next, err = (&Table{fileSystemID: t.fileSystemID, version: t.version}).mergeDelta(delta)
	}
	if err != nil {
		return t, fmt.Errorf("%w: file system %d, version %d to %d: %w",
			ErrInvalidDelta, delta.FileSystemId, t.Version(), delta.Version, err)
	}
	return next, nil
}

func (t *Table) mergeDelta(delta *pb.RouteDelta) (*Table, error) {
	if t == nil {
		t = &Table{fileSystemID: delta.FileSystemId}
	}
	switch {
	case delta.FileSystemId != t.fileSystemID:
		return nil, fmt.Errorf("the table belongs to file system %d", t.fileSystemID)
	case delta.SinceVersion > t.version:
		return nil, fmt.Errorf("since_version %d is above the version of the table", delta.SinceVersion)
	case delta.NextStart != 0:
		return nil, errors.New("the delta is only one page")
	}
	var replaced []*pb.RouteEntry
	for _, entry := range delta.Entries {
		if entry == nil || entry.PartitionId == 0 || entry.Version == 0 || entry.Version > delta.Version {
			return nil, fmt.Errorf("partition %d has an invalid id or version %d", entry.GetPartitionId(), entry.GetVersion())
		}
		old := t.GetPartition(entry.PartitionId)
		if old == nil {
			continue
		}
		if entry.Start != old.Start || (old.End != 0 && entry.End != old.End) || entry.Version < old.Version {
			return nil, fmt.Errorf("partition %d changes from [%d, %d) at version %d to [%d, %d) at version %d",
				old.PartitionId, old.Start, old.End, old.Version, entry.Start, entry.End, entry.Version)
		}
		replaced = append(replaced, old)
	}
	next := &Table{
		fileSystemID: t.fileSystemID,
		version:      delta.Version,
		byStart:      replaceSorted(t.byStart, replaced, delta.Entries, compareStarts),
		byID:         replaceSorted(t.byID, replaced, delta.Entries, compareIDs),
		byVersion:    replaceSorted(t.byVersion, replaced, delta.Entries, compareVersions),
	}
	next.starts = make([]uint64, len(next.byStart))
	for index, entry := range next.byStart {
		next.starts[index] = entry.Start
	}
	return next, next.checkRanges()
}

func (t *Table) checkRanges() error {
	expectedStart := uint64(1)
	for index, entry := range t.byStart {
		if entry.Start != expectedStart || entry.Start == 0 || (entry.End != 0 && entry.End <= entry.Start) {
			return fmt.Errorf("partition %d has the range [%d, %d) after a range that ends at %d",
				entry.PartitionId, entry.Start, entry.End, expectedStart)
		}
		if index > 0 && t.byID[index].PartitionId == t.byID[index-1].PartitionId {
			return fmt.Errorf("partition %d has two ranges", t.byID[index].PartitionId)
		}
		expectedStart = entry.End
	}
	if expectedStart != 0 {
		return fmt.Errorf("no partition owns inode number %d", expectedStart)
	}
	return nil
}

func compareStarts(a, b *pb.RouteEntry) int { return cmp.Compare(a.Start, b.Start) }
func compareIDs(a, b *pb.RouteEntry) int    { return cmp.Compare(a.PartitionId, b.PartitionId) }

func compareVersions(a, b *pb.RouteEntry) int {
	return cmp.Or(cmp.Compare(a.Version, b.Version), compareIDs(a, b))
}

// replaceSorted returns a copy of sorted without the removed entries and with the added ones.
func replaceSorted(sorted, removed, added []*pb.RouteEntry, compare func(a, b *pb.RouteEntry) int) []*pb.RouteEntry {
	removed = slices.SortedFunc(slices.Values(removed), compare)
	added = slices.SortedFunc(slices.Values(added), compare)
	result := make([]*pb.RouteEntry, 0, len(sorted)+len(added))
	for _, entry := range sorted {
		if len(removed) > 0 && removed[0] == entry {
			removed = removed[1:]
			continue
		}
		for len(added) > 0 && compare(added[0], entry) < 0 {
			result, added = append(result, added[0]), added[1:]
		}
		result = append(result, entry)
	}
	return append(result, added...)
}

// GetDelta returns the entries whose version is above sinceVersion, in time proportional to their
// count. The result may exceed a frame; see GetPage.
func (t *Table) GetDelta(sinceVersion uint64) *pb.RouteDelta {
	if t == nil {
		return &pb.RouteDelta{SinceVersion: sinceVersion}
	}
	index := sort.Search(len(t.byVersion), func(i int) bool { return t.byVersion[i].Version > sinceVersion })
	return &pb.RouteDelta{
		FileSystemId: t.fileSystemID,
		SinceVersion: sinceVersion,
		Version:      t.version,
		Entries:      slices.SortedFunc(slices.Values(t.byVersion[index:]), compareStarts),
	}
}
