package client_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestFirstSubdirectoriesStayWithTheirParentAndLaterOnesSpread(t *testing.T) {
	runWithCluster(t, testcluster.Config{KeepDirectoriesWithParent: true}, client.FileSystemOptions{}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		rootID := f.getPartition(client.RootInode).Id
		for _, path := range []string{"a", "b", "a/a", "a/b", "a/a/a", "a/a/a/a"} {
			require.Equal(t, rootID, f.getPartition(f.check(u.Mkdir(f.ctx, path, 0o755)).Inode).Id, path)
		}
		partitionIDs := map[uint64]bool{}
		for index := range 60 {
			partitionIDs[f.getPartition(f.check(u.Mkdir(f.ctx, fmt.Sprint("a/", index), 0o755)).Inode).Id] = true
		}
		require.Len(t, partitionIDs, len(f.listPartitions()))
	})
}

func TestChainOfDirectoriesLeavesABusyPartition(t *testing.T) {
	runWithCluster(t, testcluster.Config{KeepDirectoriesWithParent: true}, client.FileSystemOptions{}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		partitionIDs := map[uint64]bool{}
		for parent, depth := client.RootInode, 0; depth < 200; depth++ {
			parent = f.check(u.MkdirAt(f.ctx, parent, "d", 0o755)).Inode
			partitionIDs[f.getPartition(parent).Id] = true
		}
		require.Greater(t, len(partitionIDs), 1)
	})
}
