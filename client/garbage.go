package client

import (
	"cmp"
	"context"
	"errors"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// Partition owns the inode numbers from Start up to End, exclusive. End is zero for the last one.
type Partition struct{ ID, Start, End uint64 }

// ListPartitions returns the partitions of the file system, sorted by Start. It asks the managers.
func (f *FileSystem) ListPartitions(ctx context.Context) (partitions []Partition, err error) {
	if err = f.state.client.callManagers(ctx, false, f.state.fetchRouteFromManagers); errors.Is(err, syscall.ENOENT) {
		err = errFileSystemDeleted
	}
	if err != nil {
		return nil, wrapPathError("list partitions", f.state.name, err)
	}
	for _, entry := range f.state.route.Load().Entries() {
		partitions = append(partitions, Partition{ID: entry.PartitionId, Start: entry.Start, End: entry.End})
	}
	return partitions, nil
}

// partitionConcurrency bounds the partitions that one call asks at a time.
const partitionConcurrency = 64

// forEachPartition calls action concurrently, and returns the first error.
func (f *FileSystem) forEachPartition(ctx context.Context, action func(context.Context, Partition) error) error {
	partitions, err := f.ListPartitions(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partitionConcurrency)
	for _, partition := range partitions {
		group.Go(func() error { return action(ctx, partition) })
	}
	return group.Wait()
}

// ObjectReference names one object of an inode.
type ObjectReference struct{ Inode, ObjectID uint64 }

func encodeObjectReferences(objects []ObjectReference) []*pb.ObjectReference {
	encoded := make([]*pb.ObjectReference, len(objects))
	for index, object := range objects {
		encoded[index] = &pb.ObjectReference{Inode: object.Inode, ObjectId: object.ObjectID}
	}
	return encoded
}

// ContentsControl changes what one partition stores about the objects of its files.
type ContentsControl struct {
	// Upgrade states that no content file changes any more.
	Upgrade bool
	// ReplaceUploadEpoch makes every object that exists, and is not committed, impossible to commit.
	ReplaceUploadEpoch bool
	// ExpireRemovedInodes ends the time for which deleted files stay readable. Their objects enter the queue shortly afterwards.
	ExpireRemovedInodes bool
	// StartHistory replaces GarbageReport.HistoryID and the upload epoch, as a recovery or a load does.
	StartHistory bool
	// SweptHistoryID clears GarbageReport.MayHaveLostContents if it is the current HistoryID.
	SweptHistoryID uint64
	// AddHold and ReleaseHold are names of holds, or empty. Adding one twice, or releasing an absent one, is no error.
	AddHold, ReleaseHold string
	// Acknowledged are removed from the queue of unreferenced objects. They are at most 4,096.
	Acknowledged []ObjectReference

	purgesTrash, forgetsUsageReports, startsUsageScan bool
}

// ControlContents applies control in the partition that owns the inode number partition. The caller must have uid 0.
func (f *FileSystem) ControlContents(ctx context.Context, partition uint64, control ContentsControl) error {
	o := f.newOperation(ctx)
	x := o.client.acquireExchange()
	defer o.client.releaseExchange(x)
	x.setMutation(pb.MutationKind_MUTATION_KIND_CONTROL_CONTENTS, partition, "").ContentsControl = &pb.ContentsControl{
		Upgrade: control.Upgrade, ReplaceUploadEpoch: control.ReplaceUploadEpoch, ExpireRemovedInodes: control.ExpireRemovedInodes,
		StartHistory: control.StartHistory, SweptHistoryId: control.SweptHistoryID, PurgeTrash: control.purgesTrash,
		ForgetUsageReports: control.forgetsUsageReports, StartUsageScan: control.startsUsageScan,
		AddHold: []byte(control.AddHold), ReleaseHold: []byte(control.ReleaseHold), Acknowledged: encodeObjectReferences(control.Acknowledged),
	}
	return wrapPathError("control contents", formatInode(partition), o.execute(x))
}

// GarbageReport lists unreferenced objects of one partition, and describes that partition.
type GarbageReport struct {
	Objects []ObjectReference
	// HasMore is set if further objects of the queue follow.
	HasMore     bool
	UploadEpoch uint64
	IsUpgraded  bool
	// HistoryID changes when the partition may have lost changes whose objects are on the storage. That sets MayHaveLostContents.
	HistoryID           uint64
	MayHaveLostContents bool
	// Holds are sorted.
	Holds             []string
	QueuedObjectCount uint64
	// RemovedInodeCount counts the deleted files whose objects have yet to enter the queue.
	RemovedInodeCount uint64
	// LeaderTime is the wall time of the partition's leader.
	LeaderTime time.Time
	// TrashRowCount counts the names and the inodes in the trash.
	TrashRowCount  uint64
	isPurgingTrash bool
}

// ListGarbage returns up to limit entries of the queue of unreferenced objects in the partition that owns the inode number
// partition. They follow after, unless that is nil. A limit of zero selects the maximum, 4,096. The caller must have uid 0.
func (f *FileSystem) ListGarbage(ctx context.Context, partition uint64, after *ObjectReference, limit int) (GarbageReport, error) {
	var objects []ObjectReference
	if after != nil {
		objects = append(objects, *after)
	}
	o := f.newOperation(ctx)
	report, _, err := o.readGarbage(pb.ReadKind_READ_KIND_LIST_GARBAGE, partition, objects, min(max(limit, 0), inode.MaxObjectsPerRequest))
	return report, wrapPathError("list garbage", formatInode(partition), err)
}

// CheckReferences returns those of objects that belong to the partition which owns the inode number partition, and that no
// snapshot and no linked, retained, trashed or just deleted inode names. LeaderTime is that of its last request, and the rest of the
// report that of its first. It fails with EBUSY during a hold, and with EUCLEAN while a recovery is unchecked. The caller must have uid 0.
func (f *FileSystem) CheckReferences(ctx context.Context, partition uint64, objects []ObjectReference) (result GarbageReport, err error) {
	o := f.newOperation(ctx)
	for isFirst := true; isFirst || len(objects) > 0; isFirst = false {
		page := objects[:min(len(objects), inode.MaxObjectsPerRequest)]
		report, checkedCount, err := o.readGarbage(pb.ReadKind_READ_KIND_CHECK_REFERENCES, partition, page, 0)
		if err == nil && (checkedCount > len(page) || checkedCount == 0 && len(page) > 0) {
			err = errMalformedResponse
		}
		if err != nil {
			return GarbageReport{}, wrapPathError("check references", formatInode(partition), err)
		}
		if objects = objects[checkedCount:]; isFirst {
			result = report
		} else {
			result.Objects, result.LeaderTime = append(result.Objects, report.Objects...), report.LeaderTime
		}
	}
	return result, nil
}

// IsObjectReferenced is CheckReferences for a caller that deletes nothing, so a hold does not fail it, except on a server of cluster version 3.
func (f *FileSystem) IsObjectReferenced(ctx context.Context, object ObjectReference) (bool, error) {
	o := f.newOperation(ctx)
	report, checkedCount, err := o.readGarbage(pb.ReadKind_READ_KIND_CHECK_REFERENCES, object.Inode, []ObjectReference{object}, 0)
	if checkedCount == 0 {
		return false, wrapPathError("check references", formatInode(object.Inode), cmp.Or(err, errMalformedResponse))
	}
	return len(report.Objects) == 0, nil
}

// readGarbage returns a report with EBUSY too.
func (o *operation) readGarbage(kind pb.ReadKind, partition uint64, objects []ObjectReference, limit int) (report GarbageReport, checkedCount int, err error) {
	x := o.client.acquireExchange()
	defer o.client.releaseExchange(x)
	read := x.setRead(kind, partition, "")
	read.Objects, read.Limit = encodeObjectReferences(objects), uint32(limit)
	if err = o.execute(x); err != nil && !errors.Is(err, syscall.EBUSY) {
		return report, 0, err
	}
	encoded := x.response.Garbage
	if encoded == nil {
		return report, 0, cmp.Or(err, errMalformedResponse)
	}
	report = GarbageReport{
		HasMore: x.response.HasMore, UploadEpoch: encoded.State.GetUploadEpoch(), IsUpgraded: encoded.State.GetIsUpgraded(),
		HistoryID: encoded.State.GetHistoryId(), MayHaveLostContents: encoded.State.GetMayHaveLostContents(),
		QueuedObjectCount: encoded.QueuedObjectCount, RemovedInodeCount: encoded.RemovedInodeCount, LeaderTime: time.Unix(0, encoded.LeaderTime),
		TrashRowCount: encoded.TrashRowCount, isPurgingTrash: encoded.IsPurgingTrash,
	}
	for _, hold := range encoded.State.GetHolds() {
		report.Holds = append(report.Holds, string(hold))
	}
	for _, object := range encoded.Objects {
		report.Objects = append(report.Objects, ObjectReference{Inode: object.Inode, ObjectID: object.ObjectId})
	}
	return report, int(encoded.CheckedCount), err
}
