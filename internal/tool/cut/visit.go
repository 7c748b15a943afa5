package cut

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
)

// visitParallelism bounds the partitions that VisitTables has in memory.
const visitParallelism = 8

// VisitTables takes a cut, and calls visit concurrently with the tables of each partition, which it must not retain.
func VisitTables(ctx context.Context, cluster Cluster, fileSystemID uint64, visit func(context.Context, *namespace.Tables) error) error {
	taken, err := Take(ctx, cluster, fileSystemID)
	if err != nil {
		return err
	}
	defer taken.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(visitParallelism)
	for _, part := range taken.Parts {
		group.Go(func() error {
			content, err := taken.Read(ctx, part)
			if err != nil {
				return err
			}
			defer content.Tables.Free()
			return visit(ctx, content.Tables)
		})
	}
	return group.Wait()
}
