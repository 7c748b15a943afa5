package manager_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/health"
	"github.com/mulberry-render-works/rangefs/internal/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/manager"
	"github.com/mulberry-render-works/rangefs/internal/store"
	"github.com/mulberry-render-works/rangefs/internal/testcluster"
	pb "github.com/mulberry-render-works/rangefs/proto"
)

func (c cluster) describeProblems() string {
	_, problems := health.Diagnose(c.getStatus(), c.listServers().Servers, nil)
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

func TestKnownBugRefusingServerIsNotRepaired(t *testing.T) {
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
		var violation error
		if problems := c.describeProblems(); problems != "[]" && !strings.Contains(problems, node.Name) {
			violation = fmt.Errorf("%s is neither repaired nor named: %s", node.Name, problems)
		}
		knownbug.ExpectFailure(t, "refusing-server-is-not-repaired", violation)
	})
}
