package namespace

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// An edge record is stored under: parent, name, NUL, holder. Its value is the log index as a uvarint.

func (b *keyBuffer) encodeEdgePrefix(parent uint64, name []byte) []byte {
	if len(name) == 0 {
		return b.encode(parent, nil)
	}
	return append(b.encode(parent, name), 0)
}

func (b *keyBuffer) encodeEdgeRecord(record *pb.EdgeRecord) []byte {
	return binary.BigEndian.AppendUint64(append(b.encode(record.Parent, record.Name), 0), record.Holder)
}

// EdgeRecordCount returns the number of edge records.
func (t *Tables) EdgeRecordCount() int { return t.trees[tableEdgeRecords].Len() }

// FindEdge returns the type of the child of a dentry that is an edge, or zero if the dentry does not equal edge.
func (t *Tables) FindEdge(edge *pb.Edge) inode.Type {
	if validateName(edge.Name) != 0 {
		return 0
	}
	if target := t.GetDentry(edge.Parent, edge.Name); target.Number == edge.Child && isEdgeType(target.Type) {
		return target.Type
	}
	return 0
}

func isEdgeType(childType inode.Type) bool {
	return childType == inode.TypeDirectory || childType == inode.TypeSymlink
}

// PutEdgeRecord stores a record of an edge that FindEdge has found.
func (t *Tables) PutEdgeRecord(record *pb.EdgeRecord) {
	var buffer keyBuffer
	t.putRow(tableEdgeRecords, buffer.encodeEdgeRecord(record), binary.AppendUvarint(nil, record.Index))
}

// ReleaseEdgeRecord deletes a record, unless a later registration has replaced its index.
func (t *Tables) ReleaseEdgeRecord(record *pb.EdgeRecord) {
	if validateName(record.Name) != 0 {
		return
	}
	var buffer keyBuffer
	key := buffer.encodeEdgeRecord(record)
	if index, _ := binary.Uvarint(t.getValue(tableEdgeRecords, key)); index == record.Index {
		t.deleteRow(tableEdgeRecords, key)
	}
}

// EdgeRecords iterates, in the order of parent, name and holder, over the records of one edge, of all edges of
// parent if name is empty, or of all edges if parent is zero too.
func (t *Tables) EdgeRecords(parent uint64, name []byte) iter.Seq[*pb.EdgeRecord] {
	return func(yield func(*pb.EdgeRecord) bool) {
		var buffer keyBuffer
		var prefix []byte
		if parent != 0 {
			prefix = buffer.encodeEdgePrefix(parent, name)
		}
		var cursor btree.Cursor
		for cursor.Seek(t.trees[tableEdgeRecords], prefix); isAtPrefix(&cursor, prefix); cursor.Next() {
			key := cursor.Key()
			holderOffset := len(key) - numberSize
			index, _ := binary.Uvarint(cursor.Value())
			if !yield(&pb.EdgeRecord{Parent: decodeNumber(key), Name: bytes.Clone(key[numberSize : holderOffset-1]), Holder: decodeNumber(key[holderOffset:]), Index: index}) {
				return
			}
		}
	}
}

// ChangesRecordedEdge is ChangesEdge for the edges that have a record.
func (t *Tables) ChangesRecordedEdge(step *pb.Step) bool {
	return t.EdgeRecordCount() != 0 && t.ChangesEdge(step) && t.HasEdgeRecord(step.Inode, step.Name)
}

// HasEdgeRecord reports whether EdgeRecords would yield a record of parent.
func (t *Tables) HasEdgeRecord(parent uint64, name []byte) bool {
	var buffer keyBuffer
	var cursor btree.Cursor
	prefix := buffer.encodeEdgePrefix(parent, name)
	cursor.Seek(t.trees[tableEdgeRecords], prefix)
	return isAtPrefix(&cursor, prefix)
}

// ChangesEdge reports whether step would replace or remove the edge (step.Inode, step.Name) or, without a name, change the
// permissions on which every edge of the directory step.Inode depends.
func (t *Tables) ChangesEdge(step *pb.Step) bool {
	switch step.Kind {
	case pb.StepKind_STEP_KIND_SET_DENTRY:
		// The plan of a creation has established that the name is absent.
		return step.Child != unallocated && isEdgeType(t.GetDentry(step.Inode, step.Name).Type)
	case pb.StepKind_STEP_KIND_SET_ATTRIBUTES:
		return t.changesDirectoryPermissions(step)
	default:
		return false
	}
}

// CountEdgeChanges returns a count that rises whenever an edge is replaced or removed, and at each ObserveEdgeChange.
func (t *Tables) CountEdgeChanges() uint64 { return t.edgeChangeCount }

// ObserveEdgeChange raises CountEdgeChanges if step would change an edge.
func (t *Tables) ObserveEdgeChange(step *pb.Step) {
	if t.ChangesEdge(step) {
		t.edgeChangeCount++
	}
}
