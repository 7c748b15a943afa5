package mount

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// maxFormerSizes is the count beyond which a former size expires after maxReplyDelay. A writer can be starved for longer.
const maxFormerSizes = 4096

// kernelSizes holds the sizes that the kernel may have for an open file. It applies a reply late, or discards it.
type kernelSizes struct {
	mutex sync.Mutex
	// current is the size if the kernel has applied every reply, and upperBound the size if it has applied no decrease.
	current, upperBound uint64
	// coveredSize is at most the kernel's size. Only recordIncrease raises it, since the kernel applies a reply at an unknown time.
	coveredSize uint64
	// replacedAt holds the former values of current, with the time of their replacement.
	replacedAt map[uint64]time.Time
	// observerID is a thread that has received current, or zero.
	observerID uint32
	// commitTime is the change time after the last commit of this mount, and truncationTime that after its last truncation.
	commitTime, truncationTime atomic.Int64
	firstOpen                  sync.Once
}

// recordReply ignores a decrease in a reply that a write has overtaken, and any reply that a truncation has, as the kernel does.
func (k *kernelSizes) recordReply(attributes *nodeAttributes, isDirty func() bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	size := attributes.Size
	k.coveredSize = min(k.coveredSize, size)
	if size == k.current || attributes.ChangeTime < k.truncationTime.Load() || size < k.current && (isDirty() || attributes.ChangeTime < k.commitTime.Load()) {
		k.recordIntermediate(size)
		return
	}
	k.replaceCurrent(size)
}

// recordIncrease precedes a notification that raises the kernel's size to size.
func (k *kernelSizes) recordIncrease(size uint64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.coveredSize = max(k.coveredSize, size); size > k.current {
		k.replaceCurrent(size)
	}
}

// recordShortRead precedes the reply to a read into the page cache, whose end the kernel may take for its size.
func (k *kernelSizes) recordShortRead(end uint64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.coveredSize = min(k.coveredSize, end)
}

// isCovered reports whether data, which starts at offset, is sure to have only zeros past the kernel's size.
func (k *kernelSizes) isCovered(data []byte, offset uint64) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	rest := data[len(limitBuffer(data, offset, k.coveredSize)):]
	return bytes.Count(rest, []byte{0}) == len(rest)
}

func (k *kernelSizes) replaceCurrent(size uint64) {
	if k.replacedAt == nil {
		k.replacedAt = map[uint64]time.Time{}
	}
	if len(k.replacedAt) >= maxFormerSizes {
		maps.DeleteFunc(k.replacedAt, func(_ uint64, replacedAt time.Time) bool { return time.Since(replacedAt) > maxReplyDelay })
	}
	k.replacedAt[k.current] = time.Now()
	k.current, k.upperBound, k.observerID = size, max(k.upperBound, size), 0
}

// recordOpen sets the first size, which is that of the last reply before the file was opened.
func (k *kernelSizes) recordOpen(size uint64) {
	k.firstOpen.Do(func() {
		k.confirmSize(size)
		k.recordIncrease(size)
	})
}

// recordLock records a size that a lock gives the kernel or finds there. It keeps the former ones.
func (k *kernelSizes) recordLock(size uint64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.upperBound = max(k.upperBound, size)
	if k.recordIntermediate(size); size > k.current {
		k.replaceCurrent(size)
	}
}

// recordIntermediate keeps a size below current to which the kernel may still rise from a former one.
func (k *kernelSizes) recordIntermediate(size uint64) {
	for former := range k.replacedAt {
		if former < size && size < k.current {
			k.replacedAt[size] = time.Now()
			return
		}
	}
}

