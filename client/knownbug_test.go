package client_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestKnownBugChurnAddsGroups(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 2, PartitionThreshold: 50, RangeSize: 100}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		var groupCounts [2]int
		for round := range groupCounts {
			names := generateNames("frame", 500)
			for _, name := range names {
				f.check(u.Create(f.ctx, name, 0o644))
			}
			require.NoError(t, errors.Join(u.UnlinkBatch(f.ctx, client.RootInode, names)...))
			groupCounts[round] = len(f.listPartitions())
		}
		var violation error
		if groupCounts[1] > groupCounts[0] {
			violation = fmt.Errorf("an empty file system grew from %d to %d groups", groupCounts[0], groupCounts[1])
		}
		knownbug.ExpectFailure(t, "churn-adds-groups", violation)
	})
}

func TestKnownBugLostPartitionFailsPathsThroughIt(t *testing.T) {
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
		knownbug.ExpectFailure(t, "lost-partition-fails-paths", getError(u.CreateAt(f.ctx, lost, "healthy/after", 0o644)))
	})
}
