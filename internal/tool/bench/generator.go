package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// never is an instant after the end of every run.
const never = time.Duration(math.MaxInt64 / 2)

// generatorPlan is one generator's part of a run.
type generatorPlan struct {
	Settings
	Clients    clientRange
	CPUProfile string
	// SharesProcess is set if another generator reports the CPU time of this process.
	SharesProcess bool
}

// fileSystemState is one generator's part of a file system. Only the slots change while tasks run.
type fileSystemState struct {
	// handles has one element per client.
	handles []fileSystem
	// parents are the paths under which leaf directories are created.
	parents   []string
	prefilled []*directory
	slots     []activeSlot
}

// generator runs the tasks of a range of clients. Its times are relative to its epoch.
type generator struct {
	generatorPlan
	cluster  cluster
	workload *workload
	epoch    time.Time
	zipf     zipfDistribution
	recorder *recorder

	connections []connection
	fileSystems []fileSystemState
	// directories maps an index to a directory, or to nil after its removal.
	directories       chunkedArray[atomic.Pointer[directory]]
	directoryCount    atomic.Uint32
	sharedDirectory   *directory
	searchPath        []*directory
	oldestFiles       fileQueue
	listingPool       *sync.Pool
	randomStreamCount atomic.Uint64

	// loadEnd is the instant from which no task starts. It changes only while no task runs.
	loadEnd time.Duration
	running sync.WaitGroup

	calibratedRate float64
	prefilledCount uint64
	windowCPUTimes []time.Duration
}

func newGenerator(plan generatorPlan, target cluster) *generator {
	g := &generator{
		generatorPlan: plan,
		cluster:       target,
		workload:      findWorkload(plan.Workload),
		epoch:         time.Now(),
		zipf:          newZipfDistribution(plan.FileSystemCount),
		connections:   make([]connection, plan.Clients.Count),
		fileSystems:   make([]fileSystemState, plan.FileSystemCount),
		directories:   newChunkedArray[atomic.Pointer[directory]](math.MaxInt32),
		listingPool:   newListingPool(),
	}
	g.recorder = newRecorder(&g.Settings, g.workload)
	for index := range g.fileSystems {
		g.fileSystems[index].handles = make([]fileSystem, plan.Clients.Count)
	}
	return g
}

func (g *generator) getTime() time.Duration { return time.Since(g.epoch) }

func (g *generator) getClientShare() float64 {
	return float64(g.Clients.Count) / float64(g.ClientCount)
}

func (g *generator) getDirectory(index uint32) *directory {
	return g.directories.getElement(int(index)).Load()
}

func (t *task) isLoadRunning() bool { return t.getTime() < t.loadEnd && t.ctx.Err() == nil }

// step asks a generator to execute one phase. PhaseWarmUp includes the measurement.
type step struct {
	Phase Phase
	// StartAt is the start of the warm-up.
	StartAt time.Time
}

// Execute runs one step. Only PhaseVerification returns a measurement.
func (g *generator) Execute(ctx context.Context, s step) (*Measurement, error) {
	switch s.Phase {
	case PhaseSetup:
		return nil, g.setUp(ctx)
	case PhaseCalibration:
		return nil, g.calibrate(ctx)
	case PhasePrefill:
		return nil, g.prefill(ctx)
	case PhaseWarmUp:
		return nil, g.runLoad(ctx, s.StartAt)
	case PhaseVerification:
		if err := g.runInParallel(ctx, int(g.directoryCount.Load()), (*task).verifyDirectory); err != nil {
			return nil, err
		}
		return g.buildMeasurement(), nil
	default:
		return nil, fmt.Errorf("phase %q is not a step", s.Phase)
	}
}

// Close disconnects the clients.
func (g *generator) Close() {
	var closing sync.WaitGroup
	for _, c := range g.connections {
		if c != nil {
			closing.Go(c.Close)
		}
	}
	closing.Wait()
}

// runLoad runs the warm-up and the measurement, and returns when every task has ended.
func (g *generator) runLoad(ctx context.Context, startAt time.Time) (err error) {
	start := g.getTime() + time.Until(startAt)
	g.recorder.start = start + g.getWarmUp()
	// A shard whose setup ended late has a shorter warm-up, and no backlog of arrivals.
	start = min(max(start, g.getTime()), g.recorder.start)
	g.loadEnd = g.recorder.start + g.Duration
	if err := sleepUntil(ctx, g.epoch.Add(start)); err != nil {
		return err
	}
	if g.CPUProfile != "" {
		stopProfile, profileErr := startCPUProfile(g.CPUProfile)
		if profileErr != nil {
			return profileErr
		}
		defer func() { err = errors.Join(err, stopProfile()) }()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if !g.SharesProcess {
		g.running.Go(func() { g.sampleCPUTime(ctx) })
	}
	if g.sharedDirectory != nil && g.Clients.First == 0 {
		g.running.Go(g.newTask(ctx).listSharedDirectory)
	}
	if g.Rate == 0 {
		g.runClosedLoop(ctx)
	} else if err := g.runOpenLoop(ctx, start); err != nil {
		cancel()
		g.running.Wait()
		return err
	}
	g.running.Wait()
	return ctx.Err()
}

func startCPUProfile(path string) (stop func() error, err error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("create the CPU profile: %w", err)
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() error {
		pprof.StopCPUProfile()
		return file.Close()
	}, nil
}

// sampleCPUTime records the CPU time of this process in each window.
func (g *generator) sampleCPUTime(ctx context.Context) {
	var previous time.Duration
	forEachWindowBoundary(ctx, &g.Settings, g.epoch.Add(g.recorder.start), func(boundary int) {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
		current := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
		if boundary > 0 {
			g.windowCPUTimes = append(g.windowCPUTimes, current-previous)
		}
		previous = current
	})
}

// verifyDirectory lists a whole directory after the load, which finds any lost mutation that no read met.
func (t *task) verifyDirectory(index int) error {
	d := t.getDirectory(uint32(index))
	if d == nil || (d.inode == 0 && d != t.sharedDirectory) {
		return nil
	}
	reader := d.selectReader(t.random)
	if d.alternativePath != "" {
		if _, err := t.getHandle(d, reader).Stat(t.ctx, d.alternativePath); err == nil {
			t.checkDirectoryPath(d, reader, d.path, 0)
			d.path = d.alternativePath
		}
	}
	if t.listDirectory(d, reader, func() bool { return true }) {
		t.recorder.verifiedCount.Add(uint64(d.getClaimedCount()))
	}
	return nil
}

func (g *generator) buildMeasurement() *Measurement {
	m := g.recorder.buildMeasurement(&g.Settings)
	m.ProcessCount = 1
	m.PrefilledCount = g.prefilledCount
	for index := range g.fileSystems {
		m.ActiveDirectoryCount += len(g.fileSystems[index].slots)
	}
	for index, cpuTime := range g.windowCPUTimes {
		m.Windows[index].ClientCPUTime = cpuTime
	}
	return m
}
