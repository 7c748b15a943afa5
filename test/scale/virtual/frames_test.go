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
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/bench"
)

var (
	serverCount     = flag.Int("server-count", 16, "count of servers")
	clientCount     = flag.Int("client-count", 16, "count of clients")
	framesPerClient = flag.Int("frames-per-client", 50, "frames that each client writes per second")
	fileSystemCount = flag.Int("file-system-count", 1, "count of file systems")
	duration        = flag.Duration("duration", 5*time.Second, "measured time")
	roundTrip       = flag.Duration("round-trip", 6*time.Millisecond, "round trip between any two hosts")
	serviceTime     = flag.Duration("service-time", 0, "time that a server spends on a client's request during the measurement")
	rootDelay       = flag.Duration("root-delay", 0, "delay of each message from and to the leader of the root partition")
	rootBacklog     = flag.Duration("root-backlog", 0, "work that the servers of the root partition have queued at the start; needs -service-time")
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

func startCluster(t *testing.T, m *meter, config testcluster.Config) *testcluster.Cluster {
	config.Seed, config.KeepDirectoriesWithParent, config.WrapNetwork = *seed, true, m.wrapNetwork
	cluster := testcluster.Start(t, config)
	cluster.Network.SetDelay(*roundTrip/2, *roundTrip/2)
	return cluster
}

// frameLoad describes one run of the frames workload.
type frameLoad struct {
	serverCount, openPartitionCount, clientCount, framesPerClient int
	duration, serviceTime                                         time.Duration
	// rootDelay is added to each message of the root partition's leader, in both directions, from the warm-up on.
	rootDelay time.Duration
	// rootBacklog, unless zero, is the work that each server of the root partition has queued when the warm-up starts, like the TLS
	// handshakes of a starting job. serviceTime then applies from the warm-up on, and to the requests of other servers too.
	rootBacklog time.Duration
}

// getRootPartition returns that of the first file system.
func getRootPartition(t *testing.T, cluster *testcluster.Cluster) *pb.PartitionInfo {
	fileSystems, err := cluster.Admin.ListFileSystems(t.Context())
	require.NoError(t, err)
	partitions, err := cluster.Admin.ListPartitions(t.Context(), fileSystems[0].Name)
	require.NoError(t, err)
	return partitions.Partitions[0]
}

// delayServer adds delay to the links between the server at address and the other servers and the clients.
func delayServer(cluster *testcluster.Cluster, address string, delay time.Duration) {
	delayed, _, _ := strings.Cut(address, ":")
	hosts := []string{"client"}
	for _, server := range cluster.Servers() {
		hosts = append(hosts, server.Name)
	}
	delay += *roundTrip / 2
	for _, host := range hosts {
		cluster.Network.SetLinkDelay(delayed, host, delay, delay)
		cluster.Network.SetLinkDelay(host, delayed, delay, delay)
	}
}

// runFrames logs the requests by kind and the round trips of each call, and returns the requests per completed frame, by kind.
func runFrames(t *testing.T, load frameLoad) (*bench.Report, map[string]float64) {
	m := newMeter()
	m.limitsPeers = load.rootBacklog > 0
	cluster := startCluster(t, m, testcluster.Config{ServerCount: load.serverCount})
	rate := load.framesPerClient * load.clientCount
	config := bench.Config{
		Settings: bench.Settings{ClientCount: load.clientCount, FileSystemCount: *fileSystemCount, Rate: float64(rate), Duration: load.duration,
			Seed: *seed, OpenPartitions: load.openPartitionCount, PartitionThreshold: uint64(thresholdPerFrame * rate / load.serverCount)},
		Client: client.Config{Managers: cluster.ManagerAddresses, Network: m.wrapNetwork("client", cluster.Network.Host("client")),
			Clock: clock.Virtual{}, Timeout: 10 * time.Minute},
		ProcessCount: max(1, load.clientCount/clientsPerGenerator),
	}
	measured := make(chan map[requestKey]int, 1)
	config.OnPhase = func(phase bench.Phase) {
		if phase == bench.PhaseWarmUp && load.rootDelay > 0 {
			delayServer(cluster, getRootPartition(t, cluster).LeaderAddress, load.rootDelay)
		}
		if phase == bench.PhaseWarmUp && load.rootBacklog > 0 {
			m.setServiceTime(load.serviceTime)
			for _, replica := range getRootPartition(t, cluster).Replicas {
				m.addBacklog(replica.Member.Address, load.rootBacklog)
			}
		}
		if phase == bench.PhaseMeasurement {
			m.takeCounts()
			m.setServiceTime(load.serviceTime)
			time.AfterFunc(load.duration, func() {
				measured <- m.takeCounts()
				m.setServiceTime(0)
			})
		}
	}
	report, err := bench.Run(t.Context(), config)
	require.NoError(t, err)
	require.NoError(t, report.GetFailure())
	t.Logf("frames/s %.0f, busiest/mean %.2f, partitions %d, elections %d", report.TasksPerSecond, report.BusiestServerRatio, report.GroupCount, report.ElectionCount)
	for _, window := range report.Windows {
		t.Logf("from second %d: frames/s %.0f, busiest/mean %.2f", window.StartSecond, window.TasksPerSecond, window.BusiestServerRatio)
	}
	for _, call := range report.Operations {
		t.Logf("round trips of %-16s p50 %.1f, p99 %.1f, p99.9 %.1f, max %.1f", call.Name, countRoundTrips(call.P50Milliseconds),
			countRoundTrips(call.P99Milliseconds), countRoundTrips(call.P999Milliseconds), countRoundTrips(call.MaxMilliseconds))
	}
	return report, logRequests(t, <-measured, report.TasksPerSecond*load.duration.Seconds(), getRootPartition(t, cluster).LeaderAddress)
}

func countRoundTrips(milliseconds float64) float64 { return milliseconds / 1000 / roundTrip.Seconds() }

func TestFrames(t *testing.T) {
	const maxReadRoundTrips = 2.1
	synctest.Test(t, func(t *testing.T) {
		report, requestsPerFrame := runFrames(t, frameLoad{*serverCount, *openPartitions, *clientCount, *framesPerClient, *duration, *serviceTime, *rootDelay, *rootBacklog})
		if *serviceTime > 0 || *rootDelay > 0 {
			return
		}
		require.Less(t, requestsPerFrame["all"], 14.0)
		limits := map[string]float64{"stat": maxReadRoundTrips, "list": maxReadRoundTrips, "create": 2.5}
		for _, call := range report.Operations {
			if limit, hasLimit := limits[call.Name]; hasLimit {
				require.Less(t, countRoundTrips(call.P50Milliseconds), limit, call.Name)
			}
		}
	})
}

// The servers can answer 1,500 of the 2,500 requests per second that the frames need.
func TestOverloadDoesNotAmplifyItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		load := frameLoad{serverCount: 3, clientCount: 200, framesPerClient: 1, duration: 20 * time.Second, serviceTime: 2 * time.Millisecond}
		_, requestsPerFrame := runFrames(t, load)
		require.Less(t, requestsPerFrame["all"], 40.0, "about 28, because the requests of unfinished frames count too")
	})
}

