package manager_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/manager"
	"github.com/mulberry-render-works/rangefs/internal/manager/health"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestGrowthIsNotReportedAsUnavailable(t *testing.T) {
	config := testcluster.Config{PrepareNode: func(node *testcluster.Node) { node.Disk.SetSyncLatency(5 * time.Millisecond) }}
	runCluster(t, config, func(t *testing.T, c cluster) {
		stopLoad := startLoad(t, c.createFileSystem("show", client.FileSystemOptions{PartitionThreshold: 5}))
		for c.getStatus().PartitionCount < 12 {
			require.Zero(t, c.getStatus().UnavailablePartitionCount)
			time.Sleep(2 * time.Millisecond)
		}
		stopLoad()
	})
}

func TestLeaderTransferIsNotReportedAsUnavailable(t *testing.T) {
	config := testcluster.Config{ServerCount: 4, PrepareNode: func(node *testcluster.Node) { node.Disk.SetSyncLatency(5 * time.Millisecond) }}
	runCluster(t, config, func(t *testing.T, c cluster) {
		stopLoad := startLoad(t, c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 8}))
		requireAvailableFor := func(duration time.Duration) {
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(4 * time.Millisecond) {
				require.Zero(t, c.getStatus().UnavailablePartitionCount)
			}
		}
		c.waitUntilSettled(time.Minute)
		stopped := c.Servers()[0]
		var stopping sync.WaitGroup
		stopping.Go(func() { assert.NoError(t, stopped.Stop()) })
		requireAvailableFor(time.Second)
		stopping.Wait()
		stopped.Start()
		requireAvailableFor(10 * time.Second)
		require.NotZero(t, c.listServers().Servers[0].LeaderCount, "the balancer has transferred no leadership")
		require.NoError(t, c.Admin.DrainServer(t.Context(), stopped.Name))
		requireAvailableFor(2 * time.Second)
		stopLoad()
	})
}

func TestManagerWithStalledDiskIsNotLive(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		time.Sleep(2 * time.Second)
		leader := c.getManagerLeader()
		followers := slices.DeleteFunc(slices.Clone(c.Managers()), func(node *testcluster.Node) bool { return node == leader })
		followers[0].Disk.SetStalled(true)
		defer followers[0].Disk.SetStalled(false)
		c.createFileSystem("show", client.FileSystemOptions{})
		time.Sleep(8 * time.Second)
		for _, info := range c.getStatus().Managers {
			require.Equal(t, info.Name != followers[0].Name, info.IsLive, info.Name)
		}
		require.ErrorContains(t, c.Admin.RemoveManager(t.Context(), followers[1].Name), "no majority")
	})
}

func TestVoterThatHasNotCaughtUpDoesNotCount(t *testing.T) {
	runCluster(t, testcluster.Config{Manager: manager.Config{DisableBalancing: true}}, func(t *testing.T, c cluster) {
		fileSystem, lagging := c.createFileSystem("show", client.FileSystemOptions{}), c.Servers()[0]
		require.NoError(t, lagging.Stop())
		makeDirectories(t, fileSystem, "a", 20)
		lagging.Start()
		c.waitUntilSettled(10 * time.Second)
		// The server keeps sending heartbeats, and acknowledges each entry seconds after its commit.
		lagging.Disk.SetSyncLatency(1900 * time.Millisecond)
		stopLoad := startLoad(t, fileSystem)
		c.waitUntil(time.Minute, "a partition is under-replicated while every server is up", func() bool {
			status := c.getStatus()
			return status.LiveServerCount == 3 && status.UnderReplicatedPartitionCount > 0
		})
		lagging.Disk.SetSyncLatency(0)
		stopLoad()
		c.waitUntilSettled(10 * time.Second)
	})
}

func TestKilledFollowingManagerIsNotLive(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		time.Sleep(2 * time.Second)
		leader := c.getManagerLeader()
		followers := slices.DeleteFunc(slices.Clone(c.Managers()), func(node *testcluster.Node) bool { return node == leader })
		followers[0].Kill()
		time.Sleep(10 * time.Millisecond)
		for _, info := range c.getStatus().Managers {
			require.Equal(t, info.Name != followers[0].Name, info.IsLive, info.Name)
		}
		require.ErrorContains(t, c.Admin.RemoveManager(t.Context(), followers[1].Name), "no majority")
	})
}

func TestKilledLeadingManagerIsNotLive(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		time.Sleep(2 * time.Second)
		leader := c.getManagerLeader()
		leader.Kill()
		for range 40 {
			for _, info := range c.getStatus().Managers {
				require.Equal(t, info.Name != leader.Name, info.IsLive, info.Name)
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestStatusSuggestsNoRecoveryAfterAReboot(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		fileSystem := c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1})
		c.waitUntilSettled(time.Minute)
		expected := makeDirectories(t, fileSystem, "before", 5)
		rebooted, lost := c.Servers()[0], c.Servers()[1]
		lost.Kill()
		rebooted.LosePower()
		rebooted.Start()
		for range 16 {
			time.Sleep(500 * time.Millisecond)
			survey, err := c.NewAdmin().SurveyDisks(t.Context())
			require.NoError(t, err)
			// The dashboard has no survey.
			for _, confirmationCommand := range []string{"", health.FormatConfirmationCommand(survey.ListSilent())} {
				_, problems := health.Diagnose(c.getStatus(), c.listServers().Servers, confirmationCommand)
				for _, problem := range problems {
					require.NotContains(t, problem.Action, "partition recover", "%s runs with an intact replica", rebooted.Name)
				}
			}
		}
		servers := c.listServers().Servers
		require.Equal(t, []bool{true, false}, []bool{servers[0].IsStarting, servers[1].IsStarting})
		_, err := c.Admin.RecoverPartition(t.Context(), "show", c.listPartitions("show")[0].Id, admin.RecoveryOptions{
			AcceptDataLoss: true, ErasedServers: []string{rebooted.Name, lost.Name},
		})
		require.ErrorContains(t, err, "is running with its state directory")
		require.NoError(t, c.ConfirmDisks(lost))
		requireInodes(t, fileSystem, expected)
	})
}

