package mount

import (
	"context"
	"errors"
	"io"
	"math"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/contents"
)

// The kernel splits a direct read into requests of at most 256 pages, and all must return one version.
// See journal/bugs/large-read-mixes-versions.md.

// splitReadTimeout outlasts a pause of this process between two requests of a system call.
const splitReadTimeout = time.Minute

// splitRead is a system call that will send a further request.
type splitRead struct {
	*contents.Range
	systemCall systemCall
	handle     uint64
	// offset is that of the next request, and end that of the system call.
	offset, end uint64
	// expiration removes the entry of a call that the kernel has ended early, as for a fatal signal.
	expiration *time.Timer
}

// readPart serves a direct read if its system call needs several requests.
func (f *fileSystem) readPart(c call, file *openFile, in *fuse.ReadIn, buffer []byte) (data []byte, isSplit bool, err error) {
	isLarge := in.Size > maxTransferSize*3/4
	shared := file.contents.Load()
	if shared == nil || !isLarge && lacksMappingQuery.Load() && file.splitReads.getOrZero(uint64(c.threadID)) == nil {
		return nil, false, nil // fillMappedBuffer does not read the system call either.
	}
	current, _ := c.readSystemCall()
	if !current.isRead() {
		if isLarge { // A commit that has preceded the call must not show only in a later request.
			shared.ExpireView()
		}
		return nil, false, nil
	}
	split := file.takeSplitRead(c.threadID)
	if split == nil || split.systemCall != current || split.handle != in.Fh || split.offset != in.Offset {
		length := getTransferLength(current.readBuffers(c.threadID))
		if length <= uint64(in.Size) {
			return nil, false, nil
		}
		split = &splitRead{systemCall: current, handle: in.Fh, offset: in.Offset, end: in.Offset + length}
	}
	ctx, cancel := f.applyTimeout(c.ctx)
	defer cancel()
	if split.Range == nil {
		if split.Range, err = f.openRange(ctx, file, in, split.end); err != nil {
			return nil, true, err
		}
	}
	count, err := split.ReadAt(ctx, buffer, int64(in.Offset))
	if split.offset += uint64(count); errors.Is(err, io.EOF) {
		err = nil
	} else if err == nil && split.offset < split.end {
		split.expiration = time.AfterFunc(splitReadTimeout, func() { removeValue(&file.splitReads, uint64(c.threadID), split) })
		file.splitReads.put(uint64(c.threadID), split)
	}
	return buffer[:count], true, err
}

// openRange takes the first request of a system call that reads up to end.
func (f *fileSystem) openRange(ctx context.Context, file *openFile, in *fuse.ReadIn, end uint64) (*contents.Range, error) {
	err := f.repeatLockRefresh(ctx, file)
	if err == nil && in.Flags&syscall.O_DIRECT != 0 {
		_, err = f.fetchOpenAttributes(ctx, file.number)
	}
	if err != nil {
		return nil, err
	}
	return file.contents.Load().OpenRange(ctx, int64(in.Offset), int64(end-in.Offset))
}

// takeSplitRead removes the entry of a thread, and returns it or nil.
func (file *openFile) takeSplitRead(threadID uint32) (split *splitRead) {
	file.splitReads.update(uint64(threadID), func(found *splitRead, _ bool) (*splitRead, bool) {
		split = found
		return nil, false
	})
	if split != nil {
		split.expiration.Stop()
		split = new(*split) // A timer that has already fired must not remove the next entry.
	}
	return split
}

// getTransferLength returns the byte count of a system call with buffers, which the kernel limits to MAX_RW_COUNT.
func getTransferLength(buffers []unix.RemoteIovec) (length uint64) {
	for _, buffer := range buffers {
		length += min(uint64(buffer.Len), math.MaxInt32)
	}
	return min(length, math.MaxInt32&^(pageSize-1))
}
