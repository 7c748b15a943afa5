package namespace

import (
	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// maxDeletedPageBytes bounds the layouts in one page of the queue of deleted inodes.
const maxDeletedPageBytes = 1 << 20

// deleteInode removes an inode that has no link and is not retained.
func (t *Tables) deleteInode(number uint64, attributes *inode.Attributes) {
	key := encodeNumber(number)
	t.deleteRow(tableInodes, key[:])
	if t.keepsTrash() {
		t.addTrashInode(number, attributes)
	} else {
		t.discardInode(number, attributes, true)
	}
}

// discardInode follows the deletion of an inode or its time in the trash, and returns the count of the extents that it has
// deleted. An inode with the layout of another data layer enters the queue of deleted inodes.
func (t *Tables) discardInode(number uint64, attributes *inode.Attributes, staysReadable bool) (extentCount int) {
	if contents := t.getContents(number, attributes); t.isManaged(&contents) && staysReadable {
		t.keepRemovedInode(number, attributes)
		return 0
	} else if t.isManaged(&contents) {
		return t.deleteContents(number, attributes)
	}
	if key := encodeNumber(number); attributes.IsDirectory() {
		t.deleteRow(tableQuotas, key[:])
	}
	if t.releaseACLs(attributes); attributes.Type() == inode.TypeSymlink {
		t.deleteValue(number, valueSymlinkTarget, nil)
	}
	if attributes.HasXattrs {
		var buffer keyBuffer
		t.deleteValuesWithPrefix(buffer.encodeValueKind(number, valueXattr))
	}
	if attributes.HasLayout {
		key := encodeNumber(number)
		t.putRow(tableDeleted, key[:], nil)
	}
	return 0
}

func (t *Tables) retainInode(number, clientID uint64) {
	key, value := encodeNumber(number), encodeNumber(clientID)
	t.putRow(tableRetained, key[:], value[:])
}

// ReleaseRetained deletes an unlinked inode if the client retains it.
func (t *Tables) ReleaseRetained(number, clientID uint64) {
	key := encodeNumber(number)
	if value, found := t.trees[tableRetained].Get(key[:]); found && decodeNumber(value) == clientID {
		t.deleteRow(tableRetained, key[:])
		attributes, _ := t.GetInode(number)
		t.deleteInode(number, &attributes)
	}
}

// ReleaseAbandoned deletes every retained inode that isAbandoned accepts.
func (t *Tables) ReleaseAbandoned(isAbandoned func(number, clientID uint64) bool) {
	type retention struct{ number, clientID uint64 }
	var abandoned []retention
	var cursor btree.Cursor
	for cursor.Seek(t.trees[tableRetained], nil); cursor.Valid(); cursor.Next() {
		if retained := (retention{decodeNumber(cursor.Key()), decodeNumber(cursor.Value())}); isAbandoned(retained.number, retained.clientID) {
			abandoned = append(abandoned, retained)
		}
	}
	for _, retained := range abandoned {
		t.ReleaseRetained(retained.number, retained.clientID)
	}
}

// AcknowledgeDeleted removes an inode from the queue of deleted inodes.
func (t *Tables) AcknowledgeDeleted(number uint64) {
	if key := encodeNumber(number); t.deleteRow(tableDeleted, key[:]) {
		t.deleteValue(number, valueLayout, nil)
	}
}

func (t *Tables) listDeleted(read *pb.Read, response *pb.Response) {
	key, pageBytes := encodeNumber(read.Inode), 0
	var cursor btree.Cursor
	for cursor.Seek(t.trees[tableDeleted], key[:]); cursor.Valid(); cursor.Next() {
		if len(response.Deleted) == getPageLimit(read) || pageBytes > maxDeletedPageBytes {
			response.HasMore = true
			return
		}
		deleted := &pb.DeletedInode{Inode: decodeNumber(cursor.Key())}
		deleted.Layout, _ = t.appendValue(nil, deleted.Inode, valueLayout, nil)
		response.Deleted = append(response.Deleted, deleted)
		pageBytes += len(deleted.Layout)
	}
}