// requireNoRecoveryAdvice returns the problems.
func (c cluster) requireNoRecoveryAdvice(servers []*pb.ServerInfo) []health.Problem {
	_, problems := health.Diagnose(c.getStatus(), servers, "")
	for _, problem := range problems {
		require.NotContains(c.t, problem.Action, "partition recover")
	}
	return problems
}

func TestStatusSuggestsNoRecoveryForServersThatAreCutOffFromTheManagers(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		fileSystem := c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 3})
		c.waitUntilSettled(time.Minute)
		cutOff := func(servers ...*testcluster.Node) {
			for _, server := range servers {
				for _, node := range c.Managers() {
					c.Network.Cut(server.Name, node.Name)
				}
			}
			time.Sleep(20 * time.Second)
			require.NotZero(t, c.getStatus().UnavailablePartitionCount)
		}
		for _, server := range c.Servers()[:2] { // They would otherwise pass their partitions to the third.
			c.Network.Cut(server.Name, c.Servers()[2].Name)
		}
		cutOff(c.Servers()[:2]...)
		servers := c.listServers().Servers
		survey, err := c.NewAdmin().SurveyDisks(t.Context())
		require.NoError(t, err)
		survey.MarkAnswered(servers)
		require.Contains(t, c.requireNoRecoveryAdvice(servers)[0].Action, "They are running")

		cutOff(c.Servers()[2])
		problems := c.requireNoRecoveryAdvice(c.listServers().Servers) // The dashboard has no survey.
		require.Len(t, problems, 1)
		require.Contains(t, problems[0].Summary, "unknown")
		makeDirectories(t, fileSystem, "served", 1)
	})
}

func TestListOfFileSystemsHasEveryInodeAfterAFailover(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		makeDirectories(t, c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 6}), "a", 30)
		time.Sleep(5 * time.Second)
		c.Network.SetDelay(time.Millisecond, 20*time.Millisecond)
		c.getManagerLeader().Kill()
		getInfo := func() *pb.FileSystemInfo {
			infos, err := c.Admin.ListFileSystems(t.Context())
			require.NoError(t, err)
			return infos[0]
		}
		for range 100 {
			info := getInfo()
			require.EqualValues(t, 31, info.InodeCount)
			require.False(t, info.HasUnavailablePartition)
		}
		c.Servers()[0].Kill()
		c.Servers()[1].Kill()
		c.waitUntil(time.Minute, "the list marks its counts as incomplete", func() bool { return getInfo().HasUnavailablePartition })
	})
}

func TestStatusAdvisesNoWaitForARootThatNoServerHasSpaceFor(t *testing.T) {
	const memoryLimit = 1 << 30
	config := testcluster.Config{ServerCount: 6, Manager: manager.Config{RepairDelay: 10 * time.Second, DisableBalancing: true}}
	config.Server.MemoryLimit = memoryLimit
	runCluster(t, config, func(t *testing.T, c cluster) {
		c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1})
		c.waitUntilSettled(time.Minute)
		replicas := c.listPartitions("show")[0].Replicas
		require.Len(t, replicas, 5)
		var full, lost *testcluster.Node
		for _, node := range c.Servers() {
			if slices.ContainsFunc(replicas, func(replica *pb.ReplicaInfo) bool { return replica.ServerName == node.Name }) {
				lost = node
			} else {
				full = node
			}
		}
		full.MemoryUsage.Store(memoryLimit)
		lost.Kill()
		for _, delay := range []time.Duration{5 * time.Second, time.Minute} {
			time.Sleep(delay)
			require.EqualValues(t, 1, c.getStatus().UnderReplicatedPartitionCount)
			for _, problem := range c.requireNoRecoveryAdvice(c.listServers().Servers) {
				require.NotContains(t, problem.Action, "Wait for the repair")
				require.NotContains(t, problem.Action, "server remove")
			}
		}
		full.MemoryUsage.Store(0)
		c.waitUntil(2*time.Minute, "the root is repaired", func() bool { return c.getStatus().UnderReplicatedPartitionCount == 0 })
	})
}

func TestStatusIsHealthyOnlyAfterReplicasHaveReturnedToTheirZone(t *testing.T) {
	config := testcluster.Config{ServerCount: 6, Manager: manager.Config{DisableBalancing: true, RepairDelay: 5 * time.Second},
		PrepareNode: func(node *testcluster.Node) { node.Zone = fmt.Sprint(node.Name[len(node.Name)-1] % 3) }}
	runCluster(t, config, func(t *testing.T, c cluster) {
		c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 24})
		c.waitUntilSettled(time.Minute)
		listZone := func(zone string) []*testcluster.Node {
			return slices.DeleteFunc(c.Servers(), func(server *testcluster.Node) bool { return server.Zone != zone })
		}
		runConcurrently(listZone("0"), (*testcluster.Node).Kill)
		time.Sleep(time.Minute)
		setWriteLatency(c.Servers(), 20*time.Millisecond)
		runConcurrently(listZone("0"), (*testcluster.Node).Start)
		c.waitUntil(2*time.Minute, "status lists no problem", func() bool { return len(c.describeProblems()) <= len("[]") })
		runConcurrently(listZone("1"), (*testcluster.Node).Kill)
		time.Sleep(10 * time.Second)
		require.Zero(t, c.getStatus().UnavailablePartitionCount)
	})
}
