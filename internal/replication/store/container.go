package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/wal"
)

// A checkpoint file is checkpointMagic and a series of blocks: a pb.StoredCheckpoint, the payload, and
// an empty block.
//
//	| CRC-32C of the rest 4 | length 4 | file id + offset of the block 8 | data |
const (
	checkpointMagic     = "rfsckpt\x01" // The last byte is the version.
	blockHeaderSize     = 16
	checkpointBlockSize = 256 << 10
	// checkpointSyncBytes bounds the dirty pages whose write-back can delay a WAL commit.
	checkpointSyncBytes = 4 << 20
)

type blockBuffer [blockHeaderSize + checkpointBlockSize]byte

var blockBuffers = sync.Pool{New: func() any { return new(blockBuffer) }}

type checkpointWriter struct {
	file         disk.File
	fileID       uint64
	block        []byte // starts with space for the header
	offset       int64
	syncedOffset int64
	err          error
}

func (w *checkpointWriter) writeFile(header *pb.StoredCheckpoint, writePayload func(io.Writer) error) error {
	encoded, err := header.MarshalVT()
	if err != nil {
		return err
	}
	if len(encoded) > checkpointBlockSize {
		return fmt.Errorf("the descriptor has %d bytes; the limit is %d", len(encoded), checkpointBlockSize)
	}
	if _, err := w.file.WriteAt([]byte(checkpointMagic), 0); err != nil {
		return err
	}
	w.offset = int64(len(checkpointMagic))
	buffer := blockBuffers.Get().(*blockBuffer)
	defer blockBuffers.Put(buffer)
	w.block = append(buffer[:blockHeaderSize], encoded...)
	w.flushBlock()
	if err := writePayload(w); err != nil {
		return err
	}
	if len(w.block) > blockHeaderSize {
		w.flushBlock()
	}
	if w.flushBlock(); w.err != nil {
		return w.err
	}
	return w.file.Sync()
}

func (w *checkpointWriter) Write(data []byte) (count int, err error) {
	for count < len(data) && w.err == nil {
		size := min(len(data)-count, blockHeaderSize+checkpointBlockSize-len(w.block))
		w.block = append(w.block, data[count:count+size]...)
		count += size
		if len(w.block) == blockHeaderSize+checkpointBlockSize {
			w.flushBlock()
		}
	}
	return count, w.err
}

// flushBlock keeps its first error in w.err.
func (w *checkpointWriter) flushBlock() {
	binary.LittleEndian.PutUint32(w.block[4:], uint32(len(w.block)-blockHeaderSize))
	binary.LittleEndian.PutUint64(w.block[8:], w.fileID+uint64(w.offset))
	binary.LittleEndian.PutUint32(w.block, wal.Checksum(w.block[4:]))
	if w.err == nil {
		_, w.err = w.file.WriteAt(w.block, w.offset)
	}
	w.offset += int64(len(w.block))
	w.block = w.block[:blockHeaderSize]
	if w.err == nil && w.offset-w.syncedOffset >= checkpointSyncBytes {
		w.syncedOffset, w.err = w.offset, w.file.Sync()
	}
}

// checkpointReader returns no byte before it has verified that byte's block.
type checkpointReader struct {
	file   disk.File
	fileID uint64
	fail   func(error) error // reports and annotates an error
	offset int64
	block  []byte
	unread []byte
	err    error
}

func (r *checkpointReader) readHeader() error {
	magic := make([]byte, len(checkpointMagic))
	err := r.readNext(magic)
	if err == nil && string(magic) != checkpointMagic {
		err = fmt.Errorf("%w: the file starts with %q", ErrDamaged, magic)
	}
	if err == nil {
		_, err = r.readBlock()
	}
	if err != nil {
		return r.fail(err)
	}
	return nil
}

func (r *checkpointReader) readNext(buffer []byte) error {
	count, err := r.file.ReadAt(buffer, r.offset)
	r.offset += int64(count)
	switch {
	case count == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: the file ends early, near offset %d", ErrDamaged, r.offset)
	}
	return err
}

func (r *checkpointReader) readBlock() ([]byte, error) {
	start := r.offset
	r.block = slices.Grow(r.block[:0], blockHeaderSize)[:blockHeaderSize]
	if err := r.readNext(r.block); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(r.block[4:])
	if length > checkpointBlockSize || binary.LittleEndian.Uint64(r.block[8:]) != r.fileID+uint64(start) {
		return nil, fmt.Errorf("%w: the block at offset %d has an invalid header", ErrDamaged, start)
	}
	r.block = slices.Grow(r.block, int(length))[:blockHeaderSize+length]
	if err := r.readNext(r.block[blockHeaderSize:]); err != nil {
		return nil, err
	}
	if binary.LittleEndian.Uint32(r.block) != wal.Checksum(r.block[4:]) {
		return nil, fmt.Errorf("%w: the block at offset %d has a wrong checksum", ErrDamaged, start)
	}
	return r.block[blockHeaderSize:], nil
}

func (r *checkpointReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 && r.err == nil {
		if r.unread, r.err = r.readBlock(); r.err != nil {
			r.err = r.fail(r.err)
		} else if len(r.unread) == 0 {
			r.err = io.EOF
		}
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, r.err
}

func (r *checkpointReader) Close() error { return r.file.Close() }
