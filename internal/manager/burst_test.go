package manager

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/manager/placement"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

// newBurstModel has 40 idle file systems with 16 partitions each on 128 servers.
func newBurstModel(t *testing.T) (*model, []*fileSystem) {
	m := newModel(t, 128, 640)
	m.state.Counters.ClusterVersion = uint32(schema.Version4)
	m.runSecond(t)
	return m, slices.Collect(maps.Values(m.fileSystems))
}

// reportDirectoryClients is one heartbeat of the first server, with clientCount for each of fileSystems.
func (m *model) reportDirectoryClients(clientCount uint32, fileSystems ...*fileSystem) {
	var subscriptions []*pb.RouteSubscription
	for _, f := range fileSystems {
		subscriptions = append(subscriptions, &pb.RouteSubscription{FileSystemId: f.Record.Id, DirectoryClientCount: clientCount})
	}
	m.observeDirectoryClients(m.servers[1], subscriptions)
}

func TestNewDirectoriesOpenPartitionsBeforeTheLoad(t *testing.T) {
	m, all := newBurstModel(t)
	f := all[0]
	require.EqualValues(t, placement.MinBurstClientCount, f.openList.BurstThreshold)
	m.reportDirectoryClients(1000, f)
	require.True(t, f.openList.IsGrowing, "the reply to the same heartbeat")
	for f.openList.IsGrowing {
		m.runTick(t)
		m.sendHeartbeats()
	}
	require.GreaterOrEqual(t, len(countLeaders(f.open)), 120)
	require.True(t, f.openList.IsBurst)

	for range 2 + (openTargetHold+placement.BurstWindow)/time.Second {
		m.runSecond(t)
	}
	require.Len(t, f.open, 16)
	require.False(t, f.openList.IsBurst)
	require.Zero(t, m.expectedLoad)
	require.Len(t, m.partitions, 640+128-16)

	m.reportDirectoryClients(1000, f)
	require.False(t, f.openList.IsGrowing, "the surplus partitions are reopened at once")
	require.Len(t, f.open, 128)
}

func TestNewDirectoriesInAllFileSystemsOpenNoPartition(t *testing.T) {
	m, all := newBurstModel(t)
	m.reportDirectoryClients(1000, all...)
	m.runSecond(t)
	require.Len(t, m.partitions, 640)
}

func TestDirectoriesOfARunningJobAreNoBurst(t *testing.T) {
	m, all := newBurstModel(t)
	for _, p := range m.partitions {
		m.setLoad(p, 1000)
	}
	m.reportDirectoryClients(100, all[0])
	require.False(t, all[0].openList.IsBurst)
	require.Equal(t, 16, all[0].openTarget)
	require.EqualValues(t, 40, m.getBurstThreshold(all[0]))
}

func TestDirectoriesWaitOnlyOnceForStuckCreations(t *testing.T) {
	m, all := newBurstModel(t)
	f := all[0]
	m.reportDirectoryClients(40, f)
	require.True(t, f.openList.IsGrowing)
	m.time.now += placement.MaxGrowthWait
	m.reportDirectoryClients(41, f)
	require.False(t, f.openList.IsGrowing)
	m.reportDirectoryClients(1000, f)
	require.False(t, f.openList.IsGrowing)
}

func TestNoBurstThresholdBelowVersion4(t *testing.T) {
	m, all := newBurstModel(t)
	m.state.Counters.ClusterVersion = uint32(schema.Version3)
	require.Zero(t, m.getBurstThreshold(all[0]))
}

func TestFirstReportedLoadOfManyStartingJobsOpensNoPartition(t *testing.T) {
	m, all := newBurstModel(t)
	m.reportDirectoryClients(1000, all...)
	m.setLoad(all[0].open[all[0].openList.PartitionIds[0]], 10_000)
	m.updateOpenTarget(all[0])
	require.Equal(t, 16, all[0].openTarget)
}