// forgetFormerSizes lets the new holder of a lock overwrite the bytes below size. An append with unknown flags
// may have taken a former size for its offset, so it must end first.
func (f *fileSystem) forgetFormerSizes(c call, file *openFile, size uint64) {
	k, start := &file.kernelSizes, time.Now()
	k.mutex.Lock()
	hasFormerSizes := len(k.replacedAt) > 0
	k.mutex.Unlock()
	if hasFormerSizes && (file.hadUnknownWrite.Load() || c.threadID == 0 && file.hadWriter.Load()) {
		ctx, cancel := context.WithTimeout(c.ctx, maxReplyDelay)
		defer cancel()
		if f.waitForInodeLock(ctx, file.number, ctx.Done()).Ino == 0 {
			return
		}
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	maps.DeleteFunc(k.replacedAt, func(former uint64, replacedAt time.Time) bool { return former < size && replacedAt.Before(start) })
}

// recordWrite follows a write that ends at end. The kernel makes one at a time, so the next one sees at least that size.
func (k *kernelSizes) recordWrite(end uint64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for size, replacedAt := range k.replacedAt {
		if size < end {
			delete(k.replacedAt, size)
			if end < k.current && replacedAt.After(k.replacedAt[end]) {
				k.replacedAt[end] = replacedAt
			}
		}
	}
	k.current, k.upperBound = max(k.current, end), max(k.upperBound, end)
}

// raiseFormerSizes precedes recordWrite for a write that is no append, and may be followed by one. The kernel's size would otherwise
// be end or current, and the next sequential write would pass for an append.
func (f *fileSystem) raiseFormerSizes(c call, file *openFile, end uint64) {
	k, start := &file.kernelSizes, time.Now()
	size := k.getCurrent()
	if end >= size || k.getLowerBound() >= end {
		return
	}
	if file.hasPaddingBelow(size) {
		f.waitForPaddedReads(c, file, false)
	}
	// If the kernel has such a size, this write extends the file, and so holds the lock that an append needs for its offset.
	f.raiseSizeBesideRead(c.nodeID, size)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	maps.DeleteFunc(k.replacedAt, func(former uint64, replacedAt time.Time) bool { return former < end && replacedAt.Before(start) })
}

// confirmSize is recordReply for a size that the next write is sure to see.
func (k *kernelSizes) confirmSize(size uint64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	clear(k.replacedAt)
	k.current, k.upperBound = size, max(k.upperBound, size)
}

func (k *kernelSizes) recordObserver(threadID uint32) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.observerID = threadID
}

// mayBeEnd reports whether offset may have been the kernel's size when a write of threadID began.
func (k *kernelSizes) mayBeEnd(offset uint64, threadID uint32) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return offset == k.current || (threadID == 0 || threadID != k.observerID) && !k.replacedAt[offset].IsZero()
}

func (k *kernelSizes) getCurrent() uint64 {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.current
}

func (k *kernelSizes) getLowerBound() uint64 {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	lowerBound := k.current
	for size := range k.replacedAt {
		lowerBound = min(lowerBound, size)
	}
	return lowerBound
}

func (k *kernelSizes) getUpperBound() uint64 {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return max(k.current, k.upperBound)
}

// reduceUpperBound reports whether getUpperBound exceeded size.
func (k *kernelSizes) reduceUpperBound(size uint64) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	previous := max(k.current, k.upperBound)
	k.upperBound = size
	return previous > size
}

// lowerKernelSize repeats a stat(2) of a file until the kernel has applied the reply, since no notification lowers its size.
// A child process makes that call: a process that is killed while it waits for its own reply never exits.
func (f *fileSystem) lowerKernelSize(ctx context.Context, threadID uint32, file *openFile, attributes *nodeAttributes) {
	const maxAttempts = 20
	descriptor, err := openPath(f.findDescriptorPath(threadID, file.number))
	if err != nil {
		descriptor, err = f.openKernelInode(ctx, file.number)
	}
	if err != nil {
		return
	}
	defer descriptor.Close()
	file.refresh.writeGate.Lock()
	defer file.refresh.writeGate.Unlock()
	for attempt := 0; ; attempt++ {
		size := readCachedStatus(fmt.Sprint("/proc/self/fd/", descriptor.Fd())).Size
		command := newHelperCommand(ctx, statName, "/proc/self/fd/3")
		command.ExtraFiles = []*os.File{descriptor}
		if last := file.lastAttributes.Load(); last != nil && last.ChangeTime > attributes.ChangeTime {
			attributes = last
		}
		if size <= attributes.Size || attempt == maxAttempts || f.runHelper(ctx, command) != nil {
			file.kernelSizes.recordLock(size)
			return
		}
	}
}

// findDescriptorPath returns the path in /proc of a thread's descriptor of the inode number, or an empty string.
func (f *fileSystem) findDescriptorPath(threadID uint32, number uint64) string {
	directory := getProcDirectory(threadID) + "/fd/"
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if f.isPathOf(directory+entry.Name(), number) {
			return directory + entry.Name()
		}
	}
	return ""
}

// isPathOf reports whether a link in /proc refers to the inode number of this mount.
func (f *fileSystem) isPathOf(path string, number uint64) bool {
	status := readCachedStatus(path)
	return status.Ino == number && f.isInside(&status)
}

// readCachedStatus makes no FUSE request. Its result is zero after a failure.
func readCachedStatus(path string) (status unix.Statx_t) {
	_ = unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_INO|unix.STATX_SIZE, &status)
	return status
}
