package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestDeposedLeaderOfTheTailDoesNotDeclareANumberUnissued(t *testing.T) {
	config := testcluster.Config{PrepareNode: func(node *testcluster.Node) { node.Clock = newMachineClock(rand.New(rand.NewPCG(1, 1))) }}
	runCluster(t, config, func(t *testing.T, cluster *testcluster.Cluster) {
		current := createFileSystem(t, cluster, client.FileSystemOptions{PartitionThreshold: 10, RangeSize: 10, OpenPartitions: 1})
		time.Sleep(2 * time.Second)
		stale := openFileSystem(t, cluster)
		list, err := cluster.Admin.ListPartitions(t.Context(), fileSystemName)
		require.NoError(t, err)
		tail := list.Partitions[len(list.Partitions)-1]
		deposed := cluster.GetNode(tail.LeaderName)
		cluster.Network.Pause(deposed.Name)
		getClock(deposed).setPaused(true)
		var file client.FileInfo
		for index := 0; file.Inode < tail.AllocationLimit; index++ { // Few files exist at a time, so the limit rises without a cap.
			if index > 0 {
				require.NoError(t, current.Unlink(t.Context(), fmt.Sprint("/", index-1)))
			}
			file, err = current.Create(t.Context(), fmt.Sprint("/", index), 0o644)
			require.NoError(t, err)
			time.Sleep(300 * time.Millisecond)
		}
		for _, node := range cluster.Nodes() {
			cluster.Network.Cut(deposed.Name, node.Name)
		}
		getClock(deposed).forgetPause()
		getClock(deposed).setPaused(false)
		cluster.Network.Resume(deposed.Name)
		require.NoError(t, stale.SetXattrAt(t.Context(), file.Inode, "", "user.name", nil, 0))
	})
}
