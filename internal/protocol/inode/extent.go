package inode

import "github.com/mulberry-render-works/rangefs/internal/protocol/pb"

// InitialGeneration is that of the inodes which were loaded from a dump, or allocated before cluster version 3.
const InitialGeneration = 1

// Limits of a file's contents.
const (
	// MaxObjectLength bounds the data of one object, in bytes.
	MaxObjectLength = 64 << 20
	// MaxFileExtents bounds the extents of one file.
	MaxFileExtents = 262144
	// MaxChangedExtents bounds the new extents of one change, and those that a replacement names.
	MaxChangedExtents = 1024
	// MaxObjectsPerRequest bounds the objects that one request checks or acknowledges.
	MaxObjectsPerRequest = 4096
	// MaxHolds bounds the holds of one partition.
	MaxHolds = 64
)

// ExtentsLayout starts the layout of a file that has extents. Only the servers set it.
const ExtentsLayout = "file/2"

// The layouts of files whose bytes are in no store.
const (
	// ImportedLayout starts the layout of an imported file.
	ImportedLayout = "unstored/1"
	// UndecidedLayout marks a file that had a size and no layout at the upgrade of the contents.
	UndecidedLayout = "undecided/1"
)

// Extent is a pb.Extent as a comparable value.
type Extent struct {
	Offset, Length                       uint64
	ObjectID, ObjectOffset, ObjectLength uint64
}

// DecodeExtent converts a message.
func DecodeExtent(encoded *pb.Extent) Extent {
	return Extent{encoded.GetOffset(), encoded.GetLength(), encoded.GetObjectId(), encoded.GetObjectOffset(), encoded.GetObjectLength()}
}

// Encode converts the extent back.
func (e Extent) Encode() *pb.Extent {
	return &pb.Extent{Offset: e.Offset, Length: e.Length, ObjectId: e.ObjectID, ObjectOffset: e.ObjectOffset, ObjectLength: e.ObjectLength}
}

// End returns the offset that follows the extent.
func (e Extent) End() uint64 { return e.Offset + e.Length }

// Intersect returns the part of the extent from start up to end. Its length is zero if there is none.
func (e Extent) Intersect(start, end uint64) Extent {
	start, end = max(start, e.Offset), min(end, e.End())
	if start >= end {
		return Extent{}
	}
	e.Offset, e.Length, e.ObjectOffset = start, end-start, e.ObjectOffset+start-e.Offset
	return e
}
