package manager_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// cluster adds the assertions of these tests to a cluster of real daemons.
type cluster struct {
	*testcluster.Cluster
	t *testing.T
}

func runCluster(t *testing.T, config testcluster.Config, test func(t *testing.T, c cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, cluster{testcluster.Start(t, config), t}) })
}

func (c cluster) createFileSystem(name string, options client.FileSystemOptions) *client.FileSystem {
	c.t.Helper()
	dialed, _ := c.Dial(client.Config{})
	fileSystem, err := dialed.CreateFileSystem(c.t.Context(), name, options)
	require.NoError(c.t, err)
	return fileSystem
}

func (c cluster) getStatus() *pb.ClusterStatus {
	c.t.Helper()
	status, err := c.Admin.GetStatus(c.t.Context())
	require.NoError(c.t, err)
	return status
}

func (c cluster) listServers() *pb.ServerList {
	c.t.Helper()
	list, err := c.Admin.ListServers(c.t.Context())
	require.NoError(c.t, err)
	return list
}

// listPartitions also checks the range invariant.
func (c cluster) listPartitions(name string) []*pb.PartitionInfo {
	c.t.Helper()
	list, err := c.Admin.ListPartitions(c.t.Context(), name)
	require.NoError(c.t, err)
	expectedStart := uint64(1)
	for _, partition := range list.Partitions {
		require.NotZero(c.t, expectedStart, "a partition follows the tail")
		require.Equal(c.t, expectedStart, partition.Start)
		expectedStart = partition.End
	}
	require.Zero(c.t, expectedStart, "the last partition is not open-ended")
	return list.Partitions
}

func (c cluster) countOpen(name string) int {
	return len(slices.DeleteFunc(c.listPartitions(name), func(p *pb.PartitionInfo) bool { return p.State != pb.PartitionState_PARTITION_STATE_OPEN }))
}

func (c cluster) getManagerLeader() *testcluster.Node {
	managers := c.getStatus().Managers
	return c.GetNode(managers[slices.IndexFunc(managers, (*pb.ManagerInfo).GetIsLeader)].Name)
}

func (c cluster) waitUntil(timeout time.Duration, description string, condition func() bool) {
	c.t.Helper()
	testcluster.WaitUntil(c.t, timeout, description, condition)
}

// waitUntilSettled waits until every partition is whole and no work is left, and then checks for
// stray replicas.
func (c cluster) waitUntilSettled(timeout time.Duration) {
	c.t.Helper()
	deadline := time.Now().Add(timeout)
	for settledCount := 0; settledCount < 3; settledCount++ {
		time.Sleep(200 * time.Millisecond)
		s := c.getStatus()
		if s.CreatingPartitionCount+s.UnavailablePartitionCount+s.UnderReplicatedPartitionCount+s.MovingPartitionCount+s.DeletingReplicaCount > 0 {
			require.True(c.t, time.Now().Before(deadline), "the cluster has not settled after %v: %v", timeout, s)
			settledCount = -1
		}
	}
	strays, err := c.Admin.ListStrayReplicas(c.t.Context())
	require.NoError(c.t, err)
	require.Empty(c.t, strays)
}

func wipeNode(node *testcluster.Node) {
	node.Kill()
	node.Disk = memorydisk.New(99)
	node.Start()
}

// makeDirectories returns the inode number of each new path.
func makeDirectories(t *testing.T, fileSystem *client.FileSystem, prefix string, count int) map[string]uint64 {
	t.Helper()
	inodes := map[string]uint64{}
	for index := range count {
		path := fmt.Sprintf("/%s-%d", prefix, index)
		info, err := fileSystem.Mkdir(t.Context(), path, 0o755)
		if !assert.NoError(t, err) {
			break
		}
		inodes[path] = info.Inode
	}
	return inodes
}

func requireInodes(t *testing.T, fileSystem *client.FileSystem, expected map[string]uint64) {
	t.Helper()
	paths := map[uint64]string{}
	for path, inode := range expected {
		info, err := fileSystem.Stat(t.Context(), path)
		require.NoError(t, err)
		require.Equal(t, inode, info.Inode)
		require.Empty(t, paths[inode], "inode %d is also that of %s", inode, path)
		paths[inode] = path
	}
}

// startLoad makes directories until the returned function is called, which verifies them.
func startLoad(t *testing.T, fileSystem *client.FileSystem) (stopLoad func()) {
	stop, inodes := make(chan struct{}), map[string]uint64{}
	var worker sync.WaitGroup
	worker.Go(func() {
		for index := 0; ; index++ {
			for path, inode := range makeDirectories(t, fileSystem, fmt.Sprint("load-", index), 1) {
				inodes[path] = inode
			}
			select {
			case <-stop:
				return
			case <-time.After(50 * time.Millisecond):
			}
		}
	})
	stopWorker := sync.OnceFunc(func() { close(stop); worker.Wait() })
	t.Cleanup(stopWorker)
	return func() {
		stopWorker()
		require.NotEmpty(t, inodes)
		requireInodes(t, fileSystem, inodes)
	}
}

func (c cluster) waitForCurrentVersion() {
	c.waitUntil(time.Minute, "the current cluster version", func() bool { return c.getStatus().ClusterVersion == uint32(schema.CurrentVersion) })
}
