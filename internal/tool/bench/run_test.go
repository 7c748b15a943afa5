package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"path"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

func newTestConfig(workload string, rate float64, duration time.Duration) Config {
	return Config{Settings: Settings{Workload: workload, ClientCount: 16, FileSystemCount: 2, Rate: rate, Duration: duration, Seed: 7}}
}

func requireNoProblem(t *testing.T, report *Report) {
	t.Helper()
	require.Empty(t, report.WrongAnswerExamples)
	require.Empty(t, report.ErrorExamples)
	require.NoError(t, report.GetFailure())
}

func TestEveryWorkloadRunsTwiceWithTheSameSeed(t *testing.T) {
	for _, workload := range GetWorkloadNames() {
		t.Run(workload, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				model := newModelCluster()
				for _, rate := range []float64{0, 1000} {
					config := newTestConfig(workload, rate, time.Second)
					config.ProcessCount = 2
					report := model.run(t, config)
					requireNoProblem(t, report)
					require.True(t, report.IsWithinLimits, "%+v", report.Limits)
					require.Positive(t, report.VerifiedCount)
					require.Positive(t, report.TasksPerSecond)
					require.InEpsilon(t, 1e6/report.TasksPerSecond, report.ServerCPUMicrosecondsPerTask, 0.001)
					if rate > 0 {
						require.InEpsilon(t, rate, report.TasksPerSecond, 0.15)
					}
				}
			})
		})
	}
}

func TestFramesMatchTheDefinition(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const rate, fileSystemCount, periodDuration = 1000, 8, 2 * time.Second
		config := newTestConfig(workloadFrames, rate, 6*periodDuration)
		config.FileSystemCount = fileSystemCount
		var start time.Time
		config.OnPhase = func(phase Phase) {
			if phase == PhaseMeasurement {
				start = time.Now()
			}
		}
		counts := map[string]float64{}
		// createCounts covers the first quarter of each period, and so shows whether a rotation is immediate.
		var createCounts [6][fileSystemCount]float64
		writtenDirectories := map[string]bool{}
		model := newModelCluster()
		model.intercept = func(call *modelCall) error {
			err := call.apply()
			elapsed, parent := time.Since(start), call.fileSystem.name+path.Dir(call.path)
			counts[call.operation.String()]++
			switch {
			case call.operation == operationCreate:
				writtenDirectories[parent] = true
				counts[fmt.Sprint("depth ", strings.Count(call.path, "/"))]++
				if length := len(path.Base(call.path)); length < 20 || length > 60 {
					t.Errorf("name of %q has %d bytes", call.path, length)
				}
				if period := elapsed / periodDuration; period < 6 && elapsed%periodDuration < periodDuration/4 {
					createCounts[period][call.fileSystem.name[len(call.fileSystem.name)-1]-'0']++
				}
			case call.operation == operationStat && err != nil:
				counts["absent"]++
			case call.operation == operationStat && !writtenDirectories[parent]:
				counts["prefilled"]++
			case call.operation == operationUnlink && elapsed < 4*periodDuration:
				t.Errorf("unlink after %s", elapsed)
			}
			return err
		}
		report := model.run(t, config)
		requireNoProblem(t, report)

		frameCount := counts["create"]
		require.InEpsilon(t, rate*12, frameCount, 0.05)
		for name, expected := range map[string]float64{
			"set_size": 0.5, "rename": 0.5, "stat": 9.5, "absent": 3, "prefilled": 1.3, "list": 0.5, "unlink": 1.0 / 3,
		} {
			require.InEpsilon(t, expected, counts[name]/frameCount, 0.05, name)
		}
		require.Equal(t, frameCount, counts["depth 6"]+counts["depth 7"]+counts["depth 8"])
		require.Positive(t, counts["depth 6"]*counts["depth 7"]*counts["depth 8"]*counts["mkdir"]*counts["rmdir"])
		require.Equal(t, config.ClientCount, report.ActiveDirectoryCount)
		require.GreaterOrEqual(t, report.PrefillRatio, 0.25)
		const busiestShare = 1 / 2.718
		var busiestCount, nextBusiestCount float64
		for period, perFileSystem := range createCounts {
			busiest := (fileSystemCount - period) % fileSystemCount
			nextBusiest := (busiest + fileSystemCount - 1) % fileSystemCount
			total := 0.0
			for _, count := range perFileSystem {
				total += count
			}
			require.InEpsilon(t, rate/2, total, 0.2, "period %d", period)
			require.InDelta(t, busiestShare, perFileSystem[busiest]/total, 0.1, "period %d", period)
			require.InDelta(t, busiestShare/fileSystemCount, perFileSystem[nextBusiest]/total, 0.04, "period %d", period)
			busiestCount, nextBusiestCount = busiestCount+perFileSystem[busiest], nextBusiestCount+perFileSystem[nextBusiest]
		}
		// The sums have less noise than one period, so they also bound the rates themselves.
		const nominalCount = float64(len(createCounts)) * rate / 2
		require.InDelta(t, busiestShare, busiestCount/nominalCount, 0.06)
		require.InDelta(t, busiestShare/fileSystemCount, nextBusiestCount/nominalCount, 0.025)
	})
}

