package server

import (
	"context"
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// A trace follows the stored reports down from a quota, along the directories whose reach has the bit of a silent partition. If none
// leads to that partition, it can hold no decrease that the total lacks.

// maxTracedSources bounds the sources that one request reads, and the remote subdirectories of a whole trace.
const maxTracedSources = 1 << 16

// isUnrelated reports whether a trace proves that the totals of directories include nothing from the partitions of silentIDs.
func (f *fileSystem) isUnrelated(ctx context.Context, directories, silentIDs []uint64) bool {
	var starts []uint64
	for _, partitionID := range silentIDs {
		starts = append(starts, f.routes.GetRoute().GetPartition(partitionID).GetStart())
	}
	for remaining := maxTracedSources; len(directories) > 0; {
		if remaining -= len(directories); remaining < 0 {
			return false
		}
		directoriesByOwner := map[uint64][]uint64{}
		for _, directory := range directories {
			owner := f.FindOwner(directory)
			if owner == 0 || slices.Contains(silentIDs, owner) {
				return false
			}
			directoriesByOwner[owner] = append(directoriesByOwner[owner], directory)
		}
		directories = nil
		for owner, traced := range directoriesByOwner {
			response, err := f.repeatUsageCall(ctx, owner, &pb.UsageRequest{TracedDirectories: traced, PartitionMask: namespace.GetPartitionMask(starts)})
			reply := response.GetUsageReply()
			if err != nil || reply.GetIsIncomplete() || slices.ContainsFunc(reply.GetSourcePartitions(), func(start uint64) bool { return slices.Contains(starts, start) }) {
				return false
			}
			directories = append(directories, reply.GetSourceDirectories()...)
		}
	}
	return true
}

// serveTrace answers a request with TracedDirectories.
func (e *exchange) serveTrace(ctx context.Context) error {
	request := e.request.Transaction.Usage
	if err := e.replica.WaitReadBarrier(ctx); err != nil {
		return err
	}
	disposition := partition.Done
	e.replica.Inspect(func(state *partition.Partition) {
		if slices.ContainsFunc(request.TracedDirectories, func(directory uint64) bool { return !state.Owns(directory) }) {
			disposition = partition.Redirect
		}
		e.response.UsageReply = state.GetTables().TraceSources(state.GetRange(), request.TracedDirectories, namespace.NewReach(request.PartitionMask), maxTracedSources)
	})
	if e.replica.GetServingTerm() == 0 {
		disposition = partition.NotServing
	}
	e.setDisposition(disposition)
	return nil
}
