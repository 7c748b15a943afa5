package manager_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestRecoveryAcceptsALeaderlessMajority(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		fileSystem := c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1})
		expected := makeDirectories(t, fileSystem, "before", 3)
		id, servers := c.listPartitions("show")[0].Id, c.Servers()
		for index, server := range servers {
			c.Network.Cut(server.Name, servers[(index+1)%len(servers)].Name)
		}
		restartNodes(servers)
		_, err := c.Admin.RecoverPartition(t.Context(), "show", id, true)
		require.NoError(t, err)
		requireInodes(t, fileSystem, expected)
	})
}

func TestPartitionWithoutReplicasRestartsEmpty(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		c.waitForCurrentVersion()
		fileSystem := c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 2})
		lost := slices.Collect(maps.Values(makeDirectories(t, fileSystem, "lost", 20)))
		partitions := c.listPartitions("show")
		for _, server := range c.Servers() {
			server.Kill()
		}
		time.Sleep(time.Minute)
		_, err := c.Admin.RecoverPartition(t.Context(), "show", partitions[0].Id, true)
		require.ErrorContains(t, err, "start server", "servers that are only down keep their data")

		for index, server := range c.Servers() {
			server.Disk = memorydisk.New(uint64(90 + index))
		}
		restartNodes(c.Servers())
		for _, partition := range partitions {
			recovery, err := c.Admin.RecoverPartition(t.Context(), "show", partition.Id, true)
			require.NoError(t, err)
			require.Empty(t, recovery.SurvivorName)
		}
		c.waitUntilSettled(time.Minute)
		created := makeDirectories(t, fileSystem, "lost", 20)
		for _, number := range created {
			require.NotContains(t, lost, number)
		}
		restartNodes(c.Servers())
		requireInodes(t, fileSystem, created)
	})
}

func TestDiscardedReplicasDoNotServeIfTheSurvivorNeverReports(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		fileSystem := c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1})
		expected := makeDirectories(t, fileSystem, "before", 1)
		time.Sleep(2 * time.Second)
		id, survivor, discarded := c.listPartitions("show")[0].Id, c.Servers()[0], c.Servers()[1:]
		for _, server := range discarded {
			server.Kill()
		}
		time.Sleep(5 * time.Second)
		survivor.Disk.SetSyncLatency(100 * time.Millisecond) // Delays its election, and so its report.
		_, err := c.Admin.RecoverPartition(t.Context(), "show", id, true)
		require.NoError(t, err)
		survivor.Kill()
		restartNodes(discarded)
		_, err = fileSystem.Create(t.Context(), "/lost", 0o644)
		require.Error(t, err)
		survivor.Start()
		requireInodes(t, fileSystem, expected)
	})
}

func TestInterruptedRecoveryReportsItsEffect(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		c.waitForCurrentVersion()
		c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1})
		time.Sleep(2 * time.Second)
		id, leader := c.listPartitions("show")[0].Id, c.getManagerLeader()
		for _, server := range c.Servers()[1:] {
			server.Kill()
		}
		time.Sleep(5 * time.Second)
		c.Servers()[0].Disk.SetSyncLatency(100 * time.Millisecond)
		time.AfterFunc(50*time.Millisecond, leader.Kill) // The survivor is then writing the forced membership.
		_, err := c.Admin.RecoverPartition(t.Context(), "show", id, true)
		require.ErrorContains(t, err, "may have recovered")
		_, err = c.Admin.RecoverPartition(t.Context(), "show", id, true)
		require.ErrorContains(t, err, "needs no recovery")
	})
}