// Replies take seconds here, and most frames are unfinished at the end. Clients that never probe or reconnect would need 25
// requests per completed frame.
func TestLongQueuesDoNotMultiplyRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		load := frameLoad{serverCount: 3, clientCount: 96, framesPerClient: 1, duration: 20 * time.Second, serviceTime: 4 * time.Millisecond}
		_, requestsPerFrame := runFrames(t, load)
		require.Less(t, requestsPerFrame["all"], 32.0, "about 28")
		require.Less(t, requestsPerFrame["(repeated mutation)"]/requestsPerFrame["mutation"], 0.06, "about 0.03")
	})
}

// The frames arrive faster than one server can answer, so the root's leader recovers only if most of them do not go there.
func TestBacklogAtTheRootDoesNotAttractEveryCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		load := frameLoad{serverCount: 32, openPartitionCount: 32, clientCount: 32, framesPerClient: 10, duration: 10 * time.Second,
			serviceTime: 3 * time.Millisecond, rootBacklog: 4 * time.Second}
		report, requestsPerFrame := runFrames(t, load)
		offeredRate := float64(load.clientCount * load.framesPerClient)
		require.Less(t, requestsPerFrame["directory lookup"]*report.TasksPerSecond/offeredRate, 1.5, "directory lookups per offered frame: about 0.7")
	})
}

func sortByCount(counts map[string]int) []string {
	return slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Compare(counts[b], counts[a]) })
}

// logRequests lists the three busiest servers, and then the leader of the root partition.
func logRequests(t *testing.T, counts map[requestKey]int, frameCount float64, rootAddress string) (requestsPerFrame map[string]float64) {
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
	requestsPerFrame = map[string]float64{"all": float64(total) / frameCount}
	for kind, count := range byKind {
		requestsPerFrame[kind] = float64(count) / frameCount
	}
	return requestsPerFrame
}
