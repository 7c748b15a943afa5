package manager_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/manager"
	"github.com/mulberry-render-works/rangefs/internal/server"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// A replica misses the replacement of one voter and reboots, and the other former voter loses its disk.
func TestRebootedReplicaThatMissedAMoveAwaitsTheNewVoter(t *testing.T) {
	for name, stopNewVoter := range map[string]func(*testcluster.Node){"running": nil, "killed": (*testcluster.Node).Kill, "rebooted": (*testcluster.Node).LosePower} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testcluster.Config{ServerCount: 4, Manager: manager.Config{RepairDelay: time.Hour}}, func(t *testing.T, c cluster) {
				fileSystem := c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1})
				time.Sleep(3 * time.Second)
				replicas := c.listPartitions("show")[0].Replicas
				lagging, wiped := c.GetNode(replicas[0].ServerName), c.GetNode(replicas[1].ServerName)
				lagging.LosePower()
				require.NoError(t, c.Admin.DrainServer(t.Context(), replicas[2].ServerName))
				time.Sleep(10 * time.Second)
				newVoter := c.GetNode(c.listPartitions("show")[0].Replicas[2].ServerName)
				require.NotEqual(t, replicas[2].ServerName, newVoter.Name)
				expected := makeDirectories(t, fileSystem, "acknowledged", 1)
				wipeNode(wiped)
				if stopNewVoter != nil {
					stopNewVoter(newVoter)
				}
				lagging.Start()
				time.Sleep(time.Minute)
				if stopNewVoter != nil {
					_, err := fileSystem.Stat(t.Context(), "/acknowledged-0")
					require.ErrorIs(t, err, client.ErrUnavailable)
					newVoter.Start()
				}
				requireInodes(t, fileSystem, expected)
			})
		})
	}
}

func TestGroupOfTwoGrowsBeforeADrainingVoterLeaves(t *testing.T) {
	runCluster(t, testcluster.Config{ServerCount: 2, Server: server.Config{MemoryLimit: 100 << 30}}, func(t *testing.T, c cluster) {
		c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1})
		c.waitUntilSettled(time.Minute)
		added := c.AddServer()
		added.MemoryUsage.Store(85 << 30) // It takes no replica until the drain has begun.
		time.Sleep(5 * time.Second)
		require.Len(t, c.listPartitions("show")[0].Replicas, 2)
		require.NoError(t, c.Admin.DrainServer(t.Context(), c.Servers()[0].Name))
		added.MemoryUsage.Store(0)
		time.Sleep(time.Minute)
		require.Len(t, c.listPartitions("show")[0].Replicas, 3)
	})
}
