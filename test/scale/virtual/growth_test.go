package virtual

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/manager"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// pathQueue models a network that sets up the path between two servers at its first packet, one path at a time.
type pathQueue struct {
	mutex        sync.Mutex
	setupTime    time.Duration
	readyTimes   map[[2]string]time.Time
	busyUntil    time.Time
	longestDelay time.Duration
}

func (q *pathQueue) getDelay(host, address string) time.Duration {
	target, _, _ := strings.Cut(address, ":")
	if !strings.HasPrefix(host, "server") || !strings.HasPrefix(target, "server") {
		return 0
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	pair := [2]string{min(host, target), max(host, target)}
	if _, exists := q.readyTimes[pair]; !exists {
		delay := max(time.Until(q.busyUntil), 0) + q.setupTime
		q.busyUntil, q.longestDelay = time.Now().Add(delay), max(q.longestDelay, delay)
		q.readyTimes[pair] = q.busyUntil
	}
	return time.Until(q.readyTimes[pair])
}

func (q *pathQueue) describePaths() string {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return fmt.Sprintf("%d paths, the slowest after %v", len(q.readyTimes), q.longestDelay)
}

func getStatus(t *testing.T, cluster *testcluster.Cluster) *pb.ClusterStatus {
	status, err := cluster.Admin.GetStatus(t.Context())
	require.NoError(t, err)
	return status
}

// createFileSystems returns the duration of the slowest creation.
func createFileSystems(t *testing.T, cluster *testcluster.Cluster, count int, options client.FileSystemOptions) (slowest time.Duration) {
	dialed, _ := cluster.Dial(client.Config{Timeout: 5 * time.Minute})
	durations := make([]time.Duration, count)
	var creations sync.WaitGroup
	for index := range count {
		creations.Go(func() {
			time.Sleep(time.Duration(index) * 50 * time.Millisecond)
			startTime := time.Now()
			_, err := dialed.CreateFileSystem(t.Context(), fmt.Sprint("show-", index), options)
			assert.NoError(t, err)
			durations[index] = time.Since(startTime)
		})
	}
	creations.Wait()
	for _, duration := range durations {
		slowest = max(slowest, duration)
	}
	return slowest
}

func waitForCreations(t *testing.T, cluster *testcluster.Cluster) {
	for idleCount := 0; idleCount < 2; idleCount++ {
		time.Sleep(100 * time.Millisecond)
		if getStatus(t, cluster).CreatingPartitionCount > 0 {
			idleCount = -1
		}
	}
}

// createWithSlowPathSetup creates forty file systems, which need paths between most copyset peers.
func createWithSlowPathSetup(t *testing.T, count, pathsPerSecond int) (abandonedCount uint64, slowest time.Duration) {
	const fileSystemCount = 40
	paths := &pathQueue{setupTime: time.Second / time.Duration(pathsPerSecond), readyTimes: map[[2]string]time.Time{}}
	m := newMeter()
	m.delayDial = paths.getDelay
	cluster := startCluster(t, m, testcluster.Config{ServerCount: count})
	startTime := time.Now()
	slowest = createFileSystems(t, cluster, fileSystemCount, client.FileSystemOptions{OpenPartitions: *openPartitions})
	waitForCreations(t, cluster)
	elapsed := time.Since(startTime)
	var partitionCount, highestID uint64
	for index := range fileSystemCount {
		list, err := cluster.Admin.ListPartitions(t.Context(), fmt.Sprint("show-", index))
		require.NoError(t, err)
		for _, partition := range list.Partitions {
			partitionCount, highestID = partitionCount+1, max(highestID, partition.Id)
		}
	}
	t.Logf("%d partitions after %v, %d abandoned; slowest file system %v; %s",
		partitionCount, elapsed, highestID-partitionCount, slowest, paths.describePaths())
	return highestID - partitionCount, slowest
}

// The network sets up 200 paths per second, or more for more than 400 servers.
func TestCreationOnANetworkWithSlowPathSetup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		count := max(*serverCount, 160)
		abandonedCount, slowest := createWithSlowPathSetup(t, count, max(count, 400)/2)
		require.Zero(t, abandonedCount, "groups were abandoned")
		require.Less(t, slowest, 10*time.Second)
	})
}

func TestSlowPathSetupAbandonsNoGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		abandonedCount, _ := createWithSlowPathSetup(t, 96, 48)
		require.Zero(t, abandonedCount)
	})
}

// TestIdleMessages logs what an idle server sends. With -open-partitions it does so at any partition count.
func TestIdleMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 3
		m := newMeter()
		// A transfer of leadership would wake its group.
		cluster := startCluster(t, m, testcluster.Config{ServerCount: *serverCount, Manager: manager.Config{DisableBalancing: true}})
		createFileSystems(t, cluster, 40, client.FileSystemOptions{OpenPartitions: *openPartitions})
		waitForCreations(t, cluster)
		time.Sleep(*duration)
		countRaftMessages := func() (count uint64) {
			pool := cluster.NewPool("observer", rpc.RoleAdmin)
			for _, server := range cluster.Servers() {
				usage := new(pb.ProcessUsage)
				require.NoError(t, pool.Call(t.Context(), server.Address, rpc.Method(pb.Method_METHOD_GET_USAGE), &pb.Empty{}, usage))
				count += usage.PeerMessageCount
			}
			return count
		}
		initialCount := countRaftMessages()
		m.takeCounts()
		time.Sleep(seconds * time.Second)
		byKind := map[string]float64{}
		for key, count := range m.takeCounts() {
			byKind[key.kind] += float64(count) / seconds / float64(*serverCount)
		}
		// Only the dialer's end of a connection between two servers is metered, and the other end sends as much.
		byKind["(peer write)"] *= 2
		raftCount := countRaftMessages() - initialCount
		t.Logf("%d partitions; per server and second: %v; Raft messages in all: %d", getStatus(t, cluster).PartitionCount, byKind, raftCount)
		require.Zero(t, raftCount)
	})
}
