// Package bench generates load through the public client package, checks every answer against the
// acknowledged mutations, and reports throughput, latency and the resource use of the cluster.
// docs/benchmark.md defines the workloads.
//
// [Run] is the coordinator of one shard. It divides the shard's clients among generators, each in its
// own process, and steps them through the phases of a run together. A generator owns its clients and
// its directories, so it knows every mutation that can affect an answer. It returns a [Measurement];
// measurements merge across processes and shards, and a [Report] is derived from the result.
package bench

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
)

// Defaults and bounds of Settings.
const (
	DefaultFileSystemCount = 40
	DefaultDuration        = 20 * time.Second
	// FullScaleClientCount is the client count of the main job.
	FullScaleClientCount = 3000

	maxClientCount     = 1_000_000
	maxFileSystemCount = 10_000
	maxRate            = 100_000_000
	maxDuration        = 24 * time.Hour

	windowDuration = 10 * time.Second
	// framesPartitionThreshold makes partitions fill throughout a run of the frames workload.
	framesPartitionThreshold = 50_000
)

// ErrInvalidConfig matches the errors that an invalid Config causes.
var ErrInvalidConfig = errors.New("invalid benchmark configuration")

// Settings define the load. All shards of a run have equal Settings.
type Settings struct {
	// Workload is one of GetWorkloadNames. The default is "frames".
	Workload string `json:"workload"`
	// ClientCount is the total over all shards.
	ClientCount int `json:"client_count"`
	// FileSystemCount defaults to DefaultFileSystemCount.
	FileSystemCount int `json:"file_system_count"`
	// Rate is the total of tasks per second over all shards. Zero selects a closed loop.
	Rate float64 `json:"rate"`
	// Duration is the timed part of the run, in whole seconds. A warm-up of one tenth precedes it.
	Duration time.Duration `json:"duration_ns"`
	Seed     uint64        `json:"seed"`
	// ShardCount defaults to 1.
	ShardCount int `json:"shard_count"`
	// RoundTrip is the median round trip between machines. Four of them are added to each latency limit.
	RoundTrip time.Duration `json:"round_trip_ns,omitempty"`
	// PartitionThreshold and OpenPartitions, unless zero, override the options of the file systems.
	PartitionThreshold uint64 `json:"partition_threshold,omitempty"`
	OpenPartitions     int    `json:"open_partitions,omitempty"`
	// LargeDirectoryInterval, unless zero, overrides the 1,000 directories of which one has 5,000 frames.
	LargeDirectoryInterval int `json:"large_directory_interval,omitempty"`
	// KeepsTrash leaves the trash of the file systems on.
	KeepsTrash bool `json:"keeps_trash,omitempty"`
	// TakesSnapshot gives each file system a snapshot before the warm-up.
	TakesSnapshot bool `json:"takes_snapshot,omitempty"`
	// QuotaInodes, unless zero, is the quota of the run's top directory in each file system.
	QuotaInodes uint64 `json:"quota_inodes,omitempty"`
	// ExpectedRate sizes the prefill of a closed loop. If it is zero, a calibration measures the rate.
	ExpectedRate float64 `json:"expected_rate,omitempty"`
	// RunID names the run's top directory. The default is Config.StartAt or the current time, with a suffix.
	RunID string `json:"run_id"`
}

// Phase is a stage of a run.
type Phase string

// The phases, in order. Only a closed loop whose prefill depends on the rate has a calibration.
const (
	PhaseSetup        Phase = "setup"
	PhaseCalibration  Phase = "calibration"
	PhasePrefill      Phase = "prefill"
	PhaseWarmUp       Phase = "warm-up"
	PhaseMeasurement  Phase = "measurement"
	PhaseVerification Phase = "verification"
)

// Config describes one shard of a run. Client.Managers, ClientCount and Duration are required.
type Config struct {
	Settings
	// Client configures every simulated client. Worker processes receive only Managers, TLSDirectory,
	// Timeout.
	// With a Network, Run can execute inside a synctest bubble.
	Client client.Config
	// ShardIndex is in [0, ShardCount). Shard 0 samples the resource use of the cluster.
	ShardIndex int
	// StartAt is the start of the warm-up. It is required if ShardCount is above 1.
	StartAt time.Time
	// WorkerCommand is the command line of a process that calls RunWorker. If it is empty, the
	// generators run in this process.
	WorkerCommand []string
	// ProcessCount is the number of generators. The default follows from the descriptor limit and the CPUs.
	ProcessCount int
	// ClientCPUs pins the worker processes to these CPU numbers.
	ClientCPUs []int
	// CPUProfile is the path of a CPU profile of the first generator's warm-up and measurement.
	CPUProfile string
	// OnPhase, if set, is called at the start of each phase. It must not block.
	OnPhase func(Phase)
}

// GetDefaultLoad returns a client count and a rate that cpuCount CPUs sustain within the limits while
// they run both the cluster and the clients.
func GetDefaultLoad(cpuCount int) (clientCount int, rate float64) {
	return min(32*cpuCount, FullScaleClientCount), float64(125 * cpuCount)
}

// generateRunID returns the start time and a suffix that separates simultaneous runs. Shards do not communicate, so
// theirs is a hash of Settings.
func (c *Config) generateRunID() string {
	origin, suffix := c.StartAt, rand.Uint32()
	if origin.IsZero() {
		origin = time.Now()
	}
	if c.ShardCount > 1 {
		suffix = crc32.ChecksumIEEE(fmt.Append(nil, c.Settings))
	}
	return fmt.Sprintf("%s-%08x", origin.UTC().Format("20060102-150405.000"), suffix)
}

