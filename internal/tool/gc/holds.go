package gc

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/mulberry-render-works/rangefs/client"
)

// The root's partition gets a hold first and releases it last, so it lists the holds of the file system. The copies in the other
// partitions stop the collectors of release 65ef5a25, and outlast a recovery of the root's partition.

// ErrNoHold means that no partition has the hold to release.
var ErrNoHold = errors.New("no hold")

// ListHolds returns the holds of fileSystem, which must have the credentials of root.
func ListHolds(ctx context.Context, fileSystem *client.FileSystem) ([]string, error) {
	state, err := fileSystem.ListGarbage(ctx, client.RootInode, nil, 1)
	return state.Holds, err
}

// AddHold stops all deletions in the partitions of fileSystem, and returns those.
func AddHold(ctx context.Context, fileSystem *client.FileSystem, name string) ([]client.Partition, error) {
	addHold := func(ctx context.Context, start uint64) error {
		return fileSystem.ControlContents(ctx, start, client.ContentsControl{AddHold: name})
	}
	partitions, err := fileSystem.ListPartitions(ctx)
	if err == nil {
		err = addHold(ctx, client.RootInode)
	}
	if err == nil {
		err = visitPartitions(ctx, partitions[1:], deletionParallelism, addHold)
	}
	if err != nil {
		return nil, fmt.Errorf("add hold %q: %w", name, err)
	}
	return partitions, nil
}

// RestoreHolds follows a recovery. It gives the root's partition the holds that only others have.
func RestoreHolds(ctx context.Context, fileSystem *client.FileSystem) error {
	partitions, err := fileSystem.ListPartitions(ctx)
	if err != nil {
		return err
	}
	holds, err := ListHolds(ctx, fileSystem)
	if err != nil {
		return err
	}
	return visitPartitions(ctx, partitions[1:], deletionParallelism, func(ctx context.Context, start uint64) error {
		state, err := fileSystem.ListGarbage(ctx, start, nil, 1)
		for _, name := range state.Holds {
			if err == nil && !slices.Contains(holds, name) {
				err = fileSystem.ControlContents(ctx, client.RootInode, client.ContentsControl{AddHold: name})
			}
		}
		return err
	})
}

// ReleaseHold releases the hold in every partition, or fails with ErrNoHold.
func ReleaseHold(ctx context.Context, fileSystem *client.FileSystem, name string) error {
	var isFound atomic.Bool
	releaseHold := func(ctx context.Context, start uint64) error {
		state, err := fileSystem.ListGarbage(ctx, start, nil, 1)
		if err != nil || !slices.Contains(state.Holds, name) {
			return err
		}
		isFound.Store(true)
		return fileSystem.ControlContents(ctx, start, client.ContentsControl{ReleaseHold: name})
	}
	partitions, err := fileSystem.ListPartitions(ctx)
	if err == nil {
		err = visitPartitions(ctx, partitions[1:], deletionParallelism, releaseHold)
	}
	if err == nil {
		err = releaseHold(ctx, client.RootInode)
	}
	if err == nil && !isFound.Load() {
		return fmt.Errorf("file system %q has %w %q; 'rangefs status' lists the holds", fileSystem.Name(), ErrNoHold, name)
	}
	return err
}
