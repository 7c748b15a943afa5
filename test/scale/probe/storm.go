package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	pollInterval   = 200 * time.Millisecond
	restoreTimeout = 30 * time.Second
)

// stormResult covers all file systems.
type stormResult struct {
	Time            float64 `json:"time"`
	FileSystemCount int     `json:"file_system_count"`
	// CrossedCount is the count of open partitions that were at or above the lowered threshold.
	CrossedCount int `json:"crossed_partition_count"`
	// SuccessorSeconds holds, for each file system with a crossed partition and in increasing order, the
	// time until it had as many serving open partitions below the threshold as it had open ones before.
	SuccessorSeconds []float64 `json:"successor_seconds"`
}

// stormTarget is one file system of a storm.
type stormTarget struct {
	info                    *pb.FileSystemInfo
	threshold               uint64
	openCount, crossedCount int
	successorTime           time.Duration
}

// runStorm lowers the threshold of every file system to the inode count of its median open partition,
// waits for the successors, and restores the settings. Meanwhile it fixes the count of open partitions,
// so that a change of the load does not change how many successors are due.
func (s *session) runStorm(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s.duration)
	defer cancel()
	fileSystems, err := s.managers.ListFileSystems(ctx)
	if err != nil {
		return err
	}
	targets := make([]stormTarget, len(fileSystems))
	var plans, storms errgroup.Group
	for index, info := range fileSystems {
		targets[index].info = info
		plans.Go(func() error { return s.planStorm(ctx, &targets[index]) })
	}
	if err := plans.Wait(); err != nil {
		return err
	}
	result := stormResult{Time: getUnixSeconds(time.Now()), FileSystemCount: len(targets)}
	for index := range targets {
		if targets[index].crossedCount > 0 {
			storms.Go(func() error { return s.crossThreshold(ctx, &targets[index]) })
		}
	}
	if err := storms.Wait(); err != nil {
		return err
	}
	for _, target := range targets {
		if result.CrossedCount += target.crossedCount; target.crossedCount > 0 {
			result.SuccessorSeconds = append(result.SuccessorSeconds, float64(target.successorTime.Milliseconds())/1000)
		}
	}
	slices.Sort(result.SuccessorSeconds)
	return s.output.Encode(result)
}

// listOpenSizes returns the sorted inode counts of the open partitions that have a serving leader.
func (s *session) listOpenSizes(ctx context.Context, name string) (sizes []uint64, err error) {
	list, err := s.managers.ListPartitions(ctx, name)
	for _, partition := range list.GetPartitions() {
		if partition.State == pb.PartitionState_PARTITION_STATE_OPEN && partition.LeaderName != "" {
			sizes = append(sizes, partition.Report.InodeCount)
		}
	}
	slices.Sort(sizes)
	return sizes, err
}

func (s *session) planStorm(ctx context.Context, target *stormTarget) error {
	sizes, err := s.listOpenSizes(ctx, target.info.Name)
	if err != nil || len(sizes) == 0 {
		return err
	}
	target.threshold, target.openCount = max(sizes[len(sizes)/2], s.minimumThreshold), len(sizes)
	belowCount, _ := slices.BinarySearch(sizes, target.threshold)
	target.crossedCount = len(sizes) - belowCount
	return nil
}

func (s *session) crossThreshold(ctx context.Context, target *stormTarget) (err error) {
	name, original := target.info.Name, target.info.Settings
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), restoreTimeout)
		defer cancel()
		_, restoreError := s.managers.SetFileSystem(ctx, name, original, original.OpenPartitions == 0)
		err = errors.Join(err, restoreError)
	}()
	start := time.Now()
	lowered := &pb.FileSystemSettings{ThresholdInodes: target.threshold, OpenPartitions: uint32(target.openCount)}
	if _, err := s.managers.SetFileSystem(ctx, name, lowered, false); err != nil {
		return err
	}
	for belowCount := 0; belowCount < target.openCount; {
		time.Sleep(pollInterval)
		sizes, err := s.listOpenSizes(ctx, name)
		if err != nil {
			return fmt.Errorf("file system %q has %d of %d open partitions after %s: %w", name, belowCount, target.openCount, time.Since(start), err)
		}
		belowCount, _ = slices.BinarySearch(sizes, target.threshold)
	}
	target.successorTime = time.Since(start)
	return nil
}
