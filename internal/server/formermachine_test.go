package server_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// The lagging replica has met the moved store only while that was idle.
func TestCopyOnFormerMachineIsRefusedByAPeerOfTheLaterRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		connection, _ := cluster.Dial(client.Config{})
		fileSystem, err := connection.CreateFileSystem(t.Context(), "show", client.FileSystemOptions{OpenPartitions: 1})
		require.NoError(t, err)
		time.Sleep(time.Minute)
		list, err := cluster.Admin.ListPartitions(t.Context(), "show")
		require.NoError(t, err)
		leader := cluster.GetNode(list.Partitions[0].LeaderAddress)
		moved, lagging := getFollowers(cluster, list.Partitions[0])
		moved.Kill()
		formerMachine := moved.Disk // Unlike its clone, it has the counter.
		moved.Disk = formerMachine.Clone()
		moved.Start()
		time.Sleep(5 * time.Second)
		lagging.Kill()
		require.NoError(t, getError(fileSystem.Create(t.Context(), "/acknowledged", 0o644)))
		runOnEach([]*testcluster.Node{moved, leader}, (*testcluster.Node).Kill)
		lagging.Start()
		time.Sleep(2 * time.Second)
		runOnEach(cluster.Managers(), (*testcluster.Node).Kill)
		moved.Disk = formerMachine
		moved.Start()
		require.ErrorIs(t, getError(fileSystem.Stat(t.Context(), "/acknowledged")), client.ErrUnavailable)
		leader.Start()
		runOnEach(cluster.Managers(), (*testcluster.Node).Start)
		require.NoError(t, getError(fileSystem.Stat(t.Context(), "/acknowledged")))
	})
}
