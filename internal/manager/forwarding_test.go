package manager_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestGrowthContinuesWhileAServerCannotReachTheLeader(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		fileSystem := c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1, PartitionThreshold: 20, RangeSize: 50})
		c.waitUntilSettled(time.Minute)
		server := c.GetNode(c.listPartitions("show")[0].LeaderName)
		c.Network.Cut(server.Name, c.getManagerLeader().Name)
		requireInodes(t, fileSystem, makeDirectories(t, fileSystem, "a", 200))
		for range 100 {
			time.Sleep(time.Second)
			require.True(t, c.areAllServersLive())
		}
		c.Network.HealAll()
		time.Sleep(10 * time.Second)
		server.Kill() // Only the end of a direct connection shows this at once.
		time.Sleep(time.Second)
		require.False(t, c.areAllServersLive())
	})
}

func TestServerRegistersWhileItCannotReachTheLeader(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		original := c.listServers().Servers[0]
		c.Network.Host("added")
		c.Network.Cut("added", c.getManagerLeader().Name)
		require.NoError(t, c.runMisconfiguredServer("added", original.Name, original.Address, memorydisk.New(7)))
		require.Equal(t, original.StoreId, c.listServers().Servers[0].StoreId, "a cloned configuration evicted the server")
		require.NoError(t, c.runMisconfiguredServer("added", "added", "added:7001", memorydisk.New(8)))
		require.Len(t, c.listServers().Servers, 3, "a wrong advertise address was registered")
		require.NoError(t, c.runMisconfiguredServer("added", "added", "added:7000", memorydisk.New(9)))
		require.Len(t, c.listServers().Servers, 4)
	})
}

func TestClientOpensAFileSystemWhileItCannotReachTheLeader(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		c.createFileSystem("show", client.FileSystemOptions{})
		for range 3 { // The clients begin at different managers.
			dialed, host := c.Dial(client.Config{Timeout: 5 * time.Second})
			c.Network.Cut(host, c.getManagerLeader().Name)
			fileSystem, err := dialed.OpenFileSystem(t.Context(), "show")
			require.NoError(t, err)
			makeDirectories(t, fileSystem, host, 3)
		}
	})
}

func TestLeaderThatReachesNoManagerHandsItsPartitionOver(t *testing.T) {
	runCluster(t, testcluster.Config{ServerCount: 4}, func(t *testing.T, c cluster) {
		fileSystem := c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1, PartitionThreshold: 20, RangeSize: 1000})
		c.waitUntilSettled(time.Minute)
		root := c.listPartitions("show")[0]
		for _, managerNode := range c.Managers() {
			c.Network.Cut(root.LeaderName, managerNode.Name)
		}
		makeDirectories(t, fileSystem, "filling", 30)
		time.Sleep(20 * time.Second)
		require.Zero(t, c.getStatus().UnavailablePartitionCount)
		created, err := fileSystem.Mkdir(t.Context(), "/later", 0o755)
		require.NoError(t, err)
		require.Greater(t, created.Inode, uint64(1000), "the directory is not in a successor")
	})
}
