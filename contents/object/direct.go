package object

import (
	"errors"
	"os"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// directAlignment covers the block sizes of devices. An object below minDirectLength goes through the page cache.
	directAlignment, minDirectLength = 4096, 1 << 20
	directBufferSize                 = 1 << 20
)

// The runtime aligns a large allocation to a page.
var directBufferPool = sync.Pool{New: func() any { return new([directBufferSize]byte) }}

// writeDirectly writes the start of a large object with O_DIRECT, if the storage allows that, and returns the other parts.
// The page cache would only copy bytes that are synced at once, and would evict what the programs of this machine read.
func writeDirectly(file *os.File, parts [][]byte) (rest [][]byte, err error) {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	if length < minDirectLength {
		return parts, nil
	}
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		return parts, nil //nolint:nilerr // The storage has no direct I/O.
	}
	buffer := directBufferPool.Get().(*[directBufferSize]byte)
	defer directBufferPool.Put(buffer)
	for rest = slices.Clone(parts); length >= directAlignment && err == nil; {
		data := buffer[:min(length, directBufferSize)&^(directAlignment-1)]
		for filled := 0; filled < len(data); {
			count := copy(data[filled:], rest[0])
			if filled, rest[0] = filled+count, rest[0][count:]; len(rest[0]) == 0 {
				rest = rest[1:]
			}
		}
		var count int
		if count, err = file.Write(data); errors.Is(err, syscall.EINVAL) { // The storage needs another alignment.
			rest, err = slices.Insert(rest, 0, slices.Clone(data[count:])), nil
			break
		}
		length -= count
	}
	_, clearError := unix.FcntlInt(file.Fd(), unix.F_SETFL, 0)
	return rest, errors.Join(err, clearError)
}
