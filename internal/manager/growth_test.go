package manager_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/route"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestFileSystemLifecycle(t *testing.T) {
	runCluster(t, testcluster.Config{ServerCount: 5}, func(t *testing.T, c cluster) {
		ctx := t.Context()
		created, err := c.Admin.CreateFileSystem(ctx, "show", nil)
		require.NoError(t, err)
		partitions, leaders := c.listPartitions("show"), map[string]bool{}
		for _, partition := range partitions {
			leaders[partition.LeaderName] = true
		}
		require.Len(t, leaders, 5)
		require.Equal(t, 5, c.countOpen("show"))
		require.Len(t, partitions[0].Replicas, 5)
		require.Len(t, partitions[1].Replicas, 3)

		_, err = c.Admin.CreateFileSystem(ctx, "show", nil)
		require.ErrorIs(t, err, syscall.EEXIST)
		for _, name := range []string{"", "a:b", "a/b", "-a", "a\nb", strings.Repeat("a", 64)} {
			_, err = c.Admin.CreateFileSystem(ctx, name, nil)
			require.ErrorIs(t, err, syscall.EINVAL, "%q", name)
		}
		_, err = c.Admin.SetFileSystem(ctx, "show", &pb.FileSystemSettings{RangeSize: 1 << 60}, false)
		require.ErrorIs(t, err, syscall.EINVAL)

		_, err = c.Admin.SetFileSystem(ctx, "show", &pb.FileSystemSettings{OpenPartitions: 2}, false)
		require.NoError(t, err)
		c.waitUntil(time.Second, "two partitions are open", func() bool { return c.countOpen("show") == 2 })
		_, err = c.Admin.SetFileSystem(ctx, "show", nil, true)
		require.NoError(t, err)
		c.waitUntil(time.Second, "the surplus partitions are reopened", func() bool { return c.countOpen("show") == 5 })
		require.Len(t, c.listPartitions("show"), 5)

		require.NoError(t, c.Admin.DeleteFileSystem(ctx, "show"))
		require.ErrorIs(t, c.Admin.DeleteFileSystem(ctx, "show"), syscall.ENOENT)
		c.waitUntilSettled(5 * time.Second)
		for _, server := range c.listServers().Servers {
			require.Zero(t, server.ReplicaCount)
		}
		recreated, err := c.Admin.CreateFileSystem(ctx, "show", nil)
		require.NoError(t, err)
		require.Greater(t, recreated.Id, created.Id)
	})
}

func TestSmallClusterGainsReplicasWithServers(t *testing.T) {
	runCluster(t, testcluster.Config{ManagerCount: 1, ServerCount: 1}, func(t *testing.T, c cluster) {
		fileSystem := c.createFileSystem("show", client.FileSystemOptions{PartitionThreshold: 50})
		inodes := makeDirectories(t, fileSystem, "a", 120)
		for replicaCount := 2; replicaCount <= 3; replicaCount++ {
			c.AddServer()
			c.waitUntilSettled(10 * time.Second)
			for _, partition := range c.listPartitions("show") {
				require.Len(t, partition.Replicas, replicaCount)
			}
		}
		c.Servers()[0].Kill()
		requireInodes(t, fileSystem, inodes)
	})
}

func TestTinyRangesGrowWithoutFailedCreates(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		fileSystem := c.createFileSystem("show", client.FileSystemOptions{PartitionThreshold: 50, RangeSize: 100})
		start := time.Now()
		inodes := makeDirectories(t, fileSystem, "a", 2000)
		t.Logf("2000 directories in %v of virtual time", time.Since(start))
		requireInodes(t, fileSystem, inodes)
		c.waitUntilSettled(5 * time.Second)
		require.Equal(t, 3, c.countOpen("show"))
		require.InDelta(t, 40, len(c.listPartitions("show")), 20)
	})
}

func TestTailBelowThresholdGetsMoreNumbers(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		fileSystem := c.createFileSystem("show", client.FileSystemOptions{RangeSize: 100, OpenPartitions: 1})
		requireInodes(t, fileSystem, makeDirectories(t, fileSystem, "a", 450))
		partitions := c.listPartitions("show")
		require.Len(t, partitions, 1)
		require.Greater(t, partitions[0].AllocationLimit, uint64(450))
	})
}

