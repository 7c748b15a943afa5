package namespace

import (
	"bytes"
	"slices"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// maxCheckedExtents is the number of extents after which a check of references takes no further inode.
const maxCheckedExtents = 16384

// EnableExtents gives the tables the behaviour and the stored format of version 3.
func (t *Tables) EnableExtents() {
	if t.contents == nil {
		t.contents = &pb.ContentsState{}
		t.StartUsageScan()
	}
}

// GetContentsState returns nil before EnableExtents. The caller must not change the result.
func (t *Tables) GetContentsState() *pb.ContentsState { return t.contents }

// editContentsState replaces the state by a copy, since snapshots and responses share it.
func (t *Tables) editContentsState() *pb.ContentsState {
	t.contents = t.contents.CloneVT()
	return t.contents
}

// StartHistory records that the tables may lack changes whose objects are on the storage, a replacement of the upload
// epoch among them.
func (t *Tables) StartHistory(random uint64) {
	if t.contents != nil {
		state := t.editContentsState()
		state.UploadEpoch = DeriveRandom(random, state.UploadEpoch)
		state.HistoryId, state.MayHaveLostContents = DeriveRandom(random, state.UploadEpoch, state.HistoryId), true
	}
}

func validateContentsControl(control *pb.ContentsControl) syscall.Errno {
	return getFirstErrno(errnoUnless(control != nil, syscall.EINVAL),
		errnoUnless(len(control.GetAddHold()) <= inode.MaxNameLength, syscall.ENAMETOOLONG),
		errnoUnless(len(control.GetAcknowledged()) <= inode.MaxObjectsPerRequest, syscall.E2BIG))
}

// ControlContents executes a mutation of MUTATION_KIND_CONTROL_CONTENTS.
func (t *Tables) ControlContents(operation Operation) syscall.Errno {
	if !isRoot(operation.Caller) {
		return syscall.EPERM
	}
	control, state := operation.ContentsControl, t.editContentsState()
	if index, found := slices.BinarySearchFunc(state.Holds, control.AddHold, bytes.Compare); len(control.AddHold) > 0 && !found {
		if len(state.Holds) == inode.MaxHolds {
			return syscall.ENOSPC
		}
		state.Holds = slices.Insert(state.Holds, index, bytes.Clone(control.AddHold))
	}
	state.Holds = slices.DeleteFunc(state.Holds, func(hold []byte) bool { return bytes.Equal(hold, control.ReleaseHold) })
	state.IsUpgraded = state.IsUpgraded || control.Upgrade
	if control.ReplaceUploadEpoch {
		state.UploadEpoch = DeriveRandom(operation.Random, state.UploadEpoch)
	}
	state.MayHaveLostContents = state.MayHaveLostContents && control.SweptHistoryId != state.HistoryId
	if control.StartHistory {
		t.StartHistory(operation.Random)
	}
	if control.ForgetUsageReports {
		t.forgetUsageReports()
	}
	if control.StartUsageScan {
		t.StartUsageScan()
	}
	if control.PurgeTrash {
		t.editContentsState().PurgedTrashSequence = t.trashSequence
	}
	if control.ExpireRemovedInodes {
		t.ExpireRemovedInodes()
	}
	for _, object := range control.Acknowledged {
		key := encodePair(object.Inode, object.ObjectId)
		t.deleteRow(tableGarbage, key[:])
	}
	return 0
}

// HasObjects reports whether a file, the trash or a snapshot has an extent.
func (t *Tables) HasObjects() bool {
	for range t.ListKeptExtents() {
		return true
	}
	for number := range t.Inodes() {
		for range t.Extents(number) {
			return true
		}
	}
	return false
}

func (t *Tables) readGarbage(view ReadView, caller *pb.Credentials, read *pb.Read, response *pb.Response) syscall.Errno {
	if errno := getFirstErrno(errnoUnless(isRoot(caller), syscall.EPERM), errnoUnless(len(read.Objects) <= inode.MaxObjectsPerRequest, syscall.E2BIG)); errno != 0 {
		return errno
	}
	report := &pb.GarbageReport{State: t.contents, QueuedObjectCount: uint64(t.trees[tableGarbage].Len()), RemovedInodeCount: uint64(t.trees[tableRemoved].Len())}
	report.TrashRowCount, report.IsPurgingTrash = uint64(t.TrashRowCount()), t.hasPurgedTrash()
	response.Garbage = report
	if read.Kind == pb.ReadKind_READ_KIND_LIST_GARBAGE {
		response.HasMore = t.listGarbage(read, report)
		return 0
	}
	t.checkReferences(view, read.Objects, report) // The errno of a hold stops a collector. fsck still uses the report.
	return errnoUnless(len(t.contents.GetHolds()) == 0, syscall.EBUSY)
}

func (t *Tables) listGarbage(read *pb.Read, report *pb.GarbageReport) (hasMore bool) {
	var start []byte
	if len(read.Objects) > 0 {
		key := encodePair(read.Objects[0].Inode, read.Objects[0].ObjectId)
		start = append(key[:], 0)
	}
	var cursor btree.Cursor
	for cursor.Seek(t.trees[tableGarbage], start); cursor.Valid() && len(report.Objects) < getPageLimit(read); cursor.Next() {
		report.Objects = append(report.Objects, &pb.ObjectReference{Inode: decodeNumber(cursor.Key()), ObjectId: decodeNumber(cursor.Key()[numberSize:])})
	}
	return cursor.Valid()
}

// checkReferences reads the extents themselves, not the queue or the counts, so that a fault in those deletes nothing.
func (t *Tables) checkReferences(view ReadView, objects []*pb.ObjectReference, report *pb.GarbageReport) {
	isReferenced, isRead := map[[2]uint64]bool{}, map[uint64]bool{}
	extentCount := 0
	for _, object := range objects {
		if number := object.Inode; !isRead[number] {
			if extentCount >= maxCheckedExtents {
				return
			}
			isRead[number] = true
			// Before the upgrade, a mount of version 2 may be about to commit a content file.
			isReferenced[[2]uint64{number, 0}] = !t.contents.GetIsUpgraded() || t.DescribeContents(number).Format == pb.LayoutFormat_LAYOUT_FORMAT_CONTENT_FILE
			// A snapshot may have the layout of an inode in the queue of deleted inodes. Only the acknowledgement saves an undo row.
			key := encodeNumber(number)
			if _, isQueued := t.trees[tableDeleted].Get(key[:]); isQueued && len(t.snapshots) > 0 {
				isReferenced[[2]uint64{number, 0}] = true
			}
			for extent := range t.Extents(number) {
				isReferenced[[2]uint64{number, extent.ObjectID}] = true
				extentCount++
			}
			t.visitSnapshotObjects(number, func(objectID uint64) {
				isReferenced[[2]uint64{number, objectID}] = true
				extentCount++
			})
		}
		if report.CheckedCount++; view.Owns(object.Inode) && !isReferenced[[2]uint64{object.Inode, object.ObjectId}] {
			report.Objects = append(report.Objects, object)
		}
	}
}
