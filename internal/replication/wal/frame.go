package wal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

const (
	formatVersion   = 1
	frameHeaderSize = 32
)

// frame is one group commit.
type frame struct {
	sequence     uint64
	firstSegment uint32 // the lowest segment that recovery needs
	records      []byte
}

func (f frame) getSize() int { return frameHeaderSize + len(f.records) }

// Checksum returns the CRC-32C of data.
func Checksum(data []byte) uint32 { return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)) }

// getSegmentTag returns the first 8 bytes of each frame of a segment. They tell a frame from the old
// contents of a recycled file, and from record data, since clients do not know the salt.
func getSegmentTag(salt uint64, segment uint32) uint64 {
	return (salt+uint64(segment))<<8 | formatVersion
}

// sealFrame fills in the header at the start of data, which is followed by the records.
func sealFrame(data []byte, tag, sequence uint64, firstSegment uint32) {
	binary.LittleEndian.PutUint64(data, tag)
	binary.LittleEndian.PutUint32(data[12:], firstSegment)
	binary.LittleEndian.PutUint64(data[16:], sequence)
	binary.LittleEndian.PutUint64(data[24:], uint64(len(data)-frameHeaderSize))
	binary.LittleEndian.PutUint32(data[8:], Checksum(data[12:]))
}

// decodeFrame decodes the frame at the start of data.
func decodeFrame(data []byte, tag uint64) (result frame, isValid bool) {
	if len(data) < frameHeaderSize || binary.LittleEndian.Uint64(data) != tag {
		return frame{}, false
	}
	length := binary.LittleEndian.Uint64(data[24:])
	if length > uint64(len(data)-frameHeaderSize) {
		return frame{}, false
	}
	data = data[:frameHeaderSize+length]
	if binary.LittleEndian.Uint32(data[8:]) != Checksum(data[12:]) {
		return frame{}, false
	}
	return frame{
		firstSegment: binary.LittleEndian.Uint32(data[12:]),
		sequence:     binary.LittleEndian.Uint64(data[16:]),
		records:      data[frameHeaderSize:],
	}, true
}

// findFrame returns the first valid frame at any offset of data.
func findFrame(data []byte, tag uint64) (result frame, isFound bool) {
	pattern := binary.LittleEndian.AppendUint64(nil, tag)
	for {
		offset := bytes.Index(data, pattern)
		if offset < 0 {
			return frame{}, false
		}
		if result, isFound = decodeFrame(data[offset:], tag); isFound {
			return result, true
		}
		data = data[offset+1:]
	}
}
