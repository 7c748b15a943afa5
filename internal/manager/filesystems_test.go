package manager_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestDeletionRefusesAnotherFileSystemID(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		firstID := c.createFileSystem("show", client.FileSystemOptions{}).ID()
		require.NoError(t, c.Admin.DeleteFileSystemWithID(t.Context(), "show", firstID))
		c.createFileSystem("show", client.FileSystemOptions{})
		require.ErrorContains(t, c.Admin.DeleteFileSystemWithID(t.Context(), "show", firstID), "was replaced")
		require.EqualValues(t, 1, c.getStatus().FileSystemCount)
	})
}

func TestNewPartitionsHaveThreeReplicasWhileServersDrain(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		c.waitForCurrentVersion()
		for _, server := range c.Servers()[1:] {
			require.NoError(t, c.Admin.DrainServer(t.Context(), server.Name))
		}
		c.createFileSystem("show", client.FileSystemOptions{})
		for _, partition := range c.listPartitions("show") {
			require.Len(t, partition.Replicas, 3)
		}
	})
}
