package manager_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/manager/health"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// startSlownessTest loads 20 partitions, and returns the server that leads the root.
func startSlownessTest(t *testing.T, c cluster) (rootLeader *testcluster.Node, stopLoad func()) {
	c.waitForCurrentVersion()
	fileSystem := c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 20})
	c.waitUntilSettled(time.Minute)
	time.Sleep(10 * time.Second)
	stopLoad = startLoad(t, fileSystem)
	time.Sleep(2 * time.Second)
	return c.GetNode(c.listPartitions("show")[0].LeaderName), stopLoad
}

func (c cluster) getServerInfo(node *testcluster.Node) *pb.ServerInfo {
	servers := c.listServers().Servers
	return servers[slices.IndexFunc(servers, func(s *pb.ServerInfo) bool { return s.Name == node.Name })]
}

func (c cluster) listLeaderNames(fileSystemName string) (names []string) {
	for _, partition := range c.listPartitions(fileSystemName) {
		names = append(names, partition.LeaderName)
	}
	return names
}

func TestSlowDiskLosesItsLeadersAndRegainsThem(t *testing.T) {
	for _, serverCount := range []int{3, 5} {
		t.Run(fmt.Sprint(serverCount), func(t *testing.T) {
			runCluster(t, testcluster.Config{ServerCount: serverCount}, func(t *testing.T, c cluster) {
				slow, stopLoad := startSlownessTest(t, c)
				var returnDelays []time.Duration
				for range 2 {
					slow.Disk.SetSyncLatency(400 * time.Millisecond)
					c.waitUntil(5*time.Second, "the slow server leads nothing", func() bool { return c.getServerInfo(slow).LeaderCount == 0 })
					c.createFileSystem(fmt.Sprint("new", len(returnDelays)), client.FileSystemOptions{})
					time.Sleep(10 * time.Second)
					require.Zero(t, c.getServerInfo(slow).LeaderCount)
					level, problems := health.Diagnose(c.getStatus(), c.listServers().Servers, "")
					require.Equal(t, health.LevelDegraded, level)
					require.Contains(t, problems[0].Summary, "disk is much slower than the others': 1 ("+slow.Name+")")

					slow.Disk.SetSyncLatency(0)
					recoveryTime := time.Now()
					c.waitUntil(10*time.Second, "the server is not slow", func() bool { return c.getServerInfo(slow).SlowCause == pb.SlowCause_SLOW_CAUSE_NONE })
					c.waitUntil(time.Minute, "the server leads again", func() bool { return c.getServerInfo(slow).LeaderCount > 0 })
					returnDelays = append(returnDelays, time.Since(recoveryTime))
					c.waitUntil(time.Minute, "the server has its share", func() bool { return c.getServerInfo(slow).LeaderCount >= uint64(20/serverCount) })
				}
				require.Greater(t, returnDelays[1], returnDelays[0]+5*time.Second, "a relapse prolongs the wait")
				stopLoad()
			})
		})
	}
}

func TestSlowDiskKeepsTheLeadersOfASlowMajority(t *testing.T) {
	runCluster(t, testcluster.Config{ServerCount: 5}, func(t *testing.T, c cluster) {
		_, stopLoad := startSlownessTest(t, c)
		defer stopLoad()
		partitions := c.listPartitions("show")
		index := slices.IndexFunc(partitions, func(p *pb.PartitionInfo) bool { return len(p.Replicas) == 3 })
		slow := c.GetNode(partitions[index].LeaderName)
		replicas := partitions[index].Replicas
		follower := replicas[(slices.IndexFunc(replicas, func(r *pb.ReplicaInfo) bool { return r.ServerName == slow.Name })+1)%3]
		for _, node := range []*testcluster.Node{slow, c.GetNode(follower.ServerName)} {
			node.Disk.SetSyncLatency(400 * time.Millisecond)
			defer node.Disk.SetSyncLatency(0)
		}
		time.Sleep(15 * time.Second)
		require.Equal(t, pb.SlowCause_SLOW_CAUSE_DISK, c.getServerInfo(slow).SlowCause)
		require.Equal(t, slow.Name, c.listPartitions("show")[index].LeaderName)
	})
}

func TestDelaysThatMoveNoLeader(t *testing.T) {
	setLatencies := func(c cluster, getLatency func(index int) time.Duration) {
		for index, server := range c.Servers() {
			server.Disk.SetSyncLatency(getLatency(index))
		}
	}
	for name, injectDelay := range map[string]func(c cluster, rootLeader *testcluster.Node){
		"uniform": func(c cluster, _ *testcluster.Node) {
			setLatencies(c, func(int) time.Duration { return 400 * time.Millisecond })
		},
		"factor of two": func(c cluster, _ *testcluster.Node) {
			setLatencies(c, func(index int) time.Duration { return time.Duration(1+index%2) * 120 * time.Millisecond })
		},
		"transient": func(_ cluster, rootLeader *testcluster.Node) {
			rootLeader.Disk.SetSyncLatency(400 * time.Millisecond)
			time.Sleep(time.Second)
			rootLeader.Disk.SetSyncLatency(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testcluster.Config{ServerCount: 5}, func(t *testing.T, c cluster) {
				rootLeader, stopLoad := startSlownessTest(t, c)
				expected := c.listLeaderNames("show")
				injectDelay(c, rootLeader)
				for range 20 {
					time.Sleep(time.Second)
					require.Equal(t, expected, c.listLeaderNames("show"))
					for _, server := range c.listServers().Servers {
						require.Equal(t, pb.SlowCause_SLOW_CAUSE_NONE, server.SlowCause, server.Name)
					}
				}
				setLatencies(c, func(int) time.Duration { return 0 })
				stopLoad()
			})
		})
	}
}

// The move of a leader's replica needs an election, during which such a partition would be unavailable for several slow syncs.
func TestBalancingSkipsThePartitionsOfASlowMajority(t *testing.T) {
	runCluster(t, testcluster.Config{ServerCount: 4}, func(t *testing.T, c cluster) {
		_, stopLoad := startSlownessTest(t, c)
		defer stopLoad()
		slowServers := c.Servers()[:2]
		for _, node := range slowServers {
			node.Disk.SetSyncLatency(400 * time.Millisecond)
			defer node.Disk.SetSyncLatency(0)
		}
		c.waitUntil(10*time.Second, "both servers are slow", func() bool {
			return !slices.ContainsFunc(slowServers, func(node *testcluster.Node) bool {
				return c.getServerInfo(node).SlowCause != pb.SlowCause_SLOW_CAUSE_DISK
			})
		})
		added := []*testcluster.Node{c.AddServer(), c.AddServer(), c.AddServer()}
		time.Sleep(30 * time.Second)
		require.Positive(t, c.countReplicas(added[0])+c.countReplicas(added[1])+c.countReplicas(added[2]), "the other partitions are balanced")
		for _, partition := range c.listPartitions("show")[1:] { // The root gets five replicas.
			hasReplica := func(node *testcluster.Node) bool {
				return slices.ContainsFunc(partition.Replicas, func(r *pb.ReplicaInfo) bool { return r.ServerName == node.Name })
			}
			require.False(t, hasReplica(slowServers[0]) && hasReplica(slowServers[1]) && slices.ContainsFunc(added, hasReplica), "partition %d has moved", partition.Id)
		}
	})
}
