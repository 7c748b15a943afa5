package dump

import (
	"context"
	"fmt"
	"slices"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
)

// maxHoldAttempts bounds the cuts that include a partition which was added after the hold.
const maxHoldAttempts = 10

// takeHeldCut returns a cut, all of whose partitions had committed the hold of options before.
func takeHeldCut(ctx context.Context, cluster cut.Cluster, fileSystemID uint64, options Options) (*cut.Cut, error) {
	if options.AddHold == nil {
		return cut.Take(ctx, cluster, fileSystemID)
	}
	for range maxHoldAttempts {
		held, err := options.AddHold(ctx)
		if err != nil {
			return nil, err
		}
		taken, err := cut.Take(ctx, cluster, fileSystemID)
		if err != nil || slices.EqualFunc(taken.Parts, held, func(part *cut.Part, partition client.Partition) bool { return part.Entry.PartitionId == partition.ID }) {
			return taken, err
		}
		taken.Close()
	}
	return nil, fmt.Errorf("%w: the file system got a new partition between the hold and the cut, %d times", client.ErrUnavailable, maxHoldAttempts)
}
