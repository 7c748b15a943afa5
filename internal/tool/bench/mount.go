package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// DefaultMountWriterCount is the default of MountConfig.WriterCount.
const DefaultMountWriterCount = 16

// The frames of one directory of RunOnMounts.
const minMountFrameCount, maxMountFrameCount = 24, 400

// MountConfig describes frame output through system calls.
type MountConfig struct {
	// Directories are one directory of a file system, through one or more mounts. Each writer reads through the next one.
	Directories []string
	WriterCount int
	Duration    time.Duration
	Seed        uint64
}

// MountReport is the result of RunOnMounts.
type MountReport struct {
	// Directory holds the files of the run.
	Directory       string             `json:"directory"`
	FrameCount      uint64             `json:"frame_count"`
	FramesPerSecond float64            `json:"frames_per_second"`
	Operations      []OperationMetrics `json:"operations"`
}

type mountOperation int

const (
	mountWrite mountOperation = iota
	mountRename
	mountStat
	mountStatAbsent
	mountRead
	mountList
	mountOperationCount
)

var mountOperationNames = [mountOperationCount]string{"write", "rename", "stat", "stat-absent", "read", "list"}

type mountRun struct {
	latencies  [mountOperationCount]atomicHistogram
	frameCount atomic.Uint64
}

// RunOnMounts writes and reads frames in a closed loop. It ends at the first error or wrong answer.
func RunOnMounts(ctx context.Context, config MountConfig) (*MountReport, error) {
	if config.WriterCount < 1 || config.Duration <= 0 {
		return nil, fmt.Errorf("%w: %d writers for %s: expected positive values", ErrInvalidConfig, config.WriterCount, config.Duration)
	}
	runDirectory, err := os.MkdirTemp(config.Directories[0], "bench-")
	if err != nil {
		return nil, err
	}
	var roots []string
	for _, directory := range config.Directories {
		roots = append(roots, filepath.Join(directory, filepath.Base(runDirectory)))
		if _, err := os.Stat(roots[len(roots)-1]); err != nil {
			return nil, errors.Join(fmt.Errorf("%q does not show the directory %q: %w", directory, config.Directories[0], err), os.Remove(runDirectory))
		}
	}
	run, startedAt := new(mountRun), time.Now()
	runContext, cancel := context.WithTimeout(ctx, config.Duration)
	defer cancel()
	group, runContext := errgroup.WithContext(runContext)
	for index := range config.WriterCount {
		group.Go(func() (err error) {
			random := rand.New(rand.NewPCG(config.Seed, uint64(index)))
			for shot := 0; err == nil && runContext.Err() == nil; shot++ {
				path := fmt.Sprintf("/frames/seq%d/shot%d-%d/render/v001/", index%3, index, shot)
				err = run.writeShot(runContext, random, roots[index%len(roots)]+path, roots[(index+1)%len(roots)]+path)
			}
			return err
		})
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	report := &MountReport{Directory: runDirectory, FrameCount: run.frameCount.Load()}
	report.FramesPerSecond = float64(report.FrameCount) / time.Since(startedAt).Seconds()
	for index, name := range mountOperationNames {
		report.Operations = append(report.Operations, newOperationMetrics(name, run.latencies[index].load()))
	}
	return report, nil
}

func (r *mountRun) measureCall(operation mountOperation, call func() error) error {
	startedAt := time.Now()
	err := call()
	r.latencies[operation].record(time.Since(startedAt))
	return err
}

// getFrameContents returns about 1 KiB that differs for each name.
func getFrameContents(name string) string { return strings.Repeat(name, 32+int(name[len(name)-1]%16)) }

// writeShot fills one directory, which has the paths writerDirectory and readerDirectory, unless ctx ends first.
func (r *mountRun) writeShot(ctx context.Context, random *rand.Rand, writerDirectory, readerDirectory string) error {
	err := os.MkdirAll(writerDirectory, 0o755)
	var names []string
	for frameCount := minMountFrameCount + random.IntN(maxMountFrameCount-minMountFrameCount+1); err == nil && len(names) < frameCount && ctx.Err() == nil; {
		name := fmt.Sprintf("beauty_%08x.exr.%04d", random.Uint32(), len(names))
		if err = r.writeFrame(writerDirectory+name, getFrameContents(name), len(names)%2 == 1); err == nil {
			names = append(names, name)
			err = r.readFrames(random, readerDirectory, names)
			r.frameCount.Add(1)
		}
	}
	return err
}

func (r *mountRun) writeFrame(path, contents string, isRenamed bool) error {
	firstPath := path
	if isRenamed {
		firstPath += ".tmp"
	}
	err := r.measureCall(mountWrite, func() error { return os.WriteFile(firstPath, []byte(contents), 0o644) })
	if err != nil || !isRenamed {
		return err
	}
	return r.measureCall(mountRename, func() error { return os.Rename(firstPath, path) })
}

// readFrames makes the reads that follow the last frame of names.
func (r *mountRun) readFrames(random *rand.Rand, directory string, names []string) (err error) {
	newest := names[len(names)-1]
	for name, index := newest, 0; err == nil && index < 6+len(names)%2; name, index = names[random.IntN(len(names))], index+1 {
		err = r.measureCall(mountStat, func() error {
			info, err := os.Stat(directory + name)
			if expected := len(getFrameContents(name)); err == nil && info.Size() != int64(expected) {
				return fmt.Errorf("wrong answer: %q has %d bytes, expected %d", directory+name, info.Size(), expected)
			}
			return err
		})
	}
	for _, suffix := range [...]string{".tmp", ".lock", ".done"} {
		if statError := r.measureCall(mountStatAbsent, func() error {
			_, err := os.Stat(directory + newest + suffix)
			return err
		}); statError == nil {
			return fmt.Errorf("wrong answer: the absent name %q exists", directory+newest+suffix)
		} else if !errors.Is(statError, fs.ErrNotExist) {
			return statError
		}
	}
	if err != nil {
		return err
	}
	if random.IntN(2) == 0 {
		return r.measureCall(mountRead, func() error {
			contents, err := os.ReadFile(directory + newest)
			if err == nil && string(contents) != getFrameContents(newest) {
				return fmt.Errorf("wrong answer: %q has other contents than were written", directory+newest)
			}
			return err
		})
	}
	return r.measureCall(mountList, func() error {
		entries, err := os.ReadDir(directory)
		if err == nil && !slices.EqualFunc(entries, slices.Sorted(slices.Values(names)), func(entry fs.DirEntry, name string) bool { return entry.Name() == name }) {
			return fmt.Errorf("wrong answer: the %d entries of %q differ from its %d frames", len(entries), directory, len(names))
		}
		return err
	})
}
