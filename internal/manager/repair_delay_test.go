package manager_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/manager"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestFailoversOfTheManagersKeepTheRepairDelay(t *testing.T) {
	runCluster(t, testcluster.Config{Manager: manager.Config{RepairDelay: time.Minute}}, func(t *testing.T, c cluster) {
		c.createFileSystem("show", client.FileSystemOptions{})
		c.waitUntilSettled(20 * time.Second)
		c.Servers()[0].Kill()
		killTime := time.Now()
		c.AddServer()
		for _, elapsed := range []time.Duration{15 * time.Second, 30 * time.Second, 45 * time.Second, 55 * time.Second} {
			time.Sleep(time.Until(killTime.Add(elapsed)))
			require.NotZero(t, c.getStatus().UnderReplicatedPartitionCount, "the repair began before the delay ended")
			leader := c.getManagerLeader()
			leader.Kill()
			leader.Start()
		}
		time.Sleep(time.Until(killTime.Add(75 * time.Second)))
		require.Zero(t, c.getStatus().UnderReplicatedPartitionCount)
	})
}
