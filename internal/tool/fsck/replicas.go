package fsck

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const maxComparisonRetries, comparisonRetryDelay = 3, time.Second

// replicaComparison compares the replicas of the partitions of one file system.
type replicaComparison struct {
	findings *findings
	mutex    sync.Mutex
	// failures has, by partition id, an error for each replica that the partition's latest comparison omitted.
	failures map[uint64][]error
}

func (c *replicaComparison) comparePart(ctx context.Context, taken *cut.Cut, part *cut.Part) {
	var calls sync.WaitGroup
	var failures []error
	addressesByChecksum := map[uint64][]string{}
	for _, replica := range part.Entry.Replicas {
		calls.Go(func() {
			checksum, err := taken.GetChecksum(ctx, part, replica.Address)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if err != nil {
				failures = append(failures, fmt.Errorf("partition %d at %s was not compared: %w", part.Entry.PartitionId, replica.Address, err))
			} else {
				addressesByChecksum[checksum] = append(addressesByChecksum[checksum], replica.Address)
			}
		})
	}
	calls.Wait()
	if len(addressesByChecksum) > 1 {
		c.findings.addProblem(KindReplica, "replicas of partition %d differ at log index %d; by checksum: %v", part.Entry.PartitionId, part.Index, addressesByChecksum)
		failures = nil // Another comparison would repeat the problem.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if delete(c.failures, part.Entry.PartitionId); len(failures) > 0 {
		c.failures[part.Entry.PartitionId] = failures
	}
}

// finish repeats on new cuts the comparisons in which a server answered without a snapshot, as it does for a replica that
// leaves or joins its group during a cut. It reports the remaining failures as warnings.
func (c *replicaComparison) finish(ctx context.Context, cluster cut.Cluster) {
	isRetryable := func(failures []error) bool { return errors.As(errors.Join(failures...), new(*rpc.RemoteError)) }
	for range maxComparisonRetries {
		failures := maps.Clone(c.failures)
		if !slices.ContainsFunc(slices.Collect(maps.Values(failures)), isRetryable) || clock.Sleep(ctx, comparisonRetryDelay) != nil {
			break
		}
		taken, err := takeCut(ctx, cluster, c.findings)
		if err != nil {
			break // The warnings of the previous cut remain.
		}
		var comparisons errgroup.Group
		comparisons.SetLimit(partitionParallelism)
		for _, part := range taken.Parts {
			if isRetryable(failures[part.Entry.PartitionId]) {
				comparisons.Go(func() error {
					c.comparePart(ctx, taken, part)
					return nil
				})
			}
		}
		_ = comparisons.Wait() // c.failures has the errors.
		taken.Close()
	}
	c.findings.update(func(report *Report) {
		for _, partitionID := range slices.Sorted(maps.Keys(c.failures)) {
			for _, err := range c.failures[partitionID] {
				report.Warnings = append(report.Warnings, err.Error())
			}
		}
	})
}
