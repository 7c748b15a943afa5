package mount

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// The kernel pads a short read into its cache with zeros, and splice(2) returns them up to the size that the kernel has when
// the reader wakes. So no write may raise that size in between. See journal/bug-reader-gets-zeros.md.

var errKernelSizeTooLarge = fmt.Errorf("another client has truncated a file to which this mount appends: %w", syscall.ESTALE)

// inodeLockTimeout bounds the wait of clearExcessSize.
const inodeLockTimeout = 250 * time.Millisecond

// paddedRead is the latest short read of one thread into the page cache.
type paddedRead struct {
	end       uint64
	repliedAt time.Time
}

// paddingState tracks the short reads of one file.
type paddingState struct {
	mutex sync.Mutex
	// writeCount counts the direct writes. It changes under the mutex.
	writeCount atomic.Uint64
	reads      map[uint32]paddedRead
	// excessSizeSeenAt is when the kernel's size was last found too large after an append.
	appendedAt, excessSizeSeenAt time.Time
}

// completePaddedRead returns data, the start of buffer, with what this mount has appended since writeCount.
func (f *fileSystem) completePaddedRead(c call, file *openFile, data, buffer []byte, offset, writeCount uint64) ([]byte, error) {
	kernelSize := file.kernelSizes.getCurrent()
	file.padding.mutex.Lock()
	defer file.padding.mutex.Unlock()
	if file.padding.writeCount.Load() != writeCount {
		if file.wasWritable.Load() { // coverCachedRead must not raise the kernel's size to bytes that limitToCommitted has not checked.
			buffer = limitBuffer(buffer, offset, max(offset+uint64(len(data)), file.kernelSizes.getUpperBound()))
		}
		rest, err := f.readContents(c.ctx, file, buffer[len(data):], offset+uint64(len(data)), false)
		if data = buffer[:len(data)+len(rest)]; err != nil {
			return nil, err
		}
	}
	if time.Since(file.padding.appendedAt) < maxReplyDelay && kernelSize > file.contents.Load().Info().Attributes.Size {
		file.padding.excessSizeSeenAt = time.Now()
	}
	// The kernel ignores the size of a short read if a write has ended meanwhile. A page fault has no system call.
	if time.Since(file.padding.excessSizeSeenAt) < maxReplyDelay {
		// The thread of a read-ahead does not wait for it.
		var cancel context.CancelFunc
		c.ctx, cancel = context.WithTimeout(c.ctx, maxReplyDelay)
		defer cancel()
		if current, err := c.readSystemCall(); current.number > 0 || errors.Is(err, errThreadRunning) {
			return nil, errKernelSizeTooLarge
		}
	}
	if file.padding.reads == nil {
		file.padding.reads = map[uint32]paddedRead{}
	}
	file.padding.reads[c.threadID] = paddedRead{offset + uint64(len(data)), time.Now()}
	return data, nil
}

// waitForPaddedReads precedes an increase of the kernel's size.
func (f *fileSystem) waitForPaddedReads(c call, file *openFile, isAppend bool) {
	file.padding.mutex.Lock()
	file.padding.writeCount.Add(1)
	reads := maps.Clone(file.padding.reads)
	if isAppend {
		file.padding.appendedAt = time.Now()
	}
	file.padding.mutex.Unlock()
	for threadID, read := range reads {
		f.loop.invalidateRange(c.nodeID, int64(read.end), 1) // This waits for the reply to the read.
		ctx, cancel := context.WithDeadline(c.ctx, read.repliedAt.Add(maxReplyDelay))
		waitUntilScheduled(threadID, ctx.Done())
		cancel()
	}
	file.padding.mutex.Lock()
	defer file.padding.mutex.Unlock()
	maps.DeleteFunc(file.padding.reads, func(threadID uint32, read paddedRead) bool { return reads[threadID] == read })
}

// clearExcessSize ends the refusal of short reads if the kernel has applied each append below its size, and then a smaller size.
func (f *fileSystem) clearExcessSize(ctx context.Context, file *openFile) {
	file.padding.mutex.Lock()
	seenAt := file.padding.excessSizeSeenAt
	file.padding.mutex.Unlock()
	if time.Since(seenAt) >= maxReplyDelay {
		return
	}
	waitContext, cancel := context.WithTimeout(ctx, inodeLockTimeout)
	defer cancel()
	cached := f.waitForInodeLock(ctx, file.number, waitContext.Done())
	attributes, err := f.fetchAttributes(ctx, file.number)
	file.padding.mutex.Lock()
	defer file.padding.mutex.Unlock()
	if err == nil && cached.Ino == file.number && cached.Size <= attributes.Size && file.padding.excessSizeSeenAt.Equal(seenAt) {
		file.padding.excessSizeSeenAt = time.Time{}
	}
}

func (file *openFile) hasPaddingBelow(size uint64) bool {
	file.padding.mutex.Lock()
	defer file.padding.mutex.Unlock()
	for _, read := range file.padding.reads {
		if read.end < size {
			return true
		}
	}
	return false
}
