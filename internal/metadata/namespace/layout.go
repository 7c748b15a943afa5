package namespace

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// contentsHeader is the layout of a file with extents:
//
//	"file/2" | version: 8 | truncation id: 4 | allocated bytes: uvarint | extent count: uvarint
type contentsHeader struct {
	version        uint64
	truncationID   uint32
	allocatedBytes uint64
	extentCount    uint32
}

func (h *contentsHeader) encode() []byte {
	encoded := append(make([]byte, 0, 32), inode.ExtentsLayout...)
	encoded = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(encoded, h.version), h.truncationID)
	return binary.AppendUvarint(binary.AppendUvarint(encoded, h.allocatedBytes), uint64(h.extentCount))
}

func decodeContentsHeader(layout []byte) (header contentsHeader, isValid bool) {
	fields, hasPrefix := bytes.CutPrefix(layout, []byte(inode.ExtentsLayout))
	if !hasPrefix || len(fields) < 12 {
		return header, false
	}
	var extentCount uint64
	if !decodeUvarints(fields[12:], &header.allocatedBytes, &extentCount) {
		return contentsHeader{}, false
	}
	header.version, header.truncationID, header.extentCount = binary.BigEndian.Uint64(fields), binary.BigEndian.Uint32(fields[8:]), uint32(extentCount)
	return header, true
}

// decodeUvarints reports whether encoded consists of exactly one uvarint per field.
func decodeUvarints(encoded []byte, fields ...*uint64) bool {
	for _, field := range fields {
		var size int
		if *field, size = binary.Uvarint(encoded); size <= 0 {
			return false
		}
		encoded = encoded[size:]
	}
	return len(encoded) == 0
}

// DeriveRandom returns a value other than zero that is random if any of inputs is.
func DeriveRandom(inputs ...uint64) uint64 {
	encoded := make([]byte, 0, 64)
	for _, input := range inputs {
		encoded = binary.LittleEndian.AppendUint64(encoded, input)
	}
	return max(xxhash.Sum64(encoded), 1)
}

// fileContents is the meaning of one inode's layout.
type fileContents struct {
	format pb.LayoutFormat
	contentsHeader
}

// getContentFileExtent returns the only extent of a file with LAYOUT_FORMAT_CONTENT_FILE. Its length may be zero.
func (c *fileContents) getContentFileExtent() inode.Extent {
	return inode.Extent{Length: c.allocatedBytes}
}

func (t *Tables) getContents(number uint64, attributes *inode.Attributes) (contents fileContents) {
	if !attributes.HasLayout {
		return contents
	}
	var buffer [32]byte
	layout, _ := t.appendValue(buffer[:0], number, valueLayout, nil)
	if header, isValid := decodeContentsHeader(layout); isValid && t.contents != nil {
		return fileContents{pb.LayoutFormat_LAYOUT_FORMAT_EXTENTS, header}
	}
	if !bytes.HasPrefix(layout, []byte(inode.StoreLayout)) {
		if bytes.HasPrefix(layout, []byte(inode.ImportedLayout)) || string(layout) == inode.UndecidedLayout {
			if discarded := t.getDiscardedRange(number); !discarded.IsEmpty() && discarded.Start == 0 {
				return contents // A truncation has removed all of the bytes that were missing.
			}
		}
		return fileContents{pb.LayoutFormat_LAYOUT_FORMAT_FOREIGN, contentsHeader{version: DeriveRandom(xxhash.Sum64(layout))}}
	}
	// No committed byte of a content file follows the start of a discarded or an extended range.
	length := attributes.Size
	if attributes.HasXattrs {
		extended := inode.DecodeExtendedRange(t.GetXattr(number, []byte(inode.ExtendedXattr)))
		for _, excluded := range []inode.ByteRange{t.getDiscardedRange(number), extended.ByteRange} {
			if !excluded.IsEmpty() {
				length = min(length, excluded.Start)
			}
		}
	}
	return fileContents{pb.LayoutFormat_LAYOUT_FORMAT_CONTENT_FILE, contentsHeader{
		version: DeriveRandom(xxhash.Sum64(layout), attributes.Size, length), allocatedBytes: length, extentCount: uint32(min(length, 1)),
	}}
}

func (t *Tables) getDiscardedRange(number uint64) inode.ByteRange {
	return inode.DecodeByteRange(t.GetXattr(number, []byte(inode.DiscardedXattr)))
}

// isManaged reports whether the servers keep track of the objects of a file with these contents.
func (t *Tables) isManaged(contents *fileContents) bool {
	return contents.format == pb.LayoutFormat_LAYOUT_FORMAT_EXTENTS ||
		contents.format == pb.LayoutFormat_LAYOUT_FORMAT_CONTENT_FILE && t.contents.GetIsUpgraded()
}

// DescribeContents returns the contents of a linked, retained or removed inode, without its extents and its generation.
func (t *Tables) DescribeContents(number uint64) *pb.ContentsView {
	attributes, _ := t.getReadableInode(number)
	contents := t.getContents(number, &attributes)
	return &pb.ContentsView{
		Format: contents.format, Version: contents.version, TruncationId: contents.truncationID,
		AllocatedBytes: contents.allocatedBytes, ExtentCount: contents.extentCount, UploadEpoch: t.contents.GetUploadEpoch(),
	}
}