// A closed-loop measurement would show one slow call per goroutine, and so a p99 that ignores the stall.
func TestOpenLoopCountsTheWaitOfEveryArrival(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		model := newModelCluster()
		config := newTestConfig("create", 4000, 5*time.Second)
		config.OnPhase = func(phase Phase) {
			if phase == PhaseMeasurement {
				model.stallEnd = time.Now().Add(3 * time.Second)
			}
		}
		report := model.run(t, config)
		requireNoProblem(t, report)
		require.InDelta(t, 3000, report.MaxStallMilliseconds, 100)
		require.InDelta(t, 500, report.Operations[0].P50Milliseconds, 150)
		require.Zero(t, report.Series.TasksPerSecond[1])
		require.InDelta(t, 2000, report.Series.CreateP99Milliseconds[1], 150)
		require.InEpsilon(t, 4000, report.TasksPerSecond, 0.05)
	})
}

func TestOverloadMissesTheLimitsWithoutFailing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		model := newModelCluster()
		const excessCount = 1000
		config := newTestConfig(workloadFrames, minOutstandingLimit+excessCount, time.Second)
		config.OnPhase = func(phase Phase) {
			if phase == PhaseMeasurement {
				model.stallEnd = time.Now().Add(5 * time.Second)
			}
		}
		report := model.run(t, config)
		requireNoProblem(t, report)
		require.False(t, report.IsWithinLimits)
		require.Equal(t, "skipped tasks", report.Limits[2].Name)
		require.InDelta(t, excessCount, report.Limits[2].Value, 200)
	})
}

func TestUnknownOutcomesAreErrorsAndNeverWrongAnswers(t *testing.T) {
	for _, workload := range GetWorkloadNames() {
		t.Run(workload, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				model := newModelCluster()
				var lateCalls []*modelCall
				var failureCount uint64
				model.intercept = func(call *modelCall) error {
					if len(lateCalls) > 0 && model.random.IntN(20) == 0 {
						_ = lateCalls[0].apply()
						lateCalls = lateCalls[1:]
					}
					interval := 40
					if call.operation == operationMkdir {
						interval = 8
					}
					outcome := model.random.IntN(interval)
					if outcome > 3 {
						return call.apply()
					}
					failureCount++
					switch isDelayable := call.operation != operationCreate && call.operation != operationMkdir && call.operation != operationStat && call.operation != operationList; {
					case outcome == 0:
						return client.ErrUnavailable
					case outcome == 1:
						_ = call.apply()
					case outcome == 2 && isDelayable:
						lateCalls = append(lateCalls, call)
					}
					return client.ErrUnknownOutcome
				}
				report := model.run(t, newTestConfig(workload, 2000, 2*time.Second))
				require.Empty(t, report.WrongAnswerExamples)
				require.Positive(t, failureCount)
				require.Equal(t, failureCount, report.ErrorCount)
				require.Error(t, report.GetFailure())
			})
		})
	}
}

// runShards returns the reports of concurrent shards, after a round trip through JSON.
func runShards(t *testing.T, config Config, models ...*modelCluster) []*Report {
	config.ShardCount, config.StartAt = len(models), time.Now().Add(time.Minute)
	reports := make([]*Report, len(models))
	var running sync.WaitGroup
	for index, model := range models {
		config.ShardIndex = index
		shardConfig := config
		running.Go(func() { reports[index] = model.run(t, shardConfig) })
	}
	running.Wait()
	for index, report := range reports {
		encoded, err := json.Marshal(report)
		require.NoError(t, err)
		reports[index] = new(Report)
		require.NoError(t, json.Unmarshal(encoded, reports[index]))
	}
	return reports
}

