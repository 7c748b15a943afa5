package manager_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/manager"
	"github.com/mulberry-render-works/rangefs/internal/manager/health"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/store"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func (c cluster) describeProblems() string {
	_, problems := health.Diagnose(c.getStatus(), c.listServers().Servers, "")
	return fmt.Sprint(problems)
}

func (c cluster) areAllServersLive() bool {
	return !slices.ContainsFunc(c.listServers().Servers, func(server *pb.ServerInfo) bool { return !server.IsLive })
}

func TestStatusNamesTheDiskOfAStalledServer(t *testing.T) {
	for expected, stallDisk := range map[string]func(*memorydisk.Disk){
		"Servers with a stalled disk: 1": func(device *memorydisk.Disk) { device.SetStalled(true) },
		"Servers with a full disk: 1": func(device *memorydisk.Disk) {
			device.SetFault(func(memorydisk.Operation, string) error { return syscall.ENOSPC })
		},
	} {
		t.Run(expected, func(t *testing.T) {
			runCluster(t, testcluster.Config{ServerCount: 3}, func(t *testing.T, c cluster) {
				fileSystem, node := c.createFileSystem("show", client.FileSystemOptions{}), c.Servers()[0]
				stallDisk(node.Disk)
				makeDirectories(t, fileSystem, "a", 5)
				time.Sleep(15 * time.Second)
				require.Contains(t, c.describeProblems(), expected)
				require.NotContains(t, c.describeProblems(), "Servers down")
				node.LosePower()
				time.Sleep(15 * time.Second)
				require.Contains(t, c.describeProblems(), "Servers down: 1")
			})
		})
	}
}

func TestFullDiskFreesTheCheckpointsOfRepairedReplicas(t *testing.T) {
	config := testcluster.Config{ServerCount: 4}
	config.Server.StoreTuning.CheckpointLogBytes = 256
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restart before the tombstone: ", isRestarted), func(t *testing.T) {
			runCluster(t, config, func(t *testing.T, c cluster) {
				fileSystem, node := c.createFileSystem("show", client.FileSystemOptions{}), c.Servers()[0]
				inodes := makeDirectories(t, fileSystem, "a", 50)
				c.waitUntilSettled(time.Minute)
				var isFreed atomic.Bool
				node.Disk.SetFault(func(operation memorydisk.Operation, path string) error {
					if operation == memorydisk.OperationRemove && strings.HasSuffix(path, ".checkpoint") {
						isFreed.Store(true)
					}
					if operation == memorydisk.OperationWrite && strings.Contains(path, ".wal") && (isRestarted || !isFreed.Load()) {
						return syscall.ENOSPC
					}
					return nil
				})
				makeDirectories(t, fileSystem, "b", 10)
				c.waitUntil(time.Minute, "the server has stalled", func() bool { return !c.areAllServersLive() })
				c.waitUntil(5*time.Minute, "a checkpoint is freed", isFreed.Load)
				if isRestarted {
					node.Kill()
					node.Disk.SetFault(nil)
					node.Start()
				}
				c.waitUntil(5*time.Minute, "no problem is listed", func() bool { return c.areAllServersLive() && c.describeProblems() == "[]" })
				requireInodes(t, fileSystem, inodes)
			})
		})
	}
}

func TestRestartAfterFreeingTheOnlyCheckpointKeepsTheStore(t *testing.T) {
	config := testcluster.Config{ServerCount: 4, Manager: manager.Config{DisableBalancing: true}}
	config.Server.StoreTuning.CheckpointLogBytes = 256
	runCluster(t, config, func(t *testing.T, c cluster) {
		fileSystem := c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1})
		makeDirectories(t, fileSystem, "a", 50)
		c.waitUntilSettled(time.Minute)
		node := c.listHolders("show")[0]
		getInfo := func() *pb.ServerInfo { return c.listServers().Servers[slices.Index(c.Servers(), node)] }
		before := getInfo()
		require.EqualValues(t, 1, before.ReplicaCount)
		node.Disk.SetFault(func(operation memorydisk.Operation, _ string) error {
			if operation == memorydisk.OperationWrite {
				return syscall.ENOSPC
			}
			return nil
		})
		makeDirectories(t, fileSystem, "b", 10)
		c.waitUntil(5*time.Minute, "the checkpoint is freed", func() bool {
			names, err := node.Disk.List("/data/store/checkpoints")
			return err == nil && len(names) == 0
		})
		node.Kill()
		node.Disk.SetFault(nil)
		node.Start()
		c.waitUntil(time.Minute, "the replica is deleted", func() bool { return getInfo().IsLive && getInfo().ReplicaCount == 0 })
		require.Equal(t, before.StoreId, getInfo().StoreId)
	})
}

