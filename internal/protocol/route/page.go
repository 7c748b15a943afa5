package route

import (
	"fmt"
	"maps"
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// MaxPageSize limits the encoded entries of one page, in bytes: about 15,000 partitions.
const MaxPageSize = 2 << 20

// GetPage answers a RouteRequest with a delta, or with one page of it.
func (t *Table) GetPage(request *pb.RouteRequest) *pb.RouteDelta {
	page := t.GetDelta(request.SinceVersion)
	page.FileSystemId = request.FileSystemId
	page.Entries = slices.DeleteFunc(page.Entries, func(entry *pb.RouteEntry) bool { return entry.Start < request.FirstStart })
	size := 0
	for index, entry := range page.Entries {
		if size += entry.SizeVT(); size > MaxPageSize && index > 0 {
			page.Entries, page.NextStart = page.Entries[:index], entry.Start
			break
		}
	}
	return page
}

// Fetch returns the whole delta since sinceVersion. getPage sends one request; every call must
// reach a source whose route version does not decrease.
func Fetch(fileSystemID, sinceVersion uint64, getPage func(*pb.RouteRequest) (*pb.RouteDelta, error)) (*pb.RouteDelta, error) {
	entries := map[uint64]*pb.RouteEntry{}
	request := &pb.RouteRequest{FileSystemId: fileSystemID, SinceVersion: sinceVersion}
	var firstVersion, lastVersion uint64
	for {
		page, err := getPage(request)
		if err != nil {
			return nil, err
		}
		if page.Version < lastVersion || (page.NextStart != 0 && page.NextStart <= request.FirstStart) {
			return nil, fmt.Errorf("%w: a page with version %d and next_start %d follows one with version %d and next_start %d",
				ErrInvalidDelta, page.Version, page.NextStart, lastVersion, request.FirstStart)
		}
		lastVersion = page.Version
		if request.FirstStart == 0 {
			firstVersion = page.Version
		}
		for _, entry := range page.Entries {
			entries[entry.PartitionId] = entry
		}
		request.FirstStart = page.NextStart
		if page.NextStart != 0 {
			continue
		}
		if lastVersion == firstVersion {
			return &pb.RouteDelta{FileSystemId: fileSystemID, SinceVersion: sinceVersion, Version: lastVersion,
				Entries: slices.SortedFunc(maps.Values(entries), compareStarts)}, nil
		}
		// The route changed between two pages, so an entry of an earlier page may be out of date.
		request.SinceVersion = firstVersion
	}
}
