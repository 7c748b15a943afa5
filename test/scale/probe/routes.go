package main

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// routeSizes describes the route of the file system with the most partitions. Sizes are encoded bytes.
type routeSizes struct {
	EntryCount        int     `json:"entry_count"`
	RouteBytes        int     `json:"route_bytes"`
	FetchMilliseconds float64 `json:"fetch_ms"`
	DeltaEntryCount   int     `json:"last_delta_entry_count"`
	DeltaBytes        int     `json:"last_delta_bytes"`
}

func (s *session) measureRoutes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s.duration)
	defer cancel()
	fileSystems, err := s.managers.ListFileSystems(ctx)
	if err != nil {
		return err
	}
	if len(fileSystems) == 0 {
		return errors.New("the cluster has no file system")
	}
	largest := slices.MaxFunc(fileSystems, func(a, b *pb.FileSystemInfo) int { return cmp.Compare(a.PartitionCount, b.PartitionCount) })
	start := time.Now()
	whole, err := s.managers.GetRoute(ctx, largest.Id, 0)
	if err != nil {
		return err
	}
	sizes := routeSizes{EntryCount: len(whole.Entries), RouteBytes: whole.SizeVT(), FetchMilliseconds: float64(time.Since(start).Microseconds()) / 1000}
	delta, err := s.managers.GetRoute(ctx, largest.Id, max(whole.Version, 1)-1)
	if err != nil {
		return err
	}
	sizes.DeltaEntryCount, sizes.DeltaBytes = len(delta.Entries), delta.SizeVT()
	return s.output.Encode(sizes)
}
