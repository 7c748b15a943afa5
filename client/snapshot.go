package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// Snapshot is one instant of a whole file system. The package snapshots creates one.
type Snapshot struct {
	Name string
	// Time is from the wall clock of a server.
	Time time.Time
	// IsComplete is false while a creation or a deletion runs, or after its interruption. Such a snapshot can only be deleted.
	IsComplete bool
	id         uint64
}

var (
	errReadOnlySnapshot = fmt.Errorf("a snapshot cannot be changed: %w", syscall.EROFS)
	errNotInSnapshot    = fmt.Errorf("a snapshot has no usage totals, quotas or trash: %w", syscall.EROFS)
)

// ListSnapshots returns the snapshots of the file system, oldest first.
func (f *FileSystem) ListSnapshots(ctx context.Context) ([]Snapshot, error) {
	snapshots, err := f.readSnapshots(ctx, RootInode)
	return snapshots, wrapPathError("list snapshots", f.state.name, err)
}

func (f *FileSystem) readSnapshots(ctx context.Context, partition uint64) (snapshots []Snapshot, err error) {
	o := f.WithoutSnapshot().newOperation(ctx)
	x := o.client.acquireExchange()
	defer o.client.releaseExchange(x)
	x.setRead(pb.ReadKind_READ_KIND_LIST_SNAPSHOTS, partition, "")
	if err := o.execute(x); err != nil {
		return nil, explainVersionError(err)
	}
	for _, stored := range x.response.Snapshots {
		snapshots = append(snapshots, Snapshot{string(stored.Name), time.Unix(0, stored.Time), stored.State == pb.SnapshotState_SNAPSHOT_STATE_PUBLISHED, stored.Id})
	}
	return snapshots, nil
}

func (f *FileSystem) findSnapshot(ctx context.Context, name string) (Snapshot, error) {
	snapshots, err := f.readSnapshots(ctx, RootInode)
	if index := slices.IndexFunc(snapshots, func(snapshot Snapshot) bool { return snapshot.Name == name }); index >= 0 {
		return snapshots[index], nil
	} else if err == nil {
		err = fmt.Errorf("no such snapshot: %w", syscall.ENOENT)
	}
	return Snapshot{}, err
}

// OpenSnapshot returns a handle that reads a snapshot. [Client.OpenFileSystem] does the same for "FS@NAME". Mutations through
// it fail with EROFS, and reads with EIO once the snapshot is deleted. It uses no path cache.
func (f *FileSystem) OpenSnapshot(ctx context.Context, name string) (*FileSystem, error) {
	snapshot, err := f.findSnapshot(ctx, name)
	if err == nil && !snapshot.IsComplete {
		err = fmt.Errorf("its creation or deletion has not finished: %w", syscall.ENOENT)
	}
	if err != nil {
		return nil, wrapPathError("open snapshot", f.state.name+"@"+name, err)
	}
	other := f.WithoutSnapshot()
	live := other.state
	other.state = &fileSystemState{client: live.client, id: live.id, name: live.name, snapshot: snapshot, live: live}
	other.state.route.Store(live.route.Load())
	return other, nil
}

// SnapshotName returns the name of the snapshot that f reads, or "".
func (f *FileSystem) SnapshotName() string { return f.state.snapshot.Name }

// SnapshotID returns a number that tells the snapshot that f reads from any other of that name, or zero.
func (f *FileSystem) SnapshotID() uint64 { return f.state.snapshot.id }

// WithoutSnapshot returns a handle on the live file system.
func (f *FileSystem) WithoutSnapshot() *FileSystem {
	other := f.WithCredentials(f.Credentials())
	other.state = cmp.Or(f.state.live, f.state)
	return other
}

// ControlSnapshot is a step of the package snapshots, in the partition that owns the inode number partition.
func (f *FileSystem) ControlSnapshot(ctx context.Context, partition uint64, control *pb.SnapshotControl) error {
	o := f.newOperation(ctx)
	x := o.client.acquireExchange()
	defer o.client.releaseExchange(x)
	x.setMutation(pb.MutationKind_MUTATION_KIND_CONTROL_SNAPSHOT, partition, "").SnapshotControl = control
	return o.execute(x)
}

// DeleteSnapshot deletes a snapshot. The servers free its memory and queue its contents in the background. After a failure it
// may be incomplete; then repeat the call. The caller must have uid 0, and with TLS an administrator's certificate.
func (f *FileSystem) DeleteSnapshot(ctx context.Context, name string) error {
	snapshot, err := f.findSnapshot(ctx, name)
	if err == nil {
		err = f.ControlSnapshot(ctx, RootInode, &pb.SnapshotControl{Id: snapshot.id, State: pb.SnapshotState_SNAPSHOT_STATE_CONFIRMED})
	}
	deletion := &pb.SnapshotControl{Id: snapshot.id, State: pb.SnapshotState_SNAPSHOT_STATE_DELETED}
	if err == nil {
		err = f.forEachPartition(ctx, func(ctx context.Context, partition Partition) error {
			if partition.Start == RootInode {
				return nil // It keeps the name until the others have finished.
			}
			return f.ControlSnapshot(ctx, partition.Start, deletion)
		})
	}
	if err == nil {
		err = f.ControlSnapshot(ctx, RootInode, deletion)
	}
	return wrapPathError("delete snapshot", f.state.name+"@"+name, err)
}

// DeleteLostSnapshots is for "rangefs fsck". It deletes the shares of the snapshots whose names a recovery has lost.
func (f *FileSystem) DeleteLostSnapshots(ctx context.Context) error {
	var sharesByPartition sync.Map
	err := f.forEachPartition(ctx, func(ctx context.Context, partition Partition) error {
		shares, err := f.readSnapshots(ctx, partition.Start)
		sharesByPartition.Store(partition.Start, shares)
		return err
	})
	if err != nil {
		return err
	}
	// The root's partition confirms a snapshot first, so this later list has every share of a running creation.
	named, err := f.readSnapshots(ctx, RootInode)
	if err != nil {
		return err
	}
	for partition, shares := range sharesByPartition.Range {
		for _, share := range shares.([]Snapshot) {
			if !slices.ContainsFunc(named, func(snapshot Snapshot) bool { return snapshot.id == share.id }) {
				err = errors.Join(err, f.ControlSnapshot(ctx, partition.(uint64), &pb.SnapshotControl{Id: share.id, State: pb.SnapshotState_SNAPSHOT_STATE_DELETED}))
			}
		}
	}
	return err
}
