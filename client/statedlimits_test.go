package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestChurnAddsGroupsOnlyForUsedUpRanges(t *testing.T) {
	const fileCount, rangeSize, openCount = 500, 100, 2
	options := client.FileSystemOptions{OpenPartitions: openCount, PartitionThreshold: 50, RangeSize: rangeSize}
	runWithCluster(t, testcluster.Config{}, options, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		var groupCounts [2]int
		for round := range groupCounts {
			names := generateNames("frame", fileCount)
			for _, name := range names {
				f.check(u.Create(f.ctx, name, 0o644))
			}
			require.NoError(t, errors.Join(u.UnlinkBatch(f.ctx, client.RootInode, names)...))
			groupCounts[round] = len(f.listPartitions())
		}
		require.LessOrEqual(t, groupCounts[1]-groupCounts[0], 2*fileCount/rangeSize+openCount, "a tail is capped once it has used half of a range")
	})
}

func TestLostPartitionFailsPathsThroughIt(t *testing.T) {
	runWithTwoPartitions(t, func(t *testing.T, f *fixture, healthy, lost uint64, killMajority func()) {
		u := f.open(client.Config{Timeout: 5 * time.Second})
		for entry, err := range u.List(f.ctx, "/", client.ListOptions{}) {
			if require.NoError(t, err); entry.Inode == healthy {
				require.NoError(t, u.RenameAt(f.ctx, client.RootInode, entry.Name(), lost, "healthy", client.RenameOptions{}))
			}
		}
		f.check(u.CreateAt(f.ctx, lost, "healthy/before", 0o644))
		killMajority()
		time.Sleep(2 * leaseDuration)
		f.check(u.CreateAt(f.ctx, healthy, "by-number", 0o644))
		require.ErrorIs(t, getError(u.CreateAt(f.ctx, lost, "healthy/after", 0o644)), client.ErrUnavailable)
	})
}
