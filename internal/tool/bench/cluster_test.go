package bench_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/bench"
)

func newSimulatedConfig(cluster *testcluster.Cluster, workload string) bench.Config {
	return bench.Config{
		Settings: bench.Settings{Workload: workload, ClientCount: 16, FileSystemCount: 2, Rate: 200, Duration: time.Second},
		Client:   client.Config{Managers: cluster.ManagerAddresses, Network: cluster.Network.Host("bench"), Clock: clock.Virtual{}},
	}
}

func TestEveryWorkloadOnASimulatedCluster(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		for _, workload := range bench.GetWorkloadNames() {
			report, err := bench.Run(t.Context(), newSimulatedConfig(cluster, workload))
			require.NoError(t, err, workload)
			require.NoError(t, report.GetFailure(), workload)
			require.InEpsilon(t, 200, report.TasksPerSecond, 0.25, workload)
			require.Equal(t, 3, report.ServerCount)
			require.Positive(t, report.RequestCount, workload)
		}
	})
}

func TestFramesWhileAServerIsKilled(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		config := newSimulatedConfig(cluster, "frames")
		config.Duration, config.PartitionThreshold = 6*time.Second, 200
		config.OnPhase = func(phase bench.Phase) {
			if phase == bench.PhaseMeasurement {
				time.AfterFunc(time.Second, cluster.Servers()[0].Kill)
			}
		}
		report, err := bench.Run(t.Context(), config)
		require.NoError(t, err)
		require.NoError(t, report.GetFailure())
		require.Equal(t, 1, report.UnreachableNodeCount)
		require.Positive(t, report.ElectionCount)
	})
}
