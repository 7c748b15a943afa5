package mount

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"syscall"
	"time"
)

// The kernel pads a short read into its cache with zeros, and splice(2) returns them up to the size that the kernel has when
// the reader wakes. So no write may raise that size in between. See journal/bug-reader-gets-zeros.md.

var errKernelSizeTooLarge = fmt.Errorf("another client has truncated a file to which this mount appends: %w", syscall.ESTALE)

// paddedRead is the latest short read of one thread into the page cache.
type paddedRead struct {
	end       uint64
	repliedAt time.Time
}

// completePaddedRead returns data, the start of buffer, with what this mount has appended since writeCount.
func (file *openFile) completePaddedRead(c call, data, buffer []byte, offset, writeCount uint64) ([]byte, error) {
	file.padding.Lock()
	defer file.padding.Unlock()
	if content := file.contents.Load(); content != nil && file.writeCount.Load() != writeCount {
		if file.wasWritable.Load() { // coverCachedRead must not raise the kernel's size to other mounts' uncommitted bytes.
			buffer = limitBuffer(buffer, offset, max(offset+uint64(len(data)), file.kernelSizes.getUpperBound()))
		}
		storedCount, err := content.ReadAt(buffer[len(data):], offset+uint64(len(data)))
		if data = buffer[:len(data)+storedCount]; err != nil {
			return nil, err
		}
	}
	// The kernel ignores the size of a short read if a write has ended meanwhile. A page fault has no system call.
	if time.Since(file.excessSizeSeenAt) < maxReplyDelay {
		// The thread of a read-ahead does not wait for it.
		var cancel context.CancelFunc
		c.ctx, cancel = context.WithTimeout(c.ctx, maxReplyDelay)
		defer cancel()
		if current, err := c.readSystemCall(); current.number > 0 || errors.Is(err, errThreadRunning) {
			return nil, errKernelSizeTooLarge
		}
	}
	if file.paddedReads == nil {
		file.paddedReads = map[uint32]paddedRead{}
	}
	file.paddedReads[c.threadID] = paddedRead{offset + uint64(len(data)), time.Now()}
	return data, nil
}

// waitForPaddedReads precedes an increase of the kernel's size. isKernelSizeTooLarge is set after an append below that size.
func (f *fileSystem) waitForPaddedReads(c call, file *openFile, isKernelSizeTooLarge bool) {
	file.padding.Lock()
	file.writeCount.Add(1)
	reads := maps.Clone(file.paddedReads)
	if isKernelSizeTooLarge {
		file.excessSizeSeenAt = time.Now()
	}
	file.padding.Unlock()
	for threadID, read := range reads {
		f.loop.invalidateRange(c.nodeID, int64(read.end), 1) // This waits for the reply to the read.
		ctx, cancel := context.WithDeadline(c.ctx, read.repliedAt.Add(maxReplyDelay))
		waitUntilScheduled(threadID, ctx.Done())
		cancel()
	}
	file.padding.Lock()
	defer file.padding.Unlock()
	maps.DeleteFunc(file.paddedReads, func(threadID uint32, read paddedRead) bool { return reads[threadID] == read })
}

// clearExcessSize ends the refusal of short reads if the kernel has applied each append below its size, and then a smaller size.
func (f *fileSystem) clearExcessSize(ctx context.Context, file *openFile) {
	file.padding.Lock()
	seenAt := file.excessSizeSeenAt
	file.padding.Unlock()
	if time.Since(seenAt) >= maxReplyDelay {
		return
	}
	waitContext, cancel := context.WithTimeout(ctx, maxLockedWait)
	defer cancel()
	cached := f.waitForInodeLock(ctx, file.number, waitContext.Done())
	attributes, err := f.fetchAttributes(ctx, file.number)
	file.padding.Lock()
	defer file.padding.Unlock()
	if err == nil && cached.Ino == file.number && cached.Size <= attributes.Size && file.excessSizeSeenAt.Equal(seenAt) {
		file.excessSizeSeenAt = time.Time{}
	}
}

func (file *openFile) hasPaddingBelow(size uint64) bool {
	file.padding.Lock()
	defer file.padding.Unlock()
	for _, read := range file.paddedReads {
		if read.end < size {
			return true
		}
	}
	return false
}
