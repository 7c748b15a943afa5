package manager_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/manager"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func hasEvenVoterCount(partition *pb.PartitionInfo) bool {
	return len(slices.DeleteFunc(partition.Replicas, func(replica *pb.ReplicaInfo) bool { return replica.Member.IsLearner }))%2 == 0
}

func TestZoneLossDuringAMoveLeavesEveryMajority(t *testing.T) {
	config := testcluster.Config{ServerCount: 9, PrepareNode: func(node *testcluster.Node) { node.Zone = fmt.Sprint(node.Name[len(node.Name)-1] % 3) }}
	for _, lostZone := range []string{"0", "1"} {
		t.Run(lostZone, func(t *testing.T) {
			runCluster(t, config, func(t *testing.T, c cluster) {
				fileSystem := c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 60})
				inodes := makeDirectories(t, fileSystem, "a", 60)
				c.waitUntilSettled(time.Minute)
				c.waitForCurrentVersion()
				c.Network.SetDelay(time.Millisecond, 5*time.Millisecond)
				require.NoError(t, c.Admin.DrainServer(t.Context(), "server-0"))
				for deadline := time.Now().Add(time.Minute); !slices.ContainsFunc(c.listPartitions("show"), hasEvenVoterCount); {
					require.True(t, time.Now().Before(deadline), "no partition was seen between a promotion and a removal")
				}
				lost := slices.DeleteFunc(c.Servers(), func(server *testcluster.Node) bool { return server.Zone != lostZone })
				for _, server := range lost {
					c.Network.Isolate(server.Name)
				}
				time.Sleep(10 * time.Second)
				require.Zero(t, c.getStatus().UnavailablePartitionCount)
				requireInodes(t, fileSystem, inodes)
				c.Network.HealAll()
				c.waitUntil(time.Minute, "the drain has ended", func() bool { return c.listServers().Servers[0].ReplicaCount == 0 })
				c.waitUntilSettled(2 * time.Minute)
			})
		})
	}
}

func TestReplicasReturnToTheirZoneWithoutBalancing(t *testing.T) {
	config := testcluster.Config{ServerCount: 6, Manager: manager.Config{DisableBalancing: true, RepairDelay: 5 * time.Second},
		PrepareNode: func(node *testcluster.Node) { node.Zone = fmt.Sprint(node.Name[len(node.Name)-1] % 3) }}
	runCluster(t, config, func(t *testing.T, c cluster) {
		c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 12})
		c.waitUntilSettled(time.Minute)
		killZone := func(zone string) []*testcluster.Node {
			servers := slices.DeleteFunc(c.Servers(), func(server *testcluster.Node) bool { return server.Zone != zone })
			for _, server := range servers {
				server.Kill()
			}
			time.Sleep(time.Minute)
			return servers
		}
		restartNodes(killZone("0"))
		time.Sleep(time.Minute)
		killZone("1")
		require.Zero(t, c.getStatus().UnavailablePartitionCount)
	})
}
