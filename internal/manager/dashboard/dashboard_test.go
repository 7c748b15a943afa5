package dashboard

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/manager/health"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/telemetry"
)

const (
	serverCount    = 400
	readsPerSecond = 1000
	markupName     = `<img src=x onerror="document.title='injected'">`
)

// largeCluster has 400 servers, of which one is down, and 60,000 partitions in 41 file systems.
type largeCluster struct {
	startTime       atomic.Int64
	areManagersDown atomic.Bool
	areServersDown  atomic.Bool
	runID           atomic.Uint64
	pollCount       atomic.Int64
}

func (c *largeCluster) GetStatus(context.Context) (*pb.ClusterStatus, error) {
	if c.areManagersDown.Load() {
		return nil, errors.New("managers are unavailable")
	}
	return &pb.ClusterStatus{ClusterId: 1, ServerCount: serverCount, LiveServerCount: serverCount - 1, PartitionCount: 60000,
		UnavailablePartitionCount: 1, UnavailableFileSystems: []string{markupName}, Managers: []*pb.ManagerInfo{{Name: markupName, IsLeader: true, IsLive: true}}}, nil
}

func (c *largeCluster) ListServers(context.Context) (*pb.ServerList, error) {
	list := &pb.ServerList{Servers: []*pb.ServerInfo{{Name: markupName, Zone: markupName, ReplicaCount: 450}}}
	for index := uint64(1); index < serverCount; index++ {
		list.Servers = append(list.Servers, &pb.ServerInfo{Name: fmt.Sprint("meta", index), StoreId: index, IsLive: true,
			ReplicaCount: 450, LeaderCount: 150, RequestsPerSecond: float64(800 + index*7919%400)})
	}
	return list, nil
}

func (c *largeCluster) GetOverview(context.Context, *pb.OverviewRequest) (*pb.ClusterOverview, error) {
	overview := new(pb.ClusterOverview)
	addFileSystem := func(name string, partitionCount int, rate float64) {
		overview.FileSystems = append(overview.FileSystems, &pb.FileSystemOverview{Info: &pb.FileSystemInfo{Name: name, RequestsPerSecond: rate},
			States:     append(bytes.Repeat([]byte("s"), partitionCount-50), bytes.Repeat([]byte("o"), 50)...),
			FillLevels: append(bytes.Repeat([]byte("9"), partitionCount-50), bytes.Repeat([]byte("3"), 50)...)})
	}
	addFileSystem(markupName, 50000, 0)
	overview.FileSystems[0].States[31234] = 'u'
	for index := range 40 {
		addFileSystem(fmt.Sprint("show", index), 250, float64(100*index))
	}
	return overview, nil
}

func (c *largeCluster) GetPartitionSlice(_ context.Context, request *pb.PartitionSliceRequest) (*pb.PartitionList, error) {
	if request.FileSystemName != markupName {
		return nil, fmt.Errorf("file system %q does not exist", request.FileSystemName)
	}
	return &pb.PartitionList{Partitions: []*pb.PartitionInfo{{Id: 77, Start: 1<<60 + 1, LeaderName: markupName}}}, nil
}

func (c *largeCluster) CollectActivity(_ context.Context, servers []*pb.ServerInfo, _ *pb.ActivityRequest) []*pb.ServerActivity {
	c.pollCount.Add(1)
	readCount := uint64(time.Since(time.Unix(0, c.startTime.Load())).Seconds() * readsPerSecond)
	var latency telemetry.Histogram
	latency.Observe(time.Millisecond)
	buckets := latency.GetBuckets()
	buckets[len(buckets)-1] = readCount
	activities := make([]*pb.ServerActivity, len(servers))
	for index, server := range servers {
		if server.IsLive && server.StoreId != 0 && !c.areServersDown.Load() {
			activities[index] = &pb.ServerActivity{RunId: c.runID.Load(), ReadCount: readCount, ReadLatency: buckets, FsyncLatency: buckets}
		}
	}
	return activities
}

