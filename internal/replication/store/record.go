package store

import (
	"encoding/binary"
	"fmt"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/wal"
)

// The first byte of a WAL record.
const (
	// recordAppend holds a hard state, and entries that replace all entries from their first index on.
	recordAppend = 1
	// recordCopy has the same layout, and holds entries that were copied out of an old segment.
	recordCopy = 2
	// recordStore holds a pb.StoreRecord.
	recordStore = 3
)

// entryOverhead estimates the bytes of WAL framing for one entry.
const entryOverhead = 64

// entryReference locates the type byte and the data of an entry. It holds no pointer.
type entryReference struct {
	position wal.Position
	term     uint64
	size     uint32
	checksum uint32
}

func (e entryReference) getEnd() wal.Position { return e.position + wal.Position(e.size) }

func sumLogBytes(references []entryReference) (size int64) {
	for _, reference := range references {
		size += int64(reference.size) + entryOverhead
	}
	return size
}

func addPosition(references []entryReference, recordPosition wal.Position) {
	for i := range references {
		references[i].position += recordPosition
	}
}

// entriesHeader is the start of a recordAppend or a recordCopy.
type entriesHeader struct {
	groupID, replicaID uint64
	state              HardState
	firstIndex         uint64
}

// encodeEntries returns a record in buffer, and appends to references those of its entries, with
// positions relative to the record.
func encodeEntries(buffer []byte, kind byte, header entriesHeader, entries []*raftpb.Entry, references []entryReference) ([]byte, []entryReference) {
	buffer = append(buffer[:0], kind)
	for _, value := range [...]uint64{header.groupID, header.replicaID, header.state.Term, header.state.Vote, header.state.Commit, header.firstIndex} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	for _, entry := range entries {
		size := 1 + len(entry.GetData())
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, entry.GetTerm()), uint64(size))
		start := len(buffer)
		buffer = append(append(buffer, byte(entry.GetType())), entry.GetData()...)
		references = append(references, entryReference{wal.Position(start), entry.GetTerm(), uint32(size), wal.Checksum(buffer[start:])})
	}
	return buffer, references
}

// decodeEntries is the inverse of encodeEntries.
func decodeEntries(record []byte, references []entryReference) (entriesHeader, []entryReference, error) {
	offset, isValid := 1, true
	readUvarint := func() uint64 {
		value, size := binary.Uvarint(record[offset:])
		isValid = isValid && size > 0
		offset += max(size, 0)
		return value
	}
	header := entriesHeader{readUvarint(), readUvarint(), HardState{readUvarint(), readUvarint(), readUvarint()}, readUvarint()}
	for isValid && offset < len(record) {
		term, size := readUvarint(), readUvarint()
		if isValid = isValid && size > 0 && size <= uint64(len(record)-offset) && header.firstIndex-1 < math.MaxInt64; isValid {
			references = append(references, entryReference{wal.Position(offset), term, uint32(size), wal.Checksum(record[offset:][:size])})
			offset += int(size)
		}
	}
	if !isValid {
		return entriesHeader{}, nil, fmt.Errorf("%w: a record of entries is malformed at byte %d", ErrDamaged, offset)
	}
	return header, references, nil
}

func encodeStoreRecord(record *pb.StoreRecord) []byte {
	buffer := make([]byte, 1+record.SizeVT())
	buffer[0] = recordStore
	_, _ = record.MarshalToSizedBufferVT(buffer[1:]) // Generated code fails only for foreign message types.
	return buffer
}
