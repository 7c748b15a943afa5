package manager_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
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

// The request times out on the leader after the root has begun to serve, during the wait for the other partitions.
func TestCreationSucceedsOnceTheRootServes(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		c.waitForCurrentVersion()
		for _, server := range c.Servers() {
			server.Disk.SetSyncLatency(15 * time.Millisecond)
			server.Disk.SetStalled(true)
			time.AfterFunc(1050*time.Millisecond, func() { server.Disk.SetStalled(false) })
		}
		request := &pb.FileSystemRequest{Name: "show", RequestId: 1, Settings: &pb.FileSystemSettings{OpenPartitions: 4096}}
		var info pb.FileSystemInfo
		require.NoError(t, c.Admin.CallOnce(t.Context(), pb.ManagerMethod_MANAGER_METHOD_CREATE_FILE_SYSTEM, request, &info))
		require.NotZero(t, info.PartitionCount)
		require.Less(t, info.PartitionCount, uint64(4096))
	})
}

func TestOpenReturnsTheRouteWithLeaderHints(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 6})
		c.waitUntilSettled(time.Minute)
		info, wholeRoute, err := c.Admin.GetFileSystemWithRoute(t.Context(), "show")
		require.NoError(t, err)
		expected, err := c.Admin.GetRoute(t.Context(), info.Id, 0)
		require.NoError(t, err)
		require.True(t, expected.EqualVT(wholeRoute))
		require.NotZero(t, wholeRoute.Entries[5].LeaderReplicaId)
	})
}

// A root that is created below cluster version 3 counts as that of an earlier release.
func TestFirstFileSystemOfANewClusterHasTheCurrentVersion(t *testing.T) {
	var firstManager *testcluster.Node
	config := testcluster.Config{PrepareNode: func(node *testcluster.Node) {
		if firstManager = cmp.Or(firstManager, node); node.Name == "server-0" {
			time.Sleep(5 * time.Second)
			firstManager.Kill()
			time.Sleep(10 * time.Second)
		}
	}}
	runCluster(t, config, func(t *testing.T, c cluster) {
		require.Less(t, c.getStatus().ClusterVersion, uint32(schema.CurrentVersion))
		root, err := c.createFileSystem("show", client.FileSystemOptions{}).WithContents().Lstat(t.Context(), "/")
		require.NoError(t, err)
		require.NotEqualValues(t, inode.InitialGeneration, root.Contents.Generation)
		require.EqualValues(t, schema.CurrentVersion, c.getStatus().ClusterVersion)
	})
}
