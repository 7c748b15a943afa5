package fsck

import (
	"encoding/binary"
	"iter"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// extentBatchSize is the size in bytes from which a batch takes no further inode. One task reads the objects of a batch.
const extentBatchSize = 1 << 10

// references are what the cut of a file system needs from its store. A later walk would miss the files that move or are removed.
type references struct {
	// linked are the extents of the files that have a name, and kept those of the trash, of unlinked files and of snapshots.
	linked, kept extentBatches
	// foreignInodes are the non-empty files whose bytes are in no store.
	foreignInodes []uint64
	// hasContentFile has the inodes of addContentFile.
	hasContentFile map[uint64]bool
}

func (r *references) hasObjects() bool { return len(r.linked.batches)+len(r.kept.batches) > 0 }

func listReferences(tables *namespace.Tables) (r references) {
	r.hasContentFile = map[uint64]bool{}
	var attributes inode.Attributes
	for number, encoded := range tables.Inodes() {
		if attributes.Decode(encoded) != nil || !attributes.HasLayout || attributes.Size == 0 || attributes.LinkCount == 0 {
			continue
		}
		if tables.DescribeContents(number).Format == pb.LayoutFormat_LAYOUT_FORMAT_FOREIGN {
			r.foreignInodes = append(r.foreignInodes, number)
		}
		for extent := range tables.Extents(number) {
			r.linked.appendExtent(number, extent)
		}
	}
	for number, extent := range tables.ListKeptExtents() {
		r.kept.appendExtent(number, extent)
	}
	return r
}

// addContentFile adds the content file of an inode of snapshot, unless live has it too. No row of an extent names it.
func (r *references) addContentFile(live, snapshot *namespace.Tables, number uint64) {
	isContentFile := func(tables *namespace.Tables) bool {
		return tables.DescribeContents(number).Format == pb.LayoutFormat_LAYOUT_FORMAT_CONTENT_FILE
	}
	if r.hasContentFile[number] || !isContentFile(snapshot) || isContentFile(live) {
		return
	}
	for extent := range snapshot.Extents(number) {
		r.kept.appendExtent(number, extent)
		r.hasContentFile[number] = true
	}
}

func (r *references) merge(other references) {
	r.linked.batches, r.kept.batches = append(r.linked.batches, other.linked.batches...), append(r.kept.batches, other.kept.batches...)
	r.foreignInodes = append(r.foreignInodes, other.foreignInodes...)
}

// extentBatches hold an extent in about 25 bytes. Consecutive extents of an inode are in one batch.
type extentBatches struct {
	batches    [][]byte
	lastNumber uint64
}

func (b *extentBatches) appendExtent(number uint64, extent inode.Extent) {
	if len(b.batches) == 0 || number != b.lastNumber && len(b.batches[len(b.batches)-1]) >= extentBatchSize {
		b.batches = append(b.batches, nil)
	}
	batch := &b.batches[len(b.batches)-1]
	for _, field := range [...]uint64{number, extent.Offset, extent.Length, extent.ObjectID, extent.ObjectOffset, extent.ObjectLength} {
		*batch = binary.AppendUvarint(*batch, field)
	}
	b.lastNumber = number
}

// listExtents iterates over one of extentBatches.batches.
func listExtents(batch []byte) iter.Seq2[uint64, inode.Extent] {
	return func(yield func(uint64, inode.Extent) bool) {
		for len(batch) > 0 {
			var number uint64
			var extent inode.Extent
			for _, field := range [...]*uint64{&number, &extent.Offset, &extent.Length, &extent.ObjectID, &extent.ObjectOffset, &extent.ObjectLength} {
				value, size := binary.Uvarint(batch)
				*field, batch = value, batch[size:]
			}
			if !yield(number, extent) {
				return
			}
		}
	}
}