func TestShardsMerge(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		model := newModelCluster()
		reports := runShards(t, newTestConfig(workloadFrames, 300, 11*time.Second), model, model, model)
		merged, err := Merge(reports)
		require.NoError(t, err)
		requireNoProblem(t, merged)
		require.True(t, merged.IsWithinLimits, "%+v", merged.Limits)
		require.InEpsilon(t, 300, merged.TasksPerSecond, 0.1)
		require.InEpsilon(t, 1e6/300, merged.ServerCPUMicrosecondsPerTask, 0.1)
		require.InEpsilon(t, reports[0].ReadP99Milliseconds, merged.ReadP99Milliseconds, 0.1)
		require.Len(t, merged.Windows, 2)
		require.Len(t, merged.Series.ReadP99Milliseconds, 11)

		partial, err := Merge(reports[1:])
		require.NoError(t, err)
		require.False(t, partial.IsWithinLimits)
		_, err = Merge([]*Report{reports[0], reports[0]})
		require.ErrorContains(t, err, "shard 0/3 is repeated")
		_, err = Merge([]*Report{merged})
		require.ErrorContains(t, err, "no measurement")
		reports[1].Settings.Seed++
		_, err = Merge(reports)
		require.ErrorContains(t, err, "report 2: its settings")
		reports[0].Measurement.SecondReads = nil
		_, err = Merge(reports[:1])
		require.ErrorContains(t, err, "does not cover")
	})
}

// Two independent models issue the same inode numbers.
func TestMergeFindsInodeNumbersOfTwoShards(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		reports := runShards(t, newTestConfig("create", 300, time.Second), newModelCluster(), newModelCluster())
		for _, report := range reports {
			requireNoProblem(t, report)
			merged, err := Merge(reports)
			require.NoError(t, err)
			require.ErrorContains(t, merged.GetFailure(), "inode number")
			report.Measurement.Inodes, report.Measurement.InodeDigest = nil, report.Measurement.Inodes.computeDigest()
		}
	})
}

func TestCancellationEndsTheRun(t *testing.T) {
	for _, rate := range []float64{0, 100} {
		synctest.Test(t, func(t *testing.T) {
			config := newTestConfig("create", rate, time.Hour)
			require.NoError(t, config.normalize())
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			start := time.Now()
			_, err := runOnCluster(ctx, &config, newModelCluster())
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.Less(t, time.Since(start), 2*time.Second)
		})
	}
}

func TestInvalidConfigNamesTheCause(t *testing.T) {
	for expected, modify := range map[string]func(*Config){
		`workload "frame"`:   func(c *Config) { c.Workload = "frame" },
		"client count 0":     func(c *Config) { c.ClientCount = 0 },
		"rate -1":            func(c *Config) { c.Rate = -1 },
		"duration 1.5s":      func(c *Config) { c.Duration = 1500 * time.Millisecond },
		"shard index 1":      func(c *Config) { c.ShardIndex = 1 },
		"common start time":  func(c *Config) { c.ShardCount = 2 },
		"is in the past":     func(c *Config) { c.StartAt = time.Unix(1, 0) },
		"process count 1000": func(c *Config) { c.ProcessCount = 1000 },
	} {
		config := newTestConfig(workloadFrames, 1, time.Second)
		modify(&config)
		err := config.normalize()
		require.ErrorIs(t, err, ErrInvalidConfig)
		require.ErrorContains(t, err, expected)
	}
}

func TestComputeProcessCount(t *testing.T) {
	require.Equal(t, 2, computeProcessCount(64, 6, 2, 20000))
	require.Equal(t, 16, computeProcessCount(3000, 6, 16, 20000))
	require.Less(t, (3000/computeProcessCount(3000, 403, 16, 20000)+1)*403, 20000)
	require.Equal(t, 3000/16, computeProcessCount(3000, 2003, 16, 20000))
}

func TestParseCPUList(t *testing.T) {
	for _, list := range []string{"a", "3-1", "0,", "-1", "60000"} {
		_, err := ParseCPUList(list)
		require.Error(t, err, list)
	}
}

func TestPreciseTimerNeverReturnsEarly(t *testing.T) {
	timer, err := newPreciseTimer()
	require.NoError(t, err)
	defer timer.Close()
	for _, delay := range []time.Duration{-time.Second, 50 * time.Microsecond, 20 * time.Millisecond} {
		deadline := time.Now().Add(delay)
		require.NoError(t, timer.SleepUntil(t.Context(), deadline))
		require.False(t, time.Now().Before(deadline))
	}
}
