package mount

import (
	"bytes"
	"context"
	"os"
	"runtime"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// The kernel zeroes a cached page past its size in a write-back, and when it extends the file. Those zeros would pass for a
// program's stores, so no page may hold data past that size. See journal/bug-kernel-zeroes-cached-append.md.

// limitToCommitted returns the part of data, which is for the page cache at offset, that the kernel's size may cover.
func (f *fileSystem) limitToCommitted(ctx context.Context, file *openFile, data []byte, offset uint64) ([]byte, error) {
	if !file.wasWritable.Load() || file.kernelSizes.isCovered(data, offset) {
		return data, nil
	}
	attributes, err := f.fetchAttributes(ctx, file.number)
	attributes, err = f.recoverDeleted(file.number, attributes, err)
	size, change := file.sizeLimit.limitSize(&attributes)
	if change != nil {
		file.pageVersion.markStale()
	}
	return limitBuffer(data, offset, size), err
}

// coverCachedRead raises the kernel's size to the end of data, which was read for the page cache after truncationCount.
func (f *fileSystem) coverCachedRead(nodeID uint64, file *openFile, in *fuse.ReadIn, data []byte, truncationCount uint64) {
	end := in.Offset + uint64(len(data))
	if len(data) < int(in.Size) {
		file.kernelSizes.recordShortRead(end)
	}
	if file.kernelSizes.isCovered(data, in.Offset) {
		return
	}
	file.truncations.applyLimitedSize(truncationCount, end, func(size uint64) {
		file.kernelSizes.recordIncrease(size)
		f.raiseSizeBesideRead(nodeID, size)
	})
}

// raiseSizeBesideRead is raiseSize, but returns once the notification has set the size and sleeps on a locked page.
func (f *fileSystem) raiseSizeBesideRead(nodeID, size uint64) {
	threadPath, raised := make(chan string), make(chan struct{})
	go func() {
		defer close(raised)
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		getUnreadableByte() // Its first call can sleep too.
		name, _ := os.Readlink("/proc/thread-self")
		threadPath <- "/proc/" + name
		f.loop.raiseSize(nodeID, size)
	}()
	for path, deadline := <-threadPath, time.Now().Add(raiseTimeout); time.Now().Before(deadline); {
		select {
		case <-raised:
			return
		case <-time.After(time.Millisecond):
		}
		if text, _ := os.ReadFile(path + "/stat"); bytes.Contains(text, []byte(") D ")) {
			return
		}
	}
}
