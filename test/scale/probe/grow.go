package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

const (
	growthWindowCount  = 10
	growthConcurrency  = 64
	directoriesPerShot = 100
	// latencySampleInterval separates the single calls whose latency is measured.
	latencySampleInterval = 2 * time.Millisecond
)

// growthSample describes one tenth of the growth. Latencies count from the scheduled start of a call.
type growthSample struct {
	churnSample
	FilesPerSecond float64 `json:"files_per_second"`
	// CreateMilliseconds and StatMilliseconds hold the median, the p99 and the maximum.
	CreateMilliseconds [3]float64 `json:"create_ms"`
	StatMilliseconds   [3]float64 `json:"stat_ms"`
}

// growth fills one file system with batches, while another client times single calls.
type growth struct {
	writer, sampler *client.FileSystem
	// directories has the inode number of each directory whose files exist.
	directories []atomic.Uint64
	startTime   time.Time

	mutex                          sync.Mutex
	newestIndex                    int
	createLatencies, statLatencies []time.Duration
}

func (s *session) runGrowth(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s.duration)
	defer cancel()
	writer, err := client.Dial(ctx, s.clientConfig)
	if err != nil {
		return err
	}
	defer writer.Close()
	sampler, err := client.Dial(ctx, s.clientConfig)
	if err != nil {
		return err
	}
	defer sampler.Close()
	name := fmt.Sprint("growth-", time.Now().Unix())
	g := &growth{directories: make([]atomic.Uint64, s.liveFileCount/filesPerDirectory)}
	if g.writer, err = writer.CreateFileSystem(ctx, name, client.FileSystemOptions{}); err != nil {
		return err
	}
	if g.sampler, err = sampler.OpenFileSystem(ctx, name); err != nil {
		return err
	}
	g.startTime = time.Now()
	tasks, taskContext := errgroup.WithContext(ctx)
	var isFilled atomic.Bool
	tasks.Go(func() error {
		for index := 0; !isFilled.Load(); index++ {
			scheduledTime := g.startTime.Add(time.Duration(index) * latencySampleInterval)
			if err := clock.Sleep(taskContext, time.Until(scheduledTime)); err != nil {
				return err
			}
			tasks.Go(func() error { return g.sampleLatency(taskContext, index, scheduledTime) })
		}
		return nil
	})
	tasks.Go(func() error {
		defer isFilled.Store(true)
		return s.fillWindows(taskContext, g, name)
	})
	return tasks.Wait()
}

func (s *session) fillWindows(ctx context.Context, g *growth, name string) error {
	for window := range growthWindowCount {
		first, end := len(g.directories)*window/growthWindowCount, len(g.directories)*(window+1)/growthWindowCount
		windowStart := time.Now()
		batches, batchContext := errgroup.WithContext(ctx)
		batches.SetLimit(growthConcurrency)
		for index := first; index < end; index++ {
			offset := time.Duration(float64(index*filesPerDirectory) / s.fileRate * float64(time.Second))
			if clock.Sleep(batchContext, time.Until(g.startTime.Add(offset))) != nil {
				break
			}
			batches.Go(func() error { return g.fillDirectory(batchContext, index) })
		}
		if err := cmp.Or(batches.Wait(), ctx.Err()); err != nil {
			return err
		}
		result := growthSample{FilesPerSecond: float64(int(float64((end-first)*filesPerDirectory) / time.Since(windowStart).Seconds()))}
		result.Round, result.Seconds, result.CreatedCount = window, time.Since(g.startTime).Round(time.Millisecond).Seconds(), end*filesPerDirectory
		g.mutex.Lock()
		createLatencies, statLatencies := g.createLatencies, g.statLatencies
		g.createLatencies, g.statLatencies = nil, nil
		g.mutex.Unlock()
		result.CreateMilliseconds, result.StatMilliseconds = summarizeLatencies(createLatencies), summarizeLatencies(statLatencies)
		if err := s.addUsage(ctx, name, &result.churnSample); err != nil {
			return err
		}
		if err := s.output.Encode(result); err != nil {
			return err
		}
	}
	return nil
}

func getGrowthPath(index int) string {
	return fmt.Sprintf("shot-%05d/take-%07d", index/directoriesPerShot, index)
}

func (g *growth) fillDirectory(ctx context.Context, index int) error {
	info, err := g.writer.MkdirAll(ctx, getGrowthPath(index), 0o755)
	if err != nil {
		return err
	}
	if err := createFrames(ctx, g.writer, info.Inode, path.Base(getGrowthPath(index))); err != nil {
		return err
	}
	g.directories[index].Store(info.Inode)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.newestIndex = index
	return nil
}

// sampleLatency creates a file in the newest directory, and then stats a file of a random earlier one.
func (g *growth) sampleLatency(ctx context.Context, sampleIndex int, scheduledTime time.Time) error {
	g.mutex.Lock()
	newestIndex := g.newestIndex
	g.mutex.Unlock()
	oldIndex := rand.IntN(newestIndex + 1)
	newest, old := g.directories[newestIndex].Load(), g.directories[oldIndex].Load()
	if newest == 0 || old == 0 {
		return nil
	}
	if _, err := g.sampler.CreateAt(ctx, newest, fmt.Sprint("sample-", sampleIndex), 0o644); err != nil {
		return err
	}
	createdTime := time.Now()
	if _, err := g.sampler.StatAt(ctx, old, getFrameName(path.Base(getGrowthPath(oldIndex)), rand.IntN(filesPerDirectory))); err != nil {
		return err
	}
	statLatency := time.Since(createdTime)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.createLatencies, g.statLatencies = append(g.createLatencies, createdTime.Sub(scheduledTime)), append(g.statLatencies, statLatency)
	return nil
}

func summarizeLatencies(latencies []time.Duration) (milliseconds [3]float64) {
	if len(latencies) == 0 {
		return milliseconds
	}
	slices.Sort(latencies)
	for index, percentile := range [...]int{50, 99, 100} {
		milliseconds[index] = float64(latencies[(len(latencies)-1)*percentile/100].Microseconds()) / 1000
	}
	return milliseconds
}
