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
	"github.com/mulberry-render-works/rangefs/internal/manager/health"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestStatusNamesNodesWithQuarantinedStores(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		c.createFileSystem("show", client.FileSystemOptions{})
		c.waitUntilSettled(time.Minute)
		listProblems := func() []health.Problem {
			_, problems := health.Diagnose(c.getStatus(), c.listServers().Servers, "")
			return problems
		}
		damagedNodes := []*testcluster.Node{c.Managers()[1], c.Servers()[2]}
		for _, node := range damagedNodes {
			node.Kill()
			require.NoError(t, node.Disk.RemoveAll("/data/store/identity")) // No repair releases a store of an unknown cluster.
			node.Start()
		}
		c.waitUntil(time.Minute, "the quarantines are the only problem", func() bool {
			problems := listProblems()
			return len(problems) == 1 && strings.Contains(fmt.Sprint(problems), "damaged store: 2 (manager-1, server-2)")
		})
		for _, node := range damagedNodes {
			require.NoError(t, node.Disk.RemoveAll("/data/quarantine"))
		}
		c.waitUntil(time.Minute, "no problem is listed", func() bool { return len(listProblems()) == 0 })
	})
}

// With three servers, the quarantining one is the only target of the repair.
func TestQuarantinedFilesDoNotBlockTheRepair(t *testing.T) {
	runCluster(t, testcluster.Config{ServerCount: 3}, func(t *testing.T, c cluster) {
		fileSystem, node := c.createFileSystem("show", client.FileSystemOptions{}), c.Servers()[0]
		inodes := makeDirectories(t, fileSystem, "a", 50)
		c.waitUntilSettled(time.Minute)
		node.Kill()
		require.NoError(t, node.Disk.RemoveAll("/data/store/wal"))
		var isReleased atomic.Bool
		var refusedWriteCount atomic.Int64
		node.Disk.SetFault(func(operation memorydisk.Operation, path string) error {
			if operation == memorydisk.OperationRemove && strings.HasPrefix(path, "/data/quarantine/") {
				isReleased.Store(true)
			}
			if operation == memorydisk.OperationWrite && strings.Contains(path, "checkpoint") && !isReleased.Load() {
				refusedWriteCount.Add(1)
				return syscall.ENOSPC
			}
			return nil
		})
		node.Start()
		c.waitUntil(time.Minute, "a snapshot finds no space", func() bool { return refusedWriteCount.Load() > 0 })
		c.waitUntil(5*time.Minute, "no problem is listed", func() bool {
			_, problems := health.Diagnose(c.getStatus(), c.listServers().Servers, "")
			return len(problems) == 0
		})
		requireInodes(t, fileSystem, inodes)
	})
}

func TestDrainOutlastsAQuarantine(t *testing.T) {
	runCluster(t, testcluster.Config{ServerCount: 6}, func(t *testing.T, c cluster) {
		c.createFileSystem("show", client.FileSystemOptions{})
		c.waitUntilSettled(time.Minute)
		node := c.Servers()[0]
		require.NoError(t, c.Admin.DrainServer(t.Context(), node.Name))
		node.Kill()
		require.NoError(t, node.Disk.RemoveAll("/data/store/wal"))
		getServer := func() *pb.ServerInfo {
			servers := c.listServers().Servers
			return servers[slices.IndexFunc(servers, func(server *pb.ServerInfo) bool {
				return server.Name == node.Name && server.State != pb.ServerState_SERVER_STATE_REPLACED
			})]
		}
		formerStoreID := getServer().StoreId
		node.Start()
		c.waitUntil(time.Minute, "the new store is live", func() bool { return getServer().StoreId != formerStoreID && getServer().IsLive })
		require.Equal(t, pb.ServerState_SERVER_STATE_DRAINING, getServer().State)
	})
}

func TestDrainAndRemovalWaitForTheReplicasOfAQuarantinedStore(t *testing.T) {
	for name, isRemoval := range map[string]bool{"drain": false, "remove": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testcluster.Config{ServerCount: 4}, func(t *testing.T, c cluster) {
				c.createFileSystem("show", client.FileSystemOptions{})
				c.waitUntilSettled(time.Minute)
				node, target := c.Servers()[0], c.Servers()[1]
				target.Kill()
				node.Kill()
				changeState, expectedCount := c.Admin.DrainServer, 4
				if isRemoval {
					changeState, expectedCount = c.Admin.RemoveServer, 3
				}
				require.NoError(t, changeState(t.Context(), node.Name))
				require.NoError(t, node.Disk.RemoveAll("/data/store/wal"))
				node.Start()
				time.Sleep(30 * time.Second)
				result := make(chan error, 1)
				go func() { result <- c.Admin.WaitDrained(t.Context(), node.Name, nil) }()
				time.Sleep(5 * time.Second)
				require.Empty(t, result, "the wait ended before any replica was rebuilt")
				target.Start()
				c.waitUntil(5*time.Minute, "the wait has ended", func() bool { return len(result) > 0 })
				require.NoError(t, <-result)
				require.Zero(t, c.getStatus().UnderReplicatedPartitionCount)
				require.Len(t, c.listServers().Servers, expectedCount)
			})
		})
	}
}
