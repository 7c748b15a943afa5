package manager_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testcluster"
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
