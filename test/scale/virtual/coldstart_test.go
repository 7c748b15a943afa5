package virtual

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/manager/placement"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

const jobFileSystem = "show-0"

// idleFarm is a cluster with one idle file system, which all nodes have had open for a while.
type idleFarm struct {
	cluster *testcluster.Cluster
	nodes   []*client.FileSystem
	parents []string
}

func startIdleFarm(t *testing.T, serverCount, nodeCount, parentCount int) *idleFarm {
	farm := &idleFarm{cluster: startCluster(t, newMeter(), testcluster.Config{ServerCount: serverCount}), nodes: make([]*client.FileSystem, nodeCount)}
	createFileSystems(t, farm.cluster, 1, client.FileSystemOptions{})
	var opens sync.WaitGroup
	for index := range farm.nodes {
		dialed, _ := farm.cluster.Dial(client.Config{})
		opens.Go(func() {
			var err error
			farm.nodes[index], err = dialed.OpenFileSystem(t.Context(), jobFileSystem)
			assert.NoError(t, err)
		})
	}
	opens.Wait()
	for index := range parentCount {
		farm.parents = append(farm.parents, fmt.Sprintf("/shot-%d/render", index))
		_, err := farm.nodes[0].MkdirAll(t.Context(), farm.parents[index], 0o755)
		require.NoError(t, err)
	}
	time.Sleep(2 * time.Second)
	return farm
}

func (f *idleFarm) listPartitions(t *testing.T) []*pb.PartitionInfo {
	list, err := f.cluster.Admin.ListPartitions(t.Context(), jobFileSystem)
	require.NoError(t, err)
	return list.Partitions
}

// runJob lets each node create a directory and its first frame, at even intervals over startDuration. It returns the inodes of
// the frames, and the duration of the longest mkdir.
func (f *idleFarm) runJob(t *testing.T, startDuration time.Duration) (inodes []uint64, longest time.Duration) {
	inodes = make([]uint64, len(f.nodes))
	durations := make([]time.Duration, len(f.nodes))
	var tasks sync.WaitGroup
	for index, node := range f.nodes {
		tasks.Go(func() {
			time.Sleep(startDuration * time.Duration(index) / time.Duration(len(f.nodes)))
			path, startTime := fmt.Sprintf("%s/node-%d", f.parents[index%len(f.parents)], index), time.Now()
			_, err := node.Mkdir(t.Context(), path, 0o755)
			durations[index] = time.Since(startTime)
			assert.NoError(t, err)
			frame, err := node.Create(t.Context(), path+"/frame.0001.exr", 0o644)
			assert.NoError(t, err)
			inodes[index] = frame.Inode
		})
	}
	tasks.Wait()
	return inodes, slices.Max(durations)
}

// countByLeader returns, in increasing order, how many of the inodes each server that has any leads.
func countByLeader(partitions []*pb.PartitionInfo, inodes []uint64) []int {
	counts := map[string]int{}
	for _, number := range inodes {
		counts[partitions[sort.Search(len(partitions), func(index int) bool { return partitions[index].Start > number })-1].LeaderName]++
	}
	return slices.Sorted(maps.Values(counts))
}

// With -server-count 400 this is the start of a job at the studio.
func TestJobOnIdleFileSystemSpreadsItsDirectories(t *testing.T) {
	servers := max(*serverCount, 48)
	nodeCount := servers * 15 / 2
	for _, test := range []struct {
		parentCount   int
		startDuration time.Duration
	}{{1, 0}, {nodeCount / 8, 0}, {nodeCount / 8, 2 * time.Second}} {
		t.Run(fmt.Sprintf("%d parents in %v", test.parentCount, test.startDuration), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				farm := startIdleFarm(t, servers, nodeCount, test.parentCount)
				require.Len(t, farm.listPartitions(t), max(8, servers/8), "open clients must not add partitions")
				inodes, longest := farm.runJob(t, test.startDuration)
				counts := countByLeader(farm.listPartitions(t), inodes)
				ratio := float64(slices.Max(counts)*servers) / float64(nodeCount)
				t.Logf("busiest leader over the mean %.2f; longest mkdir %v; directories of %d leaders: %v", ratio, longest, len(counts), counts)
				require.Less(t, ratio, 3.5, "6 or more with the partitions of an idle file system")
				require.Less(t, longest, time.Second)
				if test.parentCount == 1 {
					require.GreaterOrEqual(t, len(counts), servers*7/8, "the round robin must skip no partition")
				}
			})
		})
	}
}

func TestJobStartsWithoutTheManagers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		farm := startIdleFarm(t, 16, 64, 4)
		for _, manager := range farm.cluster.Managers() {
			manager.Kill()
		}
		_, longest := farm.runJob(t, 0)
		t.Logf("longest mkdir %v", longest)
		require.Less(t, longest, time.Second)
	})
}

// The managers place replicas on the servers before they count them as down.
func TestJobStartsWhileServersFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		farm := startIdleFarm(t, 48, 128, 4)
		hasReplica := map[string]bool{}
		for _, partition := range farm.listPartitions(t) {
			for _, replica := range partition.Replicas {
				hasReplica[replica.ServerName] = true
			}
		}
		for _, server := range farm.cluster.Servers() {
			if !hasReplica[server.Name] {
				server.LosePower()
			}
		}
		_, longest := farm.runJob(t, 0)
		t.Logf("longest mkdir %v", longest)
		require.Less(t, longest, placement.MaxGrowthWait+time.Second)
	})
}
