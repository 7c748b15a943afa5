package manager_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/manager"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestPauseOfTheManagersIsNotReportedAsAnOutage(t *testing.T) {
	for name, testCase := range map[string]struct {
		managerCount   int
		isLeaderPaused bool
		duration       time.Duration
	}{
		"only manager":        {1, true, 12 * time.Second},
		"all managers":        {3, true, 12 * time.Second},
		"all managers, short": {3, true, 3 * time.Second},
		"followers":           {3, false, 12 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			config := testcluster.Config{ManagerCount: testCase.managerCount, ServerCount: 6, PrepareNode: usePausableClock,
				Manager: manager.Config{DisableBalancing: true, RepairDelay: 5 * time.Second}}
			runCluster(t, config, func(t *testing.T, c cluster) {
				c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 8})
				c.waitUntilSettled(time.Minute)
				listConfigurationVersions := func() (versions []uint64) {
					for _, partition := range c.listPartitions("show") {
						versions = append(versions, partition.ConfigurationVersion)
					}
					return versions
				}
				expectedVersions, leader := listConfigurationVersions(), c.getManagerLeader()
				paused := slices.DeleteFunc(slices.Clone(c.Managers()), func(node *testcluster.Node) bool { return node == leader && !testCase.isLeaderPaused })
				runConcurrently(paused, c.pauseNode)
				time.Sleep(testCase.duration)
				c.resumeNodes(paused...)
				for range 300 {
					status := c.getStatus()
					require.EqualValues(t, 6, status.LiveServerCount)
					require.Zero(t, status.UnavailablePartitionCount+status.UnderReplicatedPartitionCount+status.MovingPartitionCount+status.CreatingPartitionCount, "%v", status)
					time.Sleep(20 * time.Millisecond)
				}
				require.Equal(t, expectedVersions, listConfigurationVersions(), "a replica has moved, or a partition was created")
				// A creation waits until the servers have a catalog with a higher version.
				makeDirectories(t, c.createFileSystem("later", client.FileSystemOptions{}), "a", 3)
			})
		})
	}
}

func TestServerThatDiesDuringAPauseOfTheManagersIsReportedAndRepaired(t *testing.T) {
	config := testcluster.Config{ManagerCount: 1, ServerCount: 4, PrepareNode: usePausableClock, Manager: manager.Config{RepairDelay: 5 * time.Second}}
	runCluster(t, config, func(t *testing.T, c cluster) {
		c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 4})
		c.waitUntilSettled(time.Minute)
		c.pauseNode(c.Managers()[0])
		c.Servers()[0].Kill()
		time.Sleep(12 * time.Second)
		c.resumeNodes(c.Managers()...)
		status := c.getStatus()
		require.EqualValues(t, 3, status.LiveServerCount)
		require.Zero(t, status.UnavailablePartitionCount)
		c.waitUntilSettled(time.Minute)
	})
}

// No interval between two pauses reaches the timeout of a server, and each pause discards the reports.
func TestRepeatedPausesDoNotStopARepair(t *testing.T) {
	config := testcluster.Config{ManagerCount: 1, ServerCount: 4, PrepareNode: usePausableClock, Manager: manager.Config{RepairDelay: 15 * time.Second, DisableBalancing: true}}
	runCluster(t, config, func(t *testing.T, c cluster) {
		c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 4})
		c.waitUntilSettled(time.Minute)
		c.pauseNode(c.Servers()[0])
		defer c.resumeNodes(c.Servers()[0])
		for range 15 {
			c.pauseNode(c.Managers()[0])
			time.Sleep(2500 * time.Millisecond)
			c.resumeNodes(c.Managers()...)
			time.Sleep(2500 * time.Millisecond)
		}
		startTime := time.Now()
		require.Zero(t, c.getStatus().UnderReplicatedPartitionCount)
		require.Less(t, time.Since(startTime), 100*time.Millisecond, "the leader still awaits the report of the silent server")
	})
}
