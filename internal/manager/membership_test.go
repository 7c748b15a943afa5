package manager_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/manager"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/server"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// The delays cover every phase of the removed manager's heartbeats.
func TestRemovedManagerVotesUntilItsRemovalIsDurable(t *testing.T) {
	for delay := time.Duration(0); delay < time.Second; delay += 70 * time.Millisecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			runCluster(t, testcluster.Config{ServerCount: 1}, func(t *testing.T, c cluster) {
				leader := c.getManagerLeader()
				followers := slices.DeleteFunc(c.Managers(), func(n *testcluster.Node) bool { return n == leader })
				time.Sleep(2100 * time.Millisecond)
				followers[1].Kill() // Its heartbeats get a phase between two membership passes of the leader.
				followers[1].Start()
				c.Admin.LearnManagers([]string{c.AddManager().Address})
				c.waitForManagers(4)
				followers[0].Kill()
				time.Sleep(5*time.Second + delay)
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				defer cancel()
				require.NoError(t, c.Admin.RemoveManager(ctx, followers[1].Name))
				require.ErrorContains(t, followers[1].Wait(), "was removed")
				_, err := c.Admin.CreateFileSystem(ctx, "show", nil)
				require.NoError(t, err)
			})
		})
	}
}

func TestErasedManagerDoesNotCountAsVoting(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		time.Sleep(2 * time.Second)
		managers := c.listServers().Managers
		erased := managers[slices.IndexFunc(managers, func(m *pb.ManagerInfo) bool { return !m.IsLeader })]
		require.True(t, c.Admin.IsManagerVoting(t.Context(), erased))
		wipeNode(c.GetNode(erased.Name))
		c.waitUntil(30*time.Second, "the new store votes", func() bool {
			require.False(t, c.Admin.IsManagerVoting(t.Context(), erased))
			return slices.ContainsFunc(c.listServers().Managers, func(m *pb.ManagerInfo) bool {
				return m.Name == erased.Name && c.Admin.IsManagerVoting(t.Context(), m)
			})
		})
	})
}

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

func TestLearnerThatCannotCatchUpDoesNotBlockALaterManager(t *testing.T) {
	runCluster(t, testcluster.Config{ServerCount: 1}, func(t *testing.T, c cluster) {
		stalled := c.AddManager()
		stalled.Disk.SetFault(func(operation memorydisk.Operation, path string) error {
			if operation == memorydisk.OperationWrite && strings.Contains(path, "checkpoint") {
				return syscall.ENOSPC
			}
			return nil
		})
		time.Sleep(5 * time.Second)
		later := c.AddManager()
		isVoter := func(node *testcluster.Node) bool {
			return slices.ContainsFunc(c.listServers().Managers, func(m *pb.ManagerInfo) bool { return m.Name == node.Name && m.IsVoter })
		}
		c.waitUntil(10*time.Second, "the later manager votes", func() bool { return isVoter(later) })
		require.False(t, isVoter(stalled))
		stalled.Disk.SetFault(nil)
		c.waitUntil(time.Minute, "the first one votes", func() bool { return isVoter(stalled) })
	})
}
