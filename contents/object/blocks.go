package object

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/platform/blocking"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// An object is a sequence of blocks, without a header. Only the last block has less than BlockSize bytes of data.
//
//	block:    data | checksum: 4
//	checksum: CRC-32C of inode: 8 | object id: 8 | block index: 8 | data
//
// Numbers are little-endian. So a block that is damaged, or belongs at another position or to another object, is detected.

const (
	// BlockSize is the count of data bytes that one checksum covers.
	BlockSize = 16 << 10
	// MaxLength bounds the data of one object, in bytes.
	MaxLength = inode.MaxObjectLength

	checksumSize    = 4
	storedBlockSize = BlockSize + checksumSize
	// blocksPerRead lets one request to the store serve any read of 1 MiB.
	blocksPerRead = 1<<20/BlockSize + 1
)

// The low bits of an id tell how its object was written. The other ids of 65ef5a25 are random.
const (
	mergedBit, plainBit                = 1, 2
	tagMask, appendedTag, compactedTag = 0xffff, 0xa9e4, 0xc0a8
)

// ErrDamaged means that an object is too short or has a wrong checksum.
var ErrDamaged = errors.New("object is damaged")

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	readBufferPool  = sync.Pool{New: func() any { return new([blocksPerRead * storedBlockSize]byte) }}
)

// GetStoredSize returns the size in the store of an object with length bytes of data.
func GetStoredSize(length uint64) int64 {
	return int64(length + (length+BlockSize-1)/BlockSize*checksumSize)
}

func beginChecksum(number, id, blockIndex uint64) uint32 {
	var identity [24]byte
	for index, field := range [...]uint64{number, id, blockIndex} {
		binary.LittleEndian.PutUint64(identity[8*index:], field)
	}
	return crc32.Checksum(identity[:], castagnoliTable)
}

// Write durably stores the concatenation of parts as a new object of the inode number, and returns its random id. The length
// must be from 1 to [MaxLength]. After an error the caller may call it again, which draws another id.
func Write(ctx context.Context, store Store, number uint64, parts ...[]byte) (id uint64, err error) {
	return write(ctx, store, number, drawID()&^mergedBit|plainBit, parts)
}

// WriteAppended is [Write] for bytes that are committed only at the end of a file.
func WriteAppended(ctx context.Context, store Store, number uint64, parts ...[]byte) (id uint64, err error) {
	return write(ctx, store, number, drawID()&^tagMask|appendedTag, parts)
}

// IsAppended reports whether id is a result of [WriteAppended] or [WriteSpilled].
func IsAppended(id uint64) bool { return id&tagMask == appendedTag || IsSpilled(id) }

// WriteMerged is [Write] for stored bytes into which a writer has merged only those that it has changed.
func WriteMerged(ctx context.Context, store Store, number uint64, parts ...[]byte) (id uint64, err error) {
	return write(ctx, store, number, drawID()|mergedBit, parts)
}

// IsMerged reports whether id is a result of [WriteMerged].
func IsMerged(id uint64) bool { return id&mergedBit != 0 }

func write(ctx context.Context, store Store, number, id uint64, parts [][]byte) (uint64, error) {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	if length == 0 || length > MaxLength {
		return 0, fmt.Errorf("object length %d is not from 1 to %d: %w", length, MaxLength, syscall.EINVAL)
	}
	stored := make([][]byte, 0, len(parts)+2*(length/BlockSize+1))
	var checksum uint32
	offset := 0
	for _, part := range parts {
		for len(part) > 0 {
			if offset%BlockSize == 0 {
				checksum = beginChecksum(number, id, uint64(offset/BlockSize))
			}
			data := part[:min(len(part), BlockSize-offset%BlockSize)]
			stored, checksum = append(stored, data), crc32.Update(checksum, castagnoliTable, data)
			if part, offset = part[len(data):], offset+len(data); offset%BlockSize == 0 || offset == length {
				stored = append(stored, binary.LittleEndian.AppendUint32(nil, checksum))
			}
		}
	}
	return id, store.PutObject(ctx, FormatKey(number, id), stored...)
}

// readInterruptibly is Store.ReadObject, but the end of ctx frees the caller even if the storage stalls. buffer may then still be in use.
func readInterruptibly(ctx context.Context, store Store, key string, offset int64, buffer []byte) (int, error) {
	return blocking.CallInline(ctx, func() (int, error) { return store.ReadObject(ctx, key, offset, buffer) })
}

// Read fills buffer with the verified bytes of an extent of the inode number, from the extent's start on. buffer must not be
// longer than the extent. The error matches [ErrDamaged] or fs.ErrNotExist if the object is damaged or absent.
//
// A content file has no checksums, and may be shorter than its extent. The rest reads as zeros.
func Read(ctx context.Context, store Store, number uint64, extent inode.Extent, buffer []byte) error {
	key, offset := FormatKey(number, extent.ObjectID), extent.ObjectOffset
	if extent.ObjectID == 0 {
		stored := make([]byte, len(buffer))
		count, err := readInterruptibly(ctx, store, key, int64(offset), stored)
		if copy(buffer, stored[:count]); errors.Is(err, io.EOF) {
			clear(buffer[count:])
			return nil
		}
		return err
	}
	if offset > extent.ObjectLength || uint64(len(buffer)) > extent.ObjectLength-offset || extent.ObjectLength > MaxLength {
		return fmt.Errorf("%d bytes at offset %d pass the length %d of %s: %w", len(buffer), offset, extent.ObjectLength, key, syscall.EINVAL)
	}
	readBuffer := readBufferPool.Get().(*[blocksPerRead * storedBlockSize]byte)
	defer func() {
		if ctx.Err() == nil {
			readBufferPool.Put(readBuffer)
		}
	}()
	for len(buffer) > 0 {
		blockIndex := offset / BlockSize
		endIndex := min((offset+uint64(len(buffer))+BlockSize-1)/BlockSize, blockIndex+blocksPerRead)
		start := int64(blockIndex * storedBlockSize)
		stored := readBuffer[:GetStoredSize(min(endIndex*BlockSize, extent.ObjectLength))-start]
		if count, err := readInterruptibly(ctx, store, key, start, stored); count < len(stored) {
			if errors.Is(err, io.EOF) {
				return fmt.Errorf("%w: %s is shorter than %d bytes", ErrDamaged, key, GetStoredSize(extent.ObjectLength))
			}
			return err
		}
		for ; blockIndex < endIndex; blockIndex++ {
			data := stored[:min(len(stored), storedBlockSize)-checksumSize]
			if crc32.Update(beginChecksum(number, extent.ObjectID, blockIndex), castagnoliTable, data) != binary.LittleEndian.Uint32(stored[len(data):]) {
				return fmt.Errorf("%w: block %d of %s has a wrong checksum", ErrDamaged, blockIndex, key)
			}
			count := copy(buffer, data[offset%BlockSize:])
			buffer, offset, stored = buffer[count:], offset+uint64(count), stored[len(data)+checksumSize:]
		}
	}
	return nil
}