func TestGroupCountLevelsOffUnderChurn(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		fileSystem := c.createFileSystem("show", client.FileSystemOptions{PartitionThreshold: 40})
		var counts []int
		for range 20 {
			for path := range makeDirectories(t, fileSystem, "a", 200) {
				require.NoError(t, fileSystem.Rmdir(t.Context(), path))
			}
			time.Sleep(1500 * time.Millisecond)
			counts = append(counts, len(c.listPartitions("show")))
		}
		require.Greater(t, counts[0], 3)
		// At the peak, 200 inodes fill six partitions, three more are open, and the tail may be spare.
		require.LessOrEqual(t, slices.Max(counts), 10, "%v", counts)
		t.Log(counts)
	})
}

// Scenario 1: concurrent creations on slow servers never publish overlapping ranges or two tails.
func TestConcurrentCreationsKeepEveryRouteValid(t *testing.T) {
	runCluster(t, testcluster.Config{ServerCount: 9}, func(t *testing.T, c cluster) {
		c.Network.SetDelay(time.Millisecond, 40*time.Millisecond)
		var creations sync.WaitGroup
		for index := range 40 {
			creations.Go(func() {
				_, err := c.Admin.CreateFileSystem(t.Context(), fmt.Sprint("show-", index), nil)
				assert.NoError(t, err)
			})
			creations.Go(func() {
				// Table.Apply checks the ranges, and that no published range changes.
				var table *route.Table
				for deadline := time.Now().Add(20 * time.Second); len(table.Entries()) < 8 && assert.True(t, time.Now().Before(deadline)); {
					if delta, err := c.Admin.GetRoute(t.Context(), uint64(index+1), table.Version()); err == nil {
						table, err = table.Apply(delta)
						assert.NoError(t, err)
					}
				}
			})
		}
		creations.Wait()
		c.waitUntilSettled(20 * time.Second)
		require.EqualValues(t, 40*8, c.getStatus().PartitionCount)
		replicaCount := uint64(40 * (5 + 7*3))
		for _, server := range c.listServers().Servers {
			require.LessOrEqual(t, float64(server.ReplicaCount), 1.2*float64(replicaCount)/9)
		}
	})
}

// Scenario 6: a delayed creation survives a failover of the managers, or disappears completely.
func TestDelayedCreationSurvivesManagerRestart(t *testing.T) {
	for _, delay := range []time.Duration{3 * time.Second, 12 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
				for index, server := range c.Servers() {
					c.Network.Cut(server.Name, c.Servers()[(index+1)%3].Name)
				}
				ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
				defer cancel()
				_, err := c.Admin.CreateFileSystem(ctx, "show", nil)
				require.ErrorIs(t, err, admin.ErrUnavailable)
				require.EqualValues(t, 3, c.getStatus().CreatingPartitionCount)
				leader := c.getManagerLeader()
				leader.Kill()
				leader.Start()
				time.Sleep(delay)
				c.Network.HealAll()
				c.waitUntilSettled(30 * time.Second)
				require.Len(t, c.listPartitions("show"), 3)
				require.Equal(t, 3, c.countOpen("show"))
			})
		})
	}
}

func TestGrowthWithMinoritiesDown(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		fileSystem := c.createFileSystem("show", client.FileSystemOptions{PartitionThreshold: 50, RangeSize: 100})
		c.getManagerLeader().LosePower()
		c.Servers()[1].LosePower()
		inodes := makeDirectories(t, fileSystem, "a", 600)
		require.Greater(t, len(c.listPartitions("show")), 6)

		// The server lacks the replicas of the new partitions, until repair completes them.
		c.Servers()[1].Start()
		c.waitUntilSettled(30 * time.Second)
		c.Servers()[2].Kill()
		requireInodes(t, fileSystem, inodes)
	})
}

func TestCapNeedsNoMajorityOfTheTail(t *testing.T) {
	runCluster(t, testcluster.Config{ServerCount: 9}, func(t *testing.T, c cluster) {
		c.createFileSystem("show", client.FileSystemOptions{})
		partitions := c.listPartitions("show")
		tail := partitions[len(partitions)-1]
		for _, replica := range tail.Replicas[:2] {
			c.GetNode(replica.ServerName).Kill()
		}
		c.waitUntil(30*time.Second, "the tail is capped", func() bool { return c.listPartitions("show")[len(partitions)-1].End != 0 })
		require.Equal(t, tail.AllocationLimit, c.listPartitions("show")[len(partitions)-1].End)
	})
}

