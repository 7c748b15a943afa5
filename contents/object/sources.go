package object

import (
	"context"
	"encoding/binary"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// The data of a compaction's object ends with its sources, the extents that it has replaced. No extent references that trailer.
//
//	trailer: source... | source count: 8 | object id: 8
//	source:  offset in the file: 8 | length: 8 | object id: 8 | offset in the object: 8 | length of the object: 8
//
// The id is drawn after a program has supplied its bytes, so no other object ends with its own.

const (
	sourceSize, footerSize = 5 * 8, 2 * 8
	// MaxTrailerSize bounds the result of [GetTrailerSize].
	MaxTrailerSize = inode.MaxChangedExtents*sourceSize + footerSize
)

// GetTrailerSize returns the count of bytes that [WriteCompacted] adds to the length of an object.
func GetTrailerSize(sources []inode.Extent) uint64 {
	return uint64(len(sources)*sourceSize + footerSize)
}

// WriteCompacted is [Write] for a copy of the bytes of sources, which are sorted, and of the holes between them.
func WriteCompacted(ctx context.Context, store Store, number uint64, sources []inode.Extent, data []byte) (id uint64, err error) {
	id = drawID()&^tagMask | compactedTag
	trailer, err := binary.Append(nil, binary.LittleEndian, sources)
	if err != nil {
		return id, err
	}
	trailer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(trailer, uint64(len(sources))), id)
	return write(ctx, store, number, id, [][]byte{data, trailer})
}

// ReadSources returns the sources of the object of extent, or nil without a read unless [WriteCompacted] has drawn its id. It fails as [Read] does.
func ReadSources(ctx context.Context, store Store, number uint64, extent inode.Extent) ([]inode.Extent, error) {
	if extent.ObjectID&tagMask != compactedTag || extent.ObjectLength <= footerSize {
		return nil, nil
	}
	suffix := make([]byte, min(extent.ObjectLength, MaxTrailerSize))
	extent.ObjectOffset = extent.ObjectLength - uint64(len(suffix))
	if err := Read(ctx, store, number, extent, suffix); err != nil {
		return nil, err
	}
	return decodeSources(suffix, extent.ObjectID), nil
}

// decodeSources returns nil unless suffix ends with a valid trailer of the object id.
func decodeSources(suffix []byte, id uint64) []inode.Extent {
	end := len(suffix) - footerSize
	if end < 0 || binary.LittleEndian.Uint64(suffix[end+8:]) != id {
		return nil
	}
	count := binary.LittleEndian.Uint64(suffix[end:])
	if count == 0 || count > uint64(end/sourceSize) {
		return nil
	}
	sources := make([]inode.Extent, count)
	if _, err := binary.Decode(suffix[end-len(sources)*sourceSize:], binary.LittleEndian, sources); err != nil {
		return nil
	}
	for index, source := range sources {
		if source.End() <= source.Offset || index > 0 && source.Offset < sources[index-1].End() {
			return nil
		}
	}
	return sources
}
