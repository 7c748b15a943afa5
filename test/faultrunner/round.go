package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/history"
)

// round is one history. It has its own file system, so that it is complete by itself: every inode number of
// that file system was issued within it.
type round struct {
	fileSystemName string
	workload       *history.Workload
	mountPoints    []string
	// fileSystem is that of the client with the longest timeout.
	fileSystem *client.FileSystem
	batches    *history.BatchWorkload
	// snapshot is nil unless dump is complete.
	snapshot *history.Snapshot
	dump     bytes.Buffer
}

// runRounds checks each round during the next one, so the load has no gap and at most two histories are in memory.
func (r *runner) runRounds(ctx context.Context, clients []*client.Client) {
	var checks sync.WaitGroup
	runID := time.Now().UnixMilli()
	var previous *round
	for index := uint64(0); ctx.Err() == nil; index++ {
		current, err := r.prepareRound(fmt.Sprintf("faults-%d-%d-%d", r.seed, runID, index), r.seed+index<<32, clients)
		if err != nil {
			r.addViolation(err)
			break
		}
		if finished := previous; finished != nil {
			checks.Go(func() { r.addViolation(r.checkRound(finished, true)) })
		}
		roundContext, cancel := context.WithTimeout(ctx, r.roundDuration)
		checks.Go(func() { r.addViolation(current.batches.Run(roundContext, batchInterval)) })
		checks.Go(func() { r.dumpRound(roundContext, current) })
		current.workload.Run(roundContext)
		cancel()
		checks.Wait()
		previous = current
	}
	if previous != nil {
		r.addViolation(r.checkRound(previous, false))
	}
	if r.report.MutationCount == 0 {
		r.addViolation(errors.New("no mutation succeeded"))
	}
}

// createFileSystem returns one handle of a new file system for each client.
func (r *runner) createFileSystem(name string, clients []*client.Client) (handles []*client.FileSystem, err error) {
	err = r.retry("create file system "+name, func(ctx context.Context) error {
		options := client.FileSystemOptions{PartitionThreshold: r.partitionThreshold, RangeSize: 2 * r.partitionThreshold}
		if _, err := clients[len(clients)-1].CreateFileSystem(ctx, name, options); err != nil && !errors.Is(err, syscall.EEXIST) {
			return err
		}
		for _, dialed := range clients[len(handles):] {
			fileSystem, err := dialed.OpenFileSystem(ctx, name)
			if err != nil {
				return err
			}
			handles = append(handles, fileSystem)
		}
		return nil
	})
	return handles, err
}

func (r *runner) deleteFileSystem(name string) error {
	return r.retry("delete file system "+name, func(ctx context.Context) error {
		if err := r.cluster.Admin.DeleteFileSystem(ctx, name); !errors.Is(err, syscall.ENOENT) {
			return err
		}
		return nil
	})
}

func (r *runner) prepareRound(name string, seed uint64, clients []*client.Client) (*round, error) {
	handles, err := r.createFileSystem(name, clients)
	if err != nil {
		return nil, err
	}
	config := history.Config{Seed: seed, GroupCount: r.groupCount}
	for _, fileSystem := range handles {
		config.Targets = append(config.Targets, history.NewClientTarget(fileSystem))
	}
	current := &round{fileSystemName: name, fileSystem: handles[len(handles)-1]}
	if handles, err = r.createFileSystem(name+batchSuffix, clients); err != nil {
		return nil, err
	}
	current.batches = history.NewBatchWorkload(history.BatchConfig{FileSystems: handles, Seed: seed, MaxBatchLength: maxBatchLength})
	if r.mountCount > 0 {
		config.SystemCallsOnly = true
		config.Targets, err = r.startMounts(current)
	}
	if err == nil {
		current.workload, err = history.NewWorkload(config)
	}
	if err != nil {
		return nil, errors.Join(err, current.stopMounts())
	}
	return current, nil
}

// checkRound checks the history and runs fsck. With mayDelete, it then deletes a file system that has no violation.
func (r *runner) checkRound(finished *round, mayDelete bool) error {
	name := finished.fileSystemName
	ctx, cancel := context.WithTimeout(context.Background(), r.recoveryTimeout)
	defer cancel()
	if err := errors.Join(finished.workload.ReadFinalState(ctx), finished.stopMounts()); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	r.addViolation(r.loadSnapshot(finished))
	r.addViolation(r.checkBatches(finished))
	recorded := finished.workload.GetHistory()
	if r.mountCount == 0 {
		r.addViolation(r.checkWhenAvailable(name, func(ctx context.Context) error { return history.CheckDeletedInodes(ctx, finished.fileSystem, recorded) }))
	}
	r.addViolation(r.checkWhenAvailable(name, func(ctx context.Context) error {
		return history.WaitForUsage(ctx, finished.fileSystem, r.recoveryTimeout/2)
	}))
	result := history.Check(recorded)
	for _, violation := range result.Violations {
		r.addViolation(fmt.Errorf("%s: %v", name, violation))
	}
	if len(result.Violations) > 0 {
		r.addViolation(saveHistory(filepath.Join(r.outputDirectory, name+".json"), recorded))
	}
	consistency, err := r.runFsck(name)
	if err != nil {
		return err
	}
	r.logger.Info("checked a round", "file_system", name, "acknowledged", result.AcknowledgedCount, "unavailable", result.UnavailableCount,
		"unknown", result.UnknownCount, "partitions", consistency.PartitionCount, "violations", len(result.Violations)+consistency.ProblemCount)
	r.updateReport(func(total *report) {
		total.RoundCount++
		total.Add(result.Statistics)
		total.PartitionCount += consistency.PartitionCount
		total.InodeCount += consistency.InodeCount
	})
	if !mayDelete || len(result.Violations)+consistency.ProblemCount > 0 {
		return nil
	}
	return r.deleteFileSystem(name)
}

func saveHistory(path string, recorded *history.History) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(recorded.Write(file), file.Close())
}