// normalize applies the defaults and validates the result.
func (c *Config) normalize() error {
	if c.Workload == "" {
		c.Workload = workloadFrames
	}
	if c.FileSystemCount == 0 {
		c.FileSystemCount = DefaultFileSystemCount
	}
	if c.ShardCount == 0 {
		c.ShardCount = 1
	}
	if c.RunID == "" {
		c.RunID = c.generateRunID()
	}
	if err := c.validate(); err != nil {
		return err
	}
	if c.Workload == workloadCreateOneDirectory || c.Workload == workloadProbe {
		c.FileSystemCount = 1
	}
	switch {
	case c.ShardIndex < 0 || c.ShardIndex >= c.ShardCount:
		return newConfigError("shard index %d is not between 0 and %d", c.ShardIndex, c.ShardCount-1)
	case c.ShardCount > 1 && c.StartAt.IsZero():
		return newConfigError("a run with %d shards needs a common start time", c.ShardCount)
	case !c.StartAt.IsZero() && c.StartAt.Before(time.Now()):
		return newConfigError("start time %s is in the past", c.StartAt.Format(time.RFC3339))
	case c.ProcessCount < 0 || c.ProcessCount > c.getShardClients().Count:
		return newConfigError("process count %d is not between 1 and the shard's client count %d", c.ProcessCount, c.getShardClients().Count)
	}
	return nil
}

func (s *Settings) validate() error {
	isValidRate := func(rate float64) bool { return !math.IsNaN(rate) && rate >= 0 && rate <= maxRate }
	switch {
	case findWorkload(s.Workload) == nil:
		return newConfigError("workload %q is not one of %s", s.Workload, strings.Join(GetWorkloadNames(), ", "))
	case s.ClientCount < 1 || s.ClientCount > maxClientCount:
		return newConfigError("client count %d is not between 1 and %d", s.ClientCount, maxClientCount)
	case s.FileSystemCount < 1 || s.FileSystemCount > maxFileSystemCount:
		return newConfigError("file system count %d is not between 1 and %d", s.FileSystemCount, maxFileSystemCount)
	case !isValidRate(s.Rate):
		return newConfigError("rate %g is not between 0 and %d", s.Rate, maxRate)
	case !isValidRate(s.ExpectedRate):
		return newConfigError("expected rate %g is not between 0 and %d", s.ExpectedRate, maxRate)
	case s.Duration < time.Second || s.Duration > maxDuration || s.Duration%time.Second != 0:
		return newConfigError("duration %s is not a whole number of seconds between 1s and %s", s.Duration, maxDuration)
	case s.ShardCount < 1 || s.ShardCount > s.ClientCount:
		return newConfigError("shard count %d is not between 1 and the client count %d", s.ShardCount, s.ClientCount)
	case s.RoundTrip < 0:
		return newConfigError("round trip %s is negative", s.RoundTrip)
	case s.LargeDirectoryInterval < 0:
		return newConfigError("large directory interval %d is negative", s.LargeDirectoryInterval)
	case s.OpenPartitions < 0:
		return newConfigError("open partition count %d is negative", s.OpenPartitions)
	}
	return nil
}

func newConfigError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalidConfig, fmt.Sprintf(format, arguments...))
}

func (s *Settings) getWarmUp() time.Duration { return s.Duration / 10 }

func (s *Settings) getSecondCount() int { return int(s.Duration / time.Second) }

func (s *Settings) getWindowCount() int {
	return int((s.Duration + windowDuration - 1) / windowDuration)
}

// getWindow returns the bounds of a window, relative to the start of the measurement.
func (s *Settings) getWindow(index int) (start, end time.Duration) {
	start = time.Duration(index) * windowDuration
	return start, min(start+windowDuration, s.Duration)
}

func (s *Settings) getFileSystemOptions() client.FileSystemOptions {
	options := client.FileSystemOptions{PartitionThreshold: s.PartitionThreshold, OpenPartitions: s.OpenPartitions}
	if !s.KeepsTrash {
		options.TrashRetention = -1 // Memory must level off.
	}
	if options.PartitionThreshold == 0 && s.Workload == workloadFrames {
		options.PartitionThreshold = framesPartitionThreshold
	}
	return options
}

// getFileSystemName encodes the options in the name, so that a run reuses only file systems that have them.
func (s *Settings) getFileSystemName(index int) string {
	name := "bench"
	options := s.getFileSystemOptions()
	if options.PartitionThreshold != 0 {
		name += fmt.Sprintf("-t%d", options.PartitionThreshold)
	}
	if options.OpenPartitions != 0 {
		name += fmt.Sprintf("-o%d", options.OpenPartitions)
	}
	if s.KeepsTrash {
		name += "-trash"
	}
	if s.TakesSnapshot {
		name += "-snapshot"
	}
	if s.QuotaInodes != 0 {
		name += "-quota"
	}
	return fmt.Sprintf("%s-%02d", name, index)
}

// clientRange is a contiguous range of the run's client indexes.
type clientRange struct {
	First, Count int
}

// getPart returns part number index of partCount nearly equal parts.
func (r clientRange) getPart(index, partCount int) clientRange {
	start, end := r.Count*index/partCount, r.Count*(index+1)/partCount
	return clientRange{First: r.First + start, Count: end - start}
}

func (c *Config) getShardClients() clientRange {
	return clientRange{Count: c.ClientCount}.getPart(c.ShardIndex, c.ShardCount)
}
