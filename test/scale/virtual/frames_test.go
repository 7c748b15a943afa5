package virtual

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/bench"
	"github.com/mulberry-render-works/rangefs/internal/clock"
	"github.com/mulberry-render-works/rangefs/internal/testcluster"
)

var (
	serverCount     = flag.Int("server-count", 16, "count of servers")
	clientCount     = flag.Int("client-count", 16, "count of clients")
	framesPerClient = flag.Int("frames-per-client", 50, "frames that each client writes per second")
	fileSystemCount = flag.Int("file-system-count", 1, "count of file systems")
	duration        = flag.Duration("duration", 5*time.Second, "measured time")
	roundTrip       = flag.Duration("round-trip", 6*time.Millisecond, "round trip between any two hosts")
	serviceTime     = flag.Duration("service-time", 0, "time that a server spends on a client's request during the measurement")
	seed            = flag.Uint64("seed", 1, "seed of the network and of the workload")
	openPartitions  = flag.Int("open-partitions", 0, "open partitions of each new file system; 0 follows the load")
)

// The proportions of the studio's peak.
const (
	// clientsPerGenerator is the least that one directory needs. Most generators then have no directory in the root partition.
	clientsPerGenerator = 16
	// thresholdPerFrame times the frame rate of one server gives partitions the lifetime that they have there.
	thresholdPerFrame = 50_000 / 375
)

func startCluster(t *testing.T, m *meter, count int) *testcluster.Cluster {
	cluster := testcluster.Start(t, testcluster.Config{ServerCount: count, Seed: *seed, KeepDirectoriesWithParent: true, WrapNetwork: m.wrapNetwork})
	cluster.Network.SetDelay(*roundTrip/2, *roundTrip/2)
	return cluster
}

// TestFrames logs the requests per frame by kind, those of the busiest servers, and each call's round trips.
func TestFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMeter()
		cluster := startCluster(t, m, *serverCount)
		rate := *framesPerClient * *clientCount
		config := bench.Config{
			Settings: bench.Settings{ClientCount: *clientCount, FileSystemCount: *fileSystemCount, Rate: float64(rate), Duration: *duration,
				Seed: *seed, PartitionThreshold: uint64(thresholdPerFrame * rate / *serverCount)},
			Client: client.Config{Managers: cluster.ManagerAddresses, Network: m.wrapNetwork("client", cluster.Network.Host("client")),
				Clock: clock.Virtual{}, Timeout: 10 * time.Minute},
			ProcessCount: max(1, *clientCount/clientsPerGenerator),
		}
		var counts map[requestKey]int
		measured := make(chan struct{})
		config.OnPhase = func(phase bench.Phase) {
			if phase == bench.PhaseMeasurement {
				m.takeCounts()
				m.setServiceTime(*serviceTime)
				time.AfterFunc(*duration, func() {
					counts = m.takeCounts()
					m.setServiceTime(0)
					close(measured)
				})
			}
		}
		report, err := bench.Run(t.Context(), config)
		require.NoError(t, err)
		require.NoError(t, report.GetFailure())
		t.Logf("frames/s %.0f, busiest/mean %.2f, partitions %d, elections %d", report.TasksPerSecond, report.BusiestServerRatio, report.GroupCount, report.ElectionCount)
		<-measured
		fileSystems, err := cluster.Admin.ListFileSystems(t.Context())
		require.NoError(t, err)
		partitions, err := cluster.Admin.ListPartitions(t.Context(), fileSystems[0].Name)
		require.NoError(t, err)
		logRequests(t, counts, report.TasksPerSecond*duration.Seconds(), partitions.Partitions[0].LeaderAddress)
		for _, call := range report.Operations {
			unit := float64(*roundTrip) / float64(time.Millisecond)
			t.Logf("round trips of %-16s p50 %.1f, p99 %.1f, p99.9 %.1f, max %.1f", call.Name,
				call.P50Milliseconds/unit, call.P99Milliseconds/unit, call.P999Milliseconds/unit, call.MaxMilliseconds/unit)
		}
	})
}

func sortByCount(counts map[string]int) []string {
	return slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Compare(counts[b], counts[a]) })
}

// logRequests lists the three busiest servers, and then the leader of the root partition.
func logRequests(t *testing.T, counts map[requestKey]int, frameCount float64, rootAddress string) {
	byKind, byServer, total := map[string]int{}, map[string]int{}, 0
	for key, count := range counts {
		if !strings.HasPrefix(key.address, "server") {
			continue
		}
		if byKind[key.kind] += count; !strings.HasPrefix(key.kind, "(") {
			byServer[key.address], total = byServer[key.address]+count, total+count
		}
	}
	formatKinds := func(getValue func(kind string) float64) (text string) {
		for _, kind := range sortByCount(byKind) {
			if value := getValue(kind); value >= 0.0005 {
				text += fmt.Sprintf(", %s %.3f", kind, value)
			}
		}
		return text
	}
	t.Logf("requests per frame %.2f%s", float64(total)/frameCount, formatKinds(func(kind string) float64 { return float64(byKind[kind]) / frameCount }))
	mean := float64(total) / float64(len(byServer))
	for _, address := range append(sortByCount(byServer)[:3], rootAddress) {
		t.Logf("%s over the mean %.2f%s", address, float64(byServer[address])/mean,
			formatKinds(func(kind string) float64 { return float64(counts[requestKey{address, kind}]) / mean }))
	}
}
