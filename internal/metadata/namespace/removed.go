package namespace

import (
	"fmt"

	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// A file whose objects the servers track stays readable by number for a while after its deletion, so that a reader
// survives another client's replacement of the file. Its attributes move to tableRemoved; its values and extents stay.

// removalEpochCount is the number of session epochs after which a removed inode expires. It gives at least removedSeconds.
const removalEpochCount, removedSeconds = 5, 120

func (t *Tables) keepRemovedInode(number uint64, attributes *inode.Attributes) {
	key, orderKey := encodeNumber(number), encodePair(t.contents.RemovalEpoch, number)
	t.putRow(tableRemoved, key[:], attributes.Append(nil))
	t.putRow(tableRemovalOrder, orderKey[:], nil)
}

// getRemovedInode also finds such a file in the trash.
func (t *Tables) getRemovedInode(number uint64) (attributes inode.Attributes, found bool) {
	key := encodeNumber(number)
	encoded := t.getValue(tableRemoved, key[:])
	if encoded == nil {
		attributes, _ = t.getTrashInode(number)
		if contents := t.getContents(number, &attributes); t.isManaged(&contents) {
			return attributes, true
		}
		return inode.Attributes{}, false
	}
	if err := attributes.Decode(encoded); err != nil {
		panic(fmt.Sprintf("removed inode %d in memory: %v", number, err))
	}
	return attributes, true
}

// getReadableInode returns a linked, retained or removed inode.
func (t *Tables) getReadableInode(number uint64) (inode.Attributes, bool) {
	if attributes, found := t.GetInode(number); found {
		return attributes, true
	}
	return t.getRemovedInode(number)
}

// findInode returns the inode that a read names by number.
func (t *Tables) findInode(view View, read *pb.Read) (inode.Attributes, bool) {
	if attributes, found := view.GetInode(read.Inode); found || !read.IncludesRemoved {
		return attributes, found
	}
	return t.getRemovedInode(read.Inode)
}

// AdvanceRemovalEpoch counts the end of a session epoch toward the expiry of removed inodes.
func (t *Tables) AdvanceRemovalEpoch() {
	if t.HasRemovedInodes() {
		t.editContentsState().RemovalEpoch++
	}
}

// ExpireRemovedInodes makes every removed inode expire.
func (t *Tables) ExpireRemovedInodes() {
	if t.HasRemovedInodes() {
		t.editContentsState().RemovalEpoch += removalEpochCount
	}
}

// HasRemovedInodes reports whether any removed inode has yet to be deleted.
func (t *Tables) HasRemovedInodes() bool { return t.trees[tableRemoved].Len() > 0 }

// HasExpiredInodes reports whether DeleteExpiredInodes would delete one.
func (t *Tables) HasExpiredInodes() bool {
	_, _, found := t.findExpiredInode()
	return found
}

func (t *Tables) findExpiredInode() (epoch, number uint64, found bool) {
	if !t.HasRemovedInodes() {
		return 0, 0, false
	}
	var cursor btree.Cursor
	cursor.Seek(t.trees[tableRemovalOrder], nil)
	epoch, number = decodeNumber(cursor.Key()), decodeNumber(cursor.Key()[numberSize:])
	return epoch, number, epoch+removalEpochCount <= t.contents.RemovalEpoch
}

// DeleteExpiredInodes deletes expired inodes and queues their objects, until those inodes and their extents number rowLimit.
func (t *Tables) DeleteExpiredInodes(rowLimit int) {
	for rowLimit > 0 {
		epoch, number, found := t.findExpiredInode()
		if !found {
			return
		}
		attributes, _ := t.getRemovedInode(number)
		rowLimit -= 1 + t.deleteContents(number, &attributes)
		key, orderKey := encodeNumber(number), encodePair(epoch, number)
		t.deleteRow(tableRemoved, key[:])
		t.deleteRow(tableRemovalOrder, orderKey[:])
	}
}

// deleteContents deletes the values and the extents of a file whose objects the servers track, and queues those.
func (t *Tables) deleteContents(number uint64, attributes *inode.Attributes) (extentCount int) {
	if t.getContents(number, attributes).format == pb.LayoutFormat_LAYOUT_FORMAT_CONTENT_FILE {
		garbageKey := encodePair(number, 0)
		t.putRow(tableGarbage, garbageKey[:], nil)
	}
	t.releaseACLs(attributes)
	extentCount = t.deleteExtents(number)
	key := encodeNumber(number)
	t.deleteValuesWithPrefix(key[:])
	return extentCount
}
