package client

import (
	"context"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// FieldExtents gives a regular file the layout of extents, in a creation or with [FieldSize]. The result has Contents.
// It needs cluster version 3, like all calls for extents. Most programs use them through the package contents.
const FieldExtents = Field(pb.AttributeField_ATTRIBUTE_FIELD_EXTENTS)

// Extent maps Length bytes of a file, from Offset on, to the bytes of the immutable object ObjectID from ObjectOffset on.
// ObjectLength is the length of the whole object. ObjectID zero names the content file of [FormatContentFile].
type Extent = inode.Extent

// LayoutFormat says where the contents of a file are.
type LayoutFormat = pb.LayoutFormat

// The values of [LayoutFormat].
const (
	// FormatNone is that of a file without a layout.
	FormatNone    = pb.LayoutFormat_LAYOUT_FORMAT_NONE
	FormatExtents = pb.LayoutFormat_LAYOUT_FORMAT_EXTENTS
	// FormatContentFile is that of a file which a mount of cluster version 1 or 2 has written. It has at most one extent.
	FormatContentFile = pb.LayoutFormat_LAYOUT_FORMAT_CONTENT_FILE
	// FormatForeign is that of an imported file, or of another data layer.
	FormatForeign = pb.LayoutFormat_LAYOUT_FORMAT_FOREIGN
)

// ContentsView describes the contents of an inode at one instant.
type ContentsView struct {
	Format LayoutFormat
	// Version is random, and changes with the bytes or the size. PreviousVersion, in the result of a mutation, is the
	// version just before it.
	Version, PreviousVersion uint64
	// TruncationID is replaced by each truncation and each punched hole.
	TruncationID uint32
	// ExtentCount counts the extents, and AllocatedBytes is the sum of their lengths.
	ExtentCount    uint32
	AllocatedBytes uint64
	// Generation is for [FileSystem.WithGeneration]. It is never zero.
	Generation uint64
	// UploadEpoch is for [ExtentChange].
	UploadEpoch uint64
}

func decodeContentsView(encoded *pb.ContentsView) *ContentsView {
	if encoded == nil {
		return nil
	}
	return &ContentsView{
		Format: encoded.Format, Version: encoded.Version, PreviousVersion: encoded.PreviousVersion, TruncationID: encoded.TruncationId,
		ExtentCount: encoded.ExtentCount, AllocatedBytes: encoded.AllocatedBytes, Generation: encoded.Generation, UploadEpoch: encoded.UploadEpoch,
	}
}

// ExtentPage is the result of [FileSystem.ReadExtents].
type ExtentPage struct {
	// Info has Contents.
	Info FileInfo
	// Extents are sorted. The first and the last may pass the range.
	Extents []Extent
	// HasMore is set if further extents of the range follow the last one.
	HasMore bool
}

// ReadExtents returns the attributes of a regular file, and up to 4,096 extents that intersect the range from start up to
// end. An end of zero stands for the end of the file. It also finds a file as [FileSystem.WithRemovedInodes] does, and checks
// no permission.
func (f *FileSystem) ReadExtents(ctx context.Context, number, start, end uint64) (ExtentPage, error) {
	o := f.newOperation(ctx)
	o.options.includesRemoved = true
	x := o.client.acquireExchange()
	defer o.client.releaseExchange(x)
	read := x.setRead(pb.ReadKind_READ_KIND_READ_EXTENTS, number, "")
	read.StartOffset, read.EndOffset = start, end
	entry, err := o.executeForEntry(x, number)
	if err == nil && (entry.Contents == nil || x.response.HasMore && len(x.response.Contents.Extents) == 0) {
		err = errMalformedResponse
	}
	if err != nil {
		return ExtentPage{}, wrapPathError("read extents", formatInode(number), err)
	}
	page := ExtentPage{Info: entry.getFileInfo(), Extents: make([]Extent, len(x.response.Contents.Extents)), HasMore: x.response.HasMore}
	for index, extent := range x.response.Contents.Extents {
		page.Extents[index] = inode.DecodeExtent(extent)
	}
	return page, nil
}

// ExtentChangeKind selects the effect of an [ExtentChange].
type ExtentChangeKind = pb.ExtentChangeKind

// The values of [ExtentChangeKind].
const (
	// ExtentWrite replaces the range of each extent, and raises the size. Without extents it only replaces the version.
	ExtentWrite = pb.ExtentChangeKind_EXTENT_CHANGE_KIND_WRITE
	// ExtentAppend is the same with offsets that are relative to the size. They start at zero, and leave no gap.
	ExtentAppend = pb.ExtentChangeKind_EXTENT_CHANGE_KIND_APPEND
	// ExtentPunchHole removes the range from Start up to End. The size stays.
	ExtentPunchHole = pb.ExtentChangeKind_EXTENT_CHANGE_KIND_PUNCH_HOLE
	// ExtentReplace replaces the range from Start up to End by extents with the same bytes, if exactly ExpectedExtents
	// intersect it. The version and the times stay.
	ExtentReplace = pb.ExtentChangeKind_EXTENT_CHANGE_KIND_REPLACE
)

// ExtentChange is one atomic change of the extents of a file. It fails with
//   - EUCLEAN if ExpectedVersion or ExpectedExtents does not match,
//   - EKEYEXPIRED if UploadEpoch is not that of the partition, or without ExpectedVersion during an AttributeChange.Turn,
//   - ETOOMANYREFS if the file could exceed 262,144 extents,
//   - EMEDIUMTYPE if the file is not empty and has [FormatForeign], and
//   - EROFS if it has [FormatContentFile] before the upgrade of the file system's contents.
type ExtentChange struct {
	Kind ExtentChangeKind
	// Extents are at most 1,024, sorted and without overlap. No other change that has applied may name one of their objects.
	Extents []Extent
	// UploadEpoch is one that the caller has read before it created those objects.
	UploadEpoch     uint64
	ExpectedVersion *uint64
	Start, End      uint64
	ExpectedExtents []Extent
	// Attributes are changed after the extents. They have no size and no layout.
	Attributes AttributeChange
}

func encodeExtents(extents []Extent) []*pb.Extent {
	encoded := make([]*pb.Extent, len(extents))
	for index, extent := range extents {
		encoded[index] = extent.Encode()
	}
	return encoded
}

// NewVersionChange returns a change that only replaces the version, so that no change which names the former one applies.
func NewVersionChange() ExtentChange {
	// A truncation names the change time instead. FieldGrowOnly without a size has no effect but to advance that.
	return ExtentChange{Kind: ExtentWrite, Attributes: AttributeChange{Fields: FieldGrowOnly}}
}

// PrepareExtentChange returns a change of the extents of an inode, which has not been sent yet.
func (f *FileSystem) PrepareExtentChange(number uint64, change ExtentChange) *PendingChange {
	pending := f.newPendingChange(pb.MutationKind_MUTATION_KIND_CHANGE_EXTENTS, number, &change.Attributes)
	pending.exchange.mutation.ExtentChange = &pb.ExtentChange{
		Kind: change.Kind, Extents: encodeExtents(change.Extents), UploadEpoch: change.UploadEpoch, ExpectedVersion: change.ExpectedVersion,
		Start: change.Start, End: change.End, ExpectedExtents: encodeExtents(change.ExpectedExtents),
	}
	return pending
}

// ChangeExtents applies change, and returns the attributes and the contents after it. A caller that must learn the result
// after [ErrUnknownOutcome] uses [FileSystem.PrepareExtentChange].
func (f *FileSystem) ChangeExtents(ctx context.Context, number uint64, change ExtentChange) (FileInfo, error) {
	pending := f.PrepareExtentChange(number, change)
	defer pending.Close()
	return pending.Send(ctx)
}
