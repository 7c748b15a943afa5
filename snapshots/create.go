// Package snapshots creates snapshots of a file system. The package client lists, reads and deletes them.
//
// A consistent cut gives their instant: each partition starts its share
// at its freeze, and keeps it once the whole cut has succeeded.
package snapshots

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
)

const confirmationConcurrency = 256

// namePattern excludes the colon, which ends the name in FS@NAME:/path.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,254}$`)

// Summary describes a new snapshot.
type Summary struct {
	// Pause is the longest time for which a partition has delayed mutations.
	Pause          time.Duration
	PartitionCount int
}

// Create takes a snapshot of a whole file system. The caller must have uid 0, and with TLS an administrator's certificate.
func Create(ctx context.Context, config client.Config, fileSystemName, name string) (Summary, error) {
	connection, err := client.Dial(ctx, config)
	if err != nil {
		return Summary{}, err
	}
	defer connection.Close()
	fileSystem, err := connection.OpenFileSystem(ctx, fileSystemName)
	if err == nil {
		err = checkCreation(ctx, connection, fileSystem, name)
	}
	if err != nil {
		return Summary{}, err
	}
	cluster, err := cut.Dial(config)
	if err != nil {
		return Summary{}, err
	}
	defer cluster.Pool.Close()
	taken, err := cut.TakeForSnapshot(ctx, cluster, fileSystem.ID())
	if err != nil {
		return Summary{}, err
	}
	taken.Close() // The servers' copies in memory have only given the decisions.
	confirm := func(part *cut.Part) error {
		control := &pb.SnapshotControl{Id: taken.ID, State: pb.SnapshotState_SNAPSHOT_STATE_CONFIRMED, Name: []byte(name), Committed: taken.ListCommitted(part)}
		return fileSystem.ControlSnapshot(ctx, part.Entry.Start, control)
	}
	// The root's partition reserves the name. Until then, every share expires by itself.
	if err := confirm(taken.Parts[0]); err != nil {
		return Summary{}, err
	}
	var group errgroup.Group
	group.SetLimit(confirmationConcurrency)
	for _, part := range taken.Parts[1:] {
		group.Go(func() error { return confirm(part) })
	}
	if err = group.Wait(); err == nil {
		err = fileSystem.ControlSnapshot(ctx, client.RootInode, &pb.SnapshotControl{Id: taken.ID, State: pb.SnapshotState_SNAPSHOT_STATE_PUBLISHED})
	}
	if err != nil {
		return Summary{}, fmt.Errorf("the snapshot may be incomplete; delete it, and create it again: %w", err)
	}
	return Summary{taken.Pause, len(taken.Parts)}, nil
}

// checkCreation refuses before any partition pauses.
func checkCreation(ctx context.Context, connection *client.Client, fileSystem *client.FileSystem, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("snapshot name %.300q must start with an ASCII letter or digit, and have at most 255 of those, '.', '_' and '-': %w", name, syscall.EINVAL)
	}
	if fileSystem.SnapshotName() != "" {
		return fmt.Errorf("a snapshot has no snapshots: %w", syscall.EINVAL)
	}
	if fileSystem.Credentials().UID != 0 {
		return fmt.Errorf("a snapshot needs uid 0: %w", syscall.EPERM)
	}
	existing, err := fileSystem.ListSnapshots(ctx)
	switch {
	case err != nil:
		return err
	case slices.ContainsFunc(existing, func(snapshot client.Snapshot) bool { return snapshot.Name == name }):
		return fmt.Errorf("snapshot %q: %w", name, syscall.EEXIST)
	case len(existing) >= inode.MaxSnapshots:
		return fmt.Errorf("the file system has the maximum of %d snapshots: %w", inode.MaxSnapshots, syscall.ENOSPC)
	}
	location, err := storage.FetchLocation(ctx, connection, fileSystem)
	if err == nil && location.StoreID != "" && !location.IsUpgraded {
		return storage.ErrNotUpgraded // Content files change in place.
	} else if err != nil {
		return err
	}
	info, err := connection.Admin().GetFileSystem(ctx, fileSystem.Name())
	if err == nil && info.HasUncheckedRecovery {
		return errors.New("a recovered partition is unchecked; run 'rangefs fsck --link-orphans' first")
	}
	return err
}