func TestServerWhoseCheckpointHangsIsRepaired(t *testing.T) {
	config := testcluster.Config{ServerCount: 4, Manager: manager.Config{RepairDelay: 10 * time.Second, DisableBalancing: true}}
	config.Server.StoreTuning = store.Tuning{CheckpointLogBytes: 256, MaxLiveLogBytes: 4096}
	runCluster(t, config, func(t *testing.T, c cluster) {
		fileSystem := c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1})
		node := c.GetNode(c.listPartitions("show")[0].Replicas[0].ServerName)
		release := make(chan struct{})
		defer close(release)
		node.Disk.SetFault(func(operation memorydisk.Operation, path string) error {
			if operation == memorydisk.OperationWrite && strings.Contains(path, "checkpoint") {
				<-release
			}
			return nil
		})
		for range 50 {
			require.NoError(t, fileSystem.SetXattr(t.Context(), "/", "user.padding", make([]byte, 4096), 0))
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(2 * time.Minute)
		require.Contains(t, c.describeProblems(), "Servers with a stalled disk: 1 ("+node.Name)
		require.False(t, slices.Contains(c.listHolders("show"), node))
		require.Zero(t, c.getStatus().UnderReplicatedPartitionCount)
	})
}

// restartFollowerInNeedOfSnapshot calls prepare while the follower is stopped, and returns it.
func (c cluster) restartFollowerInNeedOfSnapshot(prepare func(*testcluster.Node)) *testcluster.Node {
	fileSystem := c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1})
	node := c.listHolders("show")[2]
	node.Kill()
	for path := range makeDirectories(c.t, fileSystem, "a", 100) {
		require.NoError(c.t, fileSystem.SetXattr(c.t.Context(), path, "user.padding", make([]byte, 32<<10), 0))
	}
	time.Sleep(2 * time.Second)
	prepare(node)
	node.Start()
	return node
}

func newSnapshotConfig(serverCount int) testcluster.Config {
	config := testcluster.Config{ServerCount: serverCount, Manager: manager.Config{DisableBalancing: true}}
	config.Server.StoreTuning = store.Tuning{SegmentBytes: 128 << 10, CheckpointLogBytes: 256}
	return config
}

func TestVoterThatRefusesSnapshotsIsRepaired(t *testing.T) {
	const memoryLimit = 8 << 20
	for problem, prepare := range map[string]func(*testcluster.Node){
		"Servers without the memory for a snapshot": func(node *testcluster.Node) { node.MemoryUsage.Store(memoryLimit * 3 / 4) },
		"Servers with a full disk":                  func(node *testcluster.Node) { node.Disk.SetCapacity(node.Disk.UsedBytes() + 1<<20) },
	} {
		t.Run(problem, func(t *testing.T) {
			config := newSnapshotConfig(4)
			config.Server.MemoryLimit = memoryLimit
			runCluster(t, config, func(t *testing.T, c cluster) {
				node := c.restartFollowerInNeedOfSnapshot(prepare)
				time.Sleep(manager.DefaultRepairDelay / 2)
				assert.Contains(t, c.describeProblems(), problem+": 1 ("+node.Name)
				require.True(t, slices.Contains(c.listHolders("show"), node), "the replica was moved before the repair delay")
				c.waitUntilSettled(manager.DefaultRepairDelay)
				c.waitUntil(2*time.Minute, "no problem is listed", func() bool { return c.describeProblems() == "[]" })
			})
		})
	}
}

func TestFullDiskReceivesFewSnapshots(t *testing.T) {
	runCluster(t, newSnapshotConfig(3), func(t *testing.T, c cluster) {
		var attemptCount atomic.Int64
		node := c.restartFollowerInNeedOfSnapshot(func(node *testcluster.Node) {
			node.Disk.SetFault(func(operation memorydisk.Operation, path string) error {
				if operation != memorydisk.OperationWrite || !strings.HasSuffix(path, ".checkpoint") {
					return nil
				}
				attemptCount.Add(1)
				return syscall.ENOSPC
			})
		})
		time.Sleep(3 * time.Minute)
		require.Contains(t, c.describeProblems(), "Servers with a full disk: 1")
		require.LessOrEqual(t, attemptCount.Load(), int64(7))
		node.Disk.SetFault(nil)
		c.waitUntilSettled(time.Minute)
	})
}

func TestDeletionFreesFullDisks(t *testing.T) {
	config := testcluster.Config{}
	config.Server.StoreTuning.CheckpointLogBytes = 256
	runCluster(t, config, func(t *testing.T, c cluster) {
		kept, scratch := c.createFileSystem("show", client.FileSystemOptions{}), c.createFileSystem("scratch", client.FileSystemOptions{})
		makeDirectories(t, scratch, "a", 50)
		c.waitUntilSettled(time.Minute)
		var isDeleting atomic.Bool
		for _, node := range c.Servers() {
			var isFreed atomic.Bool
			node.Disk.SetFault(func(operation memorydisk.Operation, path string) error {
				if isDeleting.Load() && operation == memorydisk.OperationRemove && strings.HasSuffix(path, ".checkpoint") {
					isFreed.Store(true)
				}
				if operation == memorydisk.OperationWrite && strings.Contains(path, ".wal") && !isFreed.Load() {
					return syscall.ENOSPC
				}
				return nil
			})
		}
		_, err := scratch.Mkdir(t.Context(), "/full", 0o755)
		require.Error(t, err)
		c.waitUntil(time.Minute, "every server has stalled", func() bool { return c.getStatus().LiveServerCount == 0 })
		isDeleting.Store(true)
		dialed, _ := c.Dial(client.Config{})
		require.NoError(t, dialed.DeleteFileSystem(t.Context(), "scratch"))
		makeDirectories(t, kept, "b", 1)
	})
}
