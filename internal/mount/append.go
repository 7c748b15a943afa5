package mount

import (
	"bytes"
	"context"
	"os"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/contents"
)

// nextPartTimeout bounds the time for which an append keeps the size lock for the next request of its system call.
const nextPartTimeout = 5 * time.Second

// isAppend reports whether a write belongs at the end of the file. in.Offset is then the kernel's size, which
// misses the changes of other mounts. The request omits the flags of pwritev2(2).
func (c call) isAppend(in *fuse.WriteIn) bool {
	if in.WriteFlags&fuse.WRITE_CACHE != 0 {
		return false
	}
	var flags uint64
	if current, err := c.readSystemCall(); err == nil && current.number == unix.SYS_PWRITEV2 {
		flags = current.arguments[5]
	}
	return flags&unix.RWF_APPEND != 0 || in.Flags&syscall.O_APPEND != 0 && flags&unix.RWF_NOAPPEND == 0
}

// mayHaveNextPart reports whether the kernel may have split a system call after this request. It splits at its limit
// of pages, and a buffered write also at the end of a page.
func mayHaveNextPart(in *fuse.WriteIn) bool {
	return in.Size > maxTransferSize/2 || !isDirectWrite(in) && (in.Offset+uint64(in.Size))%uint64(os.Getpagesize()) == 0
}

// findEnd returns the offset of an append to a file whose size lock is exclusive. Stored bytes past the size are
// uncommitted writes, possibly of a crashed mount whose commit is still in flight. Only zeros there are not: version 1
// erased a discarded range in place.
func (f *fileSystem) findEnd(ctx context.Context, file *openFile, content *contents.File) (uint64, error) {
	info, err := f.root.LstatAt(ctx, file.number, "")
	if err != nil {
		return 0, err
	}
	storedSize, err := content.GetSize()
	if err != nil {
		return 0, err
	}
	end := max(info.Attributes.Size, min(file.writtenEnd, storedSize))
	if isZero, err := content.IsZero(client.ByteRange{Start: end, End: storedSize}); err != nil || isZero {
		return end, err
	}
	return storedSize, nil
}

// publishAppend makes the end of the appended data visible to findEnd on other mounts.
func (f *fileSystem) publishAppend(ctx context.Context, file *openFile, data []byte) error {
	if bytes.Count(data, []byte{0}) < len(data) {
		return f.recordWritebackError(file, file.contents.Load().Flush())
	}
	_, _, err := f.commitFile(ctx, file)
	return err
}

// beginSplitAppend keeps the size lock of a locked file until endSplitAppend or nextPartTimeout, so that no other mount
// appends between the parts of one system call.
func (f *fileSystem) beginSplitAppend(file *openFile) {
	file.sizeLockCount++
	var timer *time.Timer
	timer = time.AfterFunc(nextPartTimeout, func() {
		_ = f.lockFile(context.Background(), file.number, func(file *openFile) error {
			if file.splitAppendTimer == timer {
				file.endSplitAppend()
			}
			return nil
		})
	})
	file.splitAppendTimer = timer
}

func (file *openFile) endSplitAppend() {
	if file.splitAppendTimer != nil {
		file.splitAppendTimer.Stop()
		file.splitAppendTimer = nil
		file.releaseSizeLock()
	}
}
