package mount

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The kernel pads a short read into its cache with zeros, and splice(2) returns them up to the size that the kernel has when
// the reader wakes. So no write may raise that size in between. See journal/bugs/reader-gets-zeros.md.

var errKernelSizeTooLarge = fmt.Errorf("another client has truncated a file to which this mount appends: %w", syscall.ESTALE)

// loweringTimeout bounds lowerSizeBesideRead.
const loweringTimeout = time.Second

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
	readRest := func() (end uint64, err error) {
		limited := buffer
		if file.wasWritable.Load() { // coverCachedRead must not raise the kernel's size to bytes that limitToCommitted has not checked.
			limited = limitBuffer(buffer, offset, max(offset+uint64(len(data)), file.kernelSizes.getUpperBound()))
		}
		rest, err := f.readContents(c.ctx, file, limited[len(data):], offset+uint64(len(data)), false)
		if data = buffer[:len(data)+len(rest)]; len(data) == len(buffer) {
			return math.MaxUint64, err
		}
		return offset + uint64(len(data)), err
	}
	var awaited *resize
	var reader *pageReader
	file.padding.mutex.Lock()
	defer file.padding.mutex.Unlock()
	for isComplete := false; !isComplete; {
		var err error
		if latest := file.padding.writeCount.Load(); latest != writeCount {
			writeCount = latest
			if _, err = readRest(); err != nil {
				return nil, err
			}
		}
		hasExcessSize := file.kernelSizes.getCurrent() > file.contents.Load().Info().Attributes.Size
		// Until the kernel has applied a truncation of this mount, it keeps its former size and ignores that of a short read.
		if pending, _ := f.loop.resizes.get(c.nodeID); pending != nil && pending != awaited {
			awaited = pending
			file.padding.runUnlocked(func() { err = f.loop.resizes.waitForKernel(c) })
		} else if isComplete = !file.padding.mayHaveExcessSize(hasExcessSize); !isComplete && reader == nil {
			file.padding.runUnlocked(func() { reader = f.inspectPageReader(c, file) })
		} else if !isComplete {
			isComplete, err = true, f.lowerSizeBesideRead(file, reader, readRest)
		}
		if err != nil {
			return nil, err
		}
	}
	if file.padding.reads == nil {
		file.padding.reads = map[uint32]paddedRead{}
	}
	file.padding.reads[c.threadID] = paddedRead{offset + uint64(len(data)), time.Now()}
	return data, nil
}

// runUnlocked requires the mutex. action may read /proc.
func (p *paddingState) runUnlocked(action func()) {
	p.mutex.Unlock()
	defer p.mutex.Lock()
	action()
}

// mayHaveExcessSize reports whether an append may have kept the kernel's size above that of the file. It requires the mutex.
func (p *paddingState) mayHaveExcessSize(hasExcessSize bool) bool {
	if hasExcessSize && time.Since(p.appendedAt) < maxReplyDelay {
		p.excessSizeSeenAt = time.Now()
	}
	return time.Since(p.excessSizeSeenAt) < maxReplyDelay
}

// pageReader is the caller of a read into the page cache.
type pageReader struct {
	// isPageFault is set if the caller may get zeros past the end of the file. Otherwise descriptorPath leads to that file.
	isPageFault    bool
	descriptorPath string
}

func (f *fileSystem) inspectPageReader(c call, file *openFile) *pageReader {
	var cancel context.CancelFunc
	c.ctx, cancel = context.WithTimeout(c.ctx, maxReplyDelay) // The thread of a read-ahead does not wait for it.
	defer cancel()
	current, err := c.readSystemCall()
	if !errors.Is(err, errThreadRunning) && !slices.Contains([]int{unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE}, current.number) &&
		(!current.isRead() || f.hasOnlyDirectHandles()) {
		return &pageReader{isPageFault: true}
	}
	return &pageReader{descriptorPath: f.findDescriptorPath(c.threadID, file.number)}
}

// lowerSizeBesideRead returns once the kernel's size is at most the result of readRest, since the kernel ignores the size of a
// short read that a write has overlapped. It requires padding.mutex, which delays the replies to writes.
func (f *fileSystem) lowerSizeBesideRead(file *openFile, reader *pageReader, readRest func() (end uint64, err error)) error {
	if reader.isPageFault {
		return nil
	}
	descriptor, err := openPath(reader.descriptorPath)
	if err != nil {
		return errKernelSizeTooLarge
	}
	var isUnlocked, isLookingUp atomic.Bool
	notifyUntilBlocked(func() {
		defer descriptor.Close()
		if path := fmt.Sprint("/proc/self/fd/", descriptor.Fd()); f.isPathOf(path, file.number) {
			passPathLock(path)
			isUnlocked.Store(true)
		}
	})
	// An append that holds the lock may have its reply, wait for this page, and then raise the size while the reader wakes.
	for deadline := time.Now().Add(loweringTimeout); isUnlocked.Load() && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		size := readCachedStatus(reader.descriptorPath).Size
		if end, err := readRest(); err != nil || size <= end {
			return err
		}
		if !isLookingUp.Swap(true) {
			go func() { // The kernel sets the size, and then waits for the page of this read.
				defer isLookingUp.Store(false)
				if opened, err := f.openKernelInode(f.shutdown.aborted, file.number); err == nil {
					opened.Close()
				}
			}()
		}
	}
	return errKernelSizeTooLarge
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
