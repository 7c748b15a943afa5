package namespace

import (
	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// maxDeletedPageBytes bounds the layouts in one page of the queue of deleted inodes.
const maxDeletedPageBytes = 1 << 20

// deleteInode removes an inode. One with the layout of another data layer enters the queue of deleted inodes.
func (t *Tables) deleteInode(number uint64, attributes *inode.Attributes) {
	key := encodeNumber(number)
	t.deleteRow(tableInodes, key[:])
	if contents := t.getContents(number, attributes); t.isManaged(&contents) {
		t.keepRemovedInode(number, attributes)
		return
	}
	if attributes.Type() == inode.TypeSymlink {
		t.deleteValue(number, valueSymlinkTarget, nil)
	}
	if attributes.HasXattrs {
		var buffer keyBuffer
		t.deleteValuesWithPrefix(buffer.encodeValueKind(number, valueXattr))
	}
	if attributes.HasLayout {
		t.putRow(tableDeleted, key[:], nil)
	}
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

// ReleaseAbandoned deletes every retained inode whose client has expired.
func (t *Tables) ReleaseAbandoned(isExpired func(clientID uint64) bool) {
	type retention struct{ number, clientID uint64 }
	var abandoned []retention
	var cursor btree.Cursor
	for cursor.Seek(t.trees[tableRetained], nil); cursor.Valid(); cursor.Next() {
		if clientID := decodeNumber(cursor.Value()); isExpired(clientID) {
			abandoned = append(abandoned, retention{decodeNumber(cursor.Key()), clientID})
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