func TestOpenPartitionsFollowLoad(t *testing.T) {
	runCluster(t, testcluster.Config{ServerCount: 12, ManagerCount: 1}, func(t *testing.T, c cluster) {
		fileSystem := c.createFileSystem("busy", client.FileSystemOptions{})
		c.createFileSystem("idle", client.FileSystemOptions{})
		require.Equal(t, 8, c.countOpen("busy"))
		for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); {
			_, err := fileSystem.Stat(t.Context(), "/absent")
			require.ErrorIs(t, err, syscall.ENOENT)
		}
		require.Equal(t, 12, c.countOpen("busy"))
		require.Equal(t, 8, c.countOpen("idle"))
		c.waitUntil(time.Minute, "the surplus is sealed", func() bool { return c.countOpen("busy") == 8 })
	})
}

func TestServersKeepRoutesWithoutManagers(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		fileSystem := c.createFileSystem("show", client.FileSystemOptions{})
		inodes := makeDirectories(t, fileSystem, "before", 30)
		for _, manager := range c.Managers() {
			manager.Kill()
		}
		for _, server := range c.Servers() {
			server.Kill()
			server.Start()
			time.Sleep(10 * time.Second)
		}
		after := makeDirectories(t, fileSystem, "after", 30)
		require.Greater(t, slices.Max(slices.Collect(maps.Values(after))), uint64(1<<36), "every directory stayed in the root partition")
		requireInodes(t, fileSystem, after)
		for path := range inodes {
			require.NoError(t, fileSystem.Rmdir(t.Context(), path))
		}
	})
}

func TestSuccessorServesWithoutWaitingForATimer(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		start := time.Now()
		fileSystem := c.createFileSystem("show", client.FileSystemOptions{PartitionThreshold: 5, OpenPartitions: 1})
		t.Logf("file system created in %v of virtual time", time.Since(start))
		makeDirectories(t, fileSystem, "a", 4)
		for start = time.Now(); len(c.listPartitions("show")) == 1 || c.countOpen("show") == 0; {
			require.Less(t, time.Since(start), 50*time.Millisecond, "virtual time, in which only timers and the network take time")
		}
		t.Logf("successor open in %v of virtual time", time.Since(start))
	})
}

// A killed server refuses connections, so the new leader need not wait for it. A silent one delays only the listings.
func TestGrowthResumesWithoutTheReportOfADeadServer(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		t.Run(fmt.Sprint("silent=", isSilent), func(t *testing.T) {
			runCluster(t, testcluster.Config{ServerCount: 6}, func(t *testing.T, c cluster) {
				time.Sleep(2 * time.Second)
				leader := c.getManagerLeader()
				if isSilent {
					c.Servers()[0].LosePower()
				} else {
					c.Servers()[0].Kill()
				}
				leader.Kill()
				start := time.Now()
				c.createFileSystem("show", client.FileSystemOptions{})
				if !isSilent {
					require.EqualValues(t, 5, c.getStatus().LiveServerCount)
				}
				require.Less(t, time.Since(start), 2*time.Second)
			})
		})
	}
}

func TestGrowthStormSurvivesKills(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, 3 * time.Millisecond, 8 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			runCluster(t, testcluster.Config{ServerCount: 12}, func(t *testing.T, c cluster) {
				const fileSystemCount, openCount = 10, 20
				leader := c.getManagerLeader()
				var requests sync.WaitGroup
				for index := range fileSystemCount {
					requests.Go(func() {
						_, err := c.Admin.CreateFileSystem(t.Context(), fmt.Sprint("show-", index), &pb.FileSystemSettings{OpenPartitions: openCount})
						assert.NoError(t, err)
					})
				}
				start := time.Now()
				time.Sleep(delay)
				c.Servers()[0].LosePower()
				time.Sleep(delay)
				leader.LosePower()
				requests.Wait()
				for index := range fileSystemCount {
					c.waitUntil(30*time.Second, "the partitions are open", func() bool { return c.countOpen(fmt.Sprint("show-", index)) == openCount })
				}
				t.Logf("all open after %v of virtual time", time.Since(start))
				require.Less(t, time.Since(start), 30*time.Second)
				c.Servers()[0].Start()
				c.waitUntilSettled(time.Minute)
				replicaCount := 3*c.getStatus().PartitionCount + 2*fileSystemCount
				for _, server := range c.listServers().Servers {
					require.LessOrEqual(t, float64(server.ReplicaCount), 1.2*float64(replicaCount)/12)
				}
			})
		})
	}
}
