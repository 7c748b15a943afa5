// Package overload has the fault test that needs the machine to itself. In package faults, its wait would delay all parallel tests.
package overload

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/tool/bench"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

var (
	overloadDuration    = flag.Duration("overload-duration", 5*time.Second, "least duration of each phase of the overload test")
	overloadClientCount = flag.Int("overload-client-count", 256, "count of clients in the overload test")
)

func TestMain(m *testing.M) { harness.Main(m) }

func getLastAllowedCPU(t *testing.T) (last int) {
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for cpu, remainingCount := 0, allowed.Count(); remainingCount > 0; cpu++ {
		if allowed.IsSet(cpu) {
			last, remainingCount = cpu, remainingCount-1
		}
	}
	return last
}

func getPeakRSSMebibytes(t *testing.T, nodes []localcluster.Node) (peak int) {
	for _, node := range nodes {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
		require.NoError(t, err)
		kibibytes, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
		require.NoError(t, err)
		peak = max(peak, kibibytes>>10)
	}
	return peak
}

// Virtual time has no CPU to exhaust, so this test uses processes. They share one CPU, which lets the clients
// offer several times the capacity. Throughput is compared per second of their CPU time. It falls by half if the
// clients lack CPU time, since the batches then shrink, so no other package may run meanwhile.
func TestThreeTimesTheCapacityCausesNoCollapse(t *testing.T) {
	const maxRSSMebibytes = 256
	// A frame needs 13 to 15 requests. Needless probes and retries add to that, whatever the speed of the machine.
	const maxRequestsPerFrame = 24.0
	harness.RunExclusively(t)
	cluster := harness.StartCluster(t, localcluster.Config{ServerCount: 3, ManagerCount: 1, CPUs: []int{getLastAllowedCPU(t)}, MaxProcs: 1,
		ManagerFlags: []string{"--disable-balancing"}})
	runFrames := func(name string, rate float64, duration time.Duration) *bench.Report {
		// A new group would count as an election, so the partitions are fixed.
		settings := bench.Settings{RunID: name, ClientCount: *overloadClientCount, FileSystemCount: 2, Rate: rate, ExpectedRate: 500,
			Duration: duration, Seed: 1, PartitionThreshold: 100_000_000, OpenPartitions: 6}
		report, err := bench.Run(t.Context(), bench.Config{Settings: settings, ProcessCount: 1,
			Client: client.Config{Managers: cluster.Managers(), Timeout: 5 * time.Minute}})
		require.NoError(t, err)
		requestsPerFrame := float64(report.RequestCount) / report.TasksPerSecond / settings.Duration.Seconds()
		t.Logf("%s: offered %.0f frames/s, completed %.0f, %.0f per server core; %.1f requests per frame, %d elections, peak RSS %d MiB",
			name, rate, report.TasksPerSecond, report.TasksPerServerCore, requestsPerFrame, report.ElectionCount, getPeakRSSMebibytes(t, cluster.Nodes()))
		require.NoError(t, report.GetFailure())
		require.Zero(t, report.ElectionCount)
		require.Less(t, requestsPerFrame, maxRequestsPerFrame)
		return report
	}
	capacity := runFrames("closed-loop", 0, *overloadDuration)
	// The open loop has 16 frames per client in progress. The run must be long enough to finish them several times.
	backlogDuration := time.Duration(1+float64(16**overloadClientCount)/capacity.TasksPerSecond) * time.Second
	// Larger batches can raise the capacity to nearly the offered rate. The next phase offers three times that.
	const maxPhaseCount = 3
	for phase := 1; ; phase++ {
		overload := runFrames(fmt.Sprint("overload-", phase), 3*capacity.TasksPerServerCore, max(*overloadDuration, 3*backlogDuration))
		require.Greater(t, overload.TasksPerServerCore, capacity.TasksPerServerCore/2)
		if overload.TasksPerSecond < 0.75*overload.Settings.Rate {
			break
		}
		require.Less(t, phase, maxPhaseCount, "the cluster was not overloaded")
		capacity = overload
	}
	require.Less(t, getPeakRSSMebibytes(t, cluster.Nodes()), maxRSSMebibytes)
}
