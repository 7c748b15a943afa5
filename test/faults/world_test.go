package faults

import (
	"cmp"
	"context"
	"flag"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/history"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/bench"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
	"github.com/mulberry-render-works/rangefs/internal/tool/fsck"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

var (
	usesProcesses = flag.Bool("processes", false, "run real processes, one test at a time, and log the durations")
	frameRate     = flag.Float64("frame-rate", 500, "frames per second with -processes")
)

func TestMain(m *testing.M) { harness.Main(m) }

// setup describes the cluster of a test.
type setup struct {
	cluster testcluster.Config
	// needsProcesses selects real processes even without -processes, and allowsExits lets them exit.
	needsProcesses, allowsExits bool
}

// world is a running cluster. Exactly one of virtual and processes is set.
type world struct {
	setup
	t            *testing.T
	virtual      *testcluster.Cluster
	processes    *harness.Cluster
	control      nodeControl
	access       cut.Cluster
	clientConfig client.Config
	recorded     *history.History
}

// runWorld runs test, and then requires full replication, a clean fsck and a correct history.
func runWorld(t *testing.T, s setup, test func(t *testing.T, w *world)) {
	s.cluster.ServerCount = cmp.Or(s.cluster.ServerCount, 5)
	w := &world{setup: s}
	run := func(t *testing.T, start func()) {
		w.t = t
		start()
		w.waitUntil("every manager has reported its name", func() bool {
			return !slices.ContainsFunc(w.getStatus().Managers, func(manager *pb.ManagerInfo) bool { return manager.Name == manager.Address })
		})
		test(t, w)
		w.waitUntilRepaired()
		report, err := fsck.Check(t.Context(), w.access, fsck.Options{})
		require.NoError(t, err)
		require.Empty(t, report.Problems)
		require.Empty(t, report.Warnings)
	}
	if *usesProcesses || s.needsProcesses {
		run(t, w.startProcesses)
	} else {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) { run(t, w.startVirtualCluster) })
	}
	if w.recorded != nil {
		require.Empty(t, history.Check(w.recorded).Violations)
	}
}

// load describes the frame output and the history workload that run during the faults.
type load struct {
	// frames needs only Duration, which must cover the faults.
	frames bench.Settings
	// historyOptions are those of the history's file system. The default makes caps frequent.
	historyOptions client.FileSystemOptions
	// allowsErrors accepts retryable errors, and shortens the timeout of the clients so that they occur.
	allowsErrors bool
}

const shortTimeout = 2 * time.Second

// runUnderLoad calls injectFaults during frame output and the history workload. No answer may be wrong.
func (w *world) runUnderLoad(l load, injectFaults func()) *bench.Report {
	t, ctx := w.t, w.t.Context()
	config := bench.Config{Settings: l.frames, Client: w.clientConfig, ProcessCount: 1}
	config.ClientCount, config.FileSystemCount = cmp.Or(config.ClientCount, 16), cmp.Or(config.FileSystemCount, 2)
	config.Rate, config.PartitionThreshold, config.Seed = cmp.Or(config.Rate, 40), cmp.Or(config.PartitionThreshold, 200), 1
	if *usesProcesses {
		config.Rate, config.ClientCount, config.PartitionThreshold = *frameRate, 64, cmp.Or(l.frames.PartitionThreshold, 5000)
	}
	if l.allowsErrors {
		config.Client.Timeout = shortTimeout
	}
	w.createFileSystem("history", cmp.Or(l.historyOptions, client.FileSystemOptions{PartitionThreshold: 50, RangeSize: 100}))
	var targets []history.Target
	for range 3 {
		targets = append(targets, history.NewClientTarget(w.openFileSystem("history", config.Client.Timeout)))
	}
	workload, err := history.NewWorkload(history.Config{Targets: targets, Seed: 1, GroupCount: 2, BurstInterval: 300 * time.Millisecond})
	require.NoError(t, err)

	var tasks sync.WaitGroup
	defer tasks.Wait()
	framesContext, cancelFrames := context.WithCancel(ctx)
	defer cancelFrames()
	started := make(chan struct{})
	announceStart := sync.OnceFunc(func() { close(started) })
	config.OnPhase = func(phase bench.Phase) {
		if phase == bench.PhaseMeasurement {
			announceStart()
		}
	}
	var report *bench.Report
	tasks.Go(func() {
		defer announceStart()
		report, err = bench.Run(framesContext, config)
	})
	<-started
	historyContext, stopHistory := context.WithCancel(framesContext)
	defer stopHistory()
	tasks.Go(func() { workload.Run(historyContext) })
	startTime := time.Now()
	time.Sleep(time.Second)
	injectFaults()
	w.checkDuration("faults during frame output", time.Since(startTime), config.Duration)
	stopHistory()
	tasks.Wait()

	require.NoError(t, err)
	finalContext, cancel := context.WithTimeout(ctx, harness.Timeout)
	defer cancel()
	require.NoError(t, workload.ReadFinalState(finalContext))
	w.recorded = workload.GetHistory()
	statistics := workload.GetStatistics()
	t.Logf("frames/s %.0f, errors %d, max stall %.0f ms, elections %d; history %+v",
		report.TasksPerSecond, report.ErrorCount, report.MaxStallMilliseconds, report.ElectionCount, statistics)
	require.Positive(t, statistics.MutationCount)
	require.Zero(t, report.WrongAnswerCount, "%q", report.WrongAnswerExamples)
	if !l.allowsErrors {
		require.NoError(t, report.GetFailure())
		require.Zero(t, statistics.UnavailableCount+statistics.UnknownCount)
	}
	return report
}

// checkDuration logs a duration, and in virtual time also requires that it is within limit.
func (w *world) checkDuration(description string, actual, limit time.Duration) {
	w.t.Helper()
	w.t.Logf("%s: %v (limit %v)", description, actual.Round(time.Millisecond), limit)
	if w.virtual != nil {
		assert.LessOrEqual(w.t, actual, limit, description)
	}
}

// dialClient returns a client with the credentials of root. A zero timeout selects the default.
func (w *world) dialClient(timeout time.Duration) *client.Client {
	config := w.clientConfig
	config.Timeout, config.Credentials = timeout, &client.Credentials{}
	dialed, err := client.Dial(w.t.Context(), config)
	require.NoError(w.t, err)
	w.t.Cleanup(func() { _ = dialed.Close() })
	return dialed
}

func (w *world) createFileSystem(name string, options client.FileSystemOptions) *client.FileSystem {
	fileSystem, err := w.dialClient(0).CreateFileSystem(w.t.Context(), name, options)
	require.NoError(w.t, err)
	return fileSystem
}

func (w *world) openFileSystem(name string, timeout time.Duration) *client.FileSystem {
	fileSystem, err := w.dialClient(timeout).OpenFileSystem(w.t.Context(), name)
	require.NoError(w.t, err)
	return fileSystem
}