func startDashboard(t *testing.T) (*Dashboard, *largeCluster) {
	cluster := new(largeCluster)
	cluster.startTime.Store(time.Now().UnixNano())
	return runDashboard(t, cluster), cluster
}

func runDashboard(t *testing.T, cluster Cluster) *Dashboard {
	dashboard := New(cluster, new(largeFileSystem))
	go dashboard.Run(t.Context())
	t.Cleanup(func() { <-dashboard.stopped })
	return dashboard
}

func getResponse(dashboard *Dashboard, target string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	dashboard.ServeHTTP(response, httptest.NewRequest(http.MethodGet, target, nil))
	return response
}

func getState(t *testing.T, dashboard *Dashboard) (state stateDocument) {
	require.NoError(t, json.Unmarshal(getResponse(dashboard, "/api/state").Body.Bytes(), &state))
	return state
}

func TestHistorySurvivesRestartsAndManagerOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dashboard, cluster := startDashboard(t)
		time.Sleep(historyDuration + time.Minute + time.Second)
		cluster.runID.Add(1)
		cluster.startTime.Store(time.Now().UnixNano())
		cluster.areManagersDown.Store(true)
		time.Sleep(time.Minute + time.Second)

		state := getState(t, dashboard)
		require.Equal(t, health.LevelUnavailable, state.Health)
		require.Contains(t, state.Problems[0].Summary, "managers do not answer")
		require.InDelta(t, int(historyDuration/idlePollInterval), len(state.History), 2)
		require.Equal(t, time.Now().UnixMilli(), state.History[len(state.History)-1].Time)
		for _, point := range state.History {
			require.InEpsilon(t, (serverCount-1)*readsPerSecond, point.ReadRate, 0.001)
			require.InEpsilon(t, 0.001, point.ReadP99, 0.25)
		}
	})
}

func TestPagesSharePolls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dashboard, cluster := startDashboard(t)
		for range 20 {
			require.Less(t, getResponse(dashboard, "/api/state").Body.Len(), 256<<10)
		}
		require.EqualValues(t, 1, cluster.pollCount.Load())
		require.Contains(t, getState(t, dashboard).Problems[0].Summary, markupName)
		require.Equal(t, http.StatusBadRequest, getResponse(dashboard, "/api/partitions?fs=a&first=-1").Code)
		require.Contains(t, getResponse(dashboard, "/api/partitions?fs=a&first=0").Body.String(), "does not exist")
	})
}

func TestRatesEndWithTheLastServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dashboard, cluster := startDashboard(t)
		time.Sleep(time.Minute + time.Second)
		cluster.areServersDown.Store(true)
		time.Sleep(maxStateAge)
		history := getState(t, dashboard).History
		require.Equal(t, historyPoint{Time: time.Now().UnixMilli()}, history[len(history)-1])
	})
}

func TestServersAreMeasuredWithoutTheManagers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dashboard, cluster := startDashboard(t)
		time.Sleep(time.Second)
		cluster.areManagersDown.Store(true)
		for _, areServersDown := range []bool{false, true, false} {
			cluster.areServersDown.Store(areServersDown)
			time.Sleep(time.Minute + 2*time.Second)
			servers := getState(t, dashboard).Servers
			require.Equal(t, "down", servers[0].State)
			if areServersDown {
				require.Equal(t, "down", servers[1].State)
				require.Zero(t, servers[1].RequestRate)
			} else {
				require.Equal(t, "up", servers[1].State)
				require.InEpsilon(t, readsPerSecond, servers[1].RequestRate, 0.001)
			}
		}
	})
}

type stalledCluster struct{ largeCluster }

func (*stalledCluster) ListServers(context.Context) (*pb.ServerList, error) {
	return &pb.ServerList{Servers: []*pb.ServerInfo{{Name: "a", IsStalled: true}, {Name: "b"}}}, nil
}

func TestStalledServerIsNotShownAsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers := getState(t, runDashboard(t, new(stalledCluster))).Servers
		require.Equal(t, []serverDocument{{Name: "a", State: "stalled"}, {Name: "b", State: "down"}}, servers)
	})
}
