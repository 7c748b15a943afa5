package mount

import (
	"bytes"
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/contents"
)

// isAppend reports whether a write belongs at the end of the file. in.Offset is then the kernel's size, which
// misses the changes of other mounts. The request omits the flags of pwritev2(2).
func isAppend(in *fuse.WriteIn, current systemCall) bool {
	var flags uint64
	if current.number == unix.SYS_PWRITEV2 {
		flags = current.arguments[5]
	}
	return flags&unix.RWF_APPEND != 0 || in.Flags&syscall.O_APPEND != 0 && flags&unix.RWF_NOAPPEND == 0
}

// findEnd returns the offset of an append to a file whose size lock is exclusive. Stored bytes past the size are
// uncommitted writes, possibly of a crashed mount whose commit is still in flight. Only zeros there are not: version 1
// erased a discarded range in place.
func (f *fileSystem) findEnd(ctx context.Context, file *openFile, content *contents.File) (uint64, error) {
	info, err := f.statLocked(ctx, file)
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

// mayBeAppend reports whether a write starts at the kernel's size, as one with RWF_APPEND does.
func (file *openFile) mayBeAppend(in *fuse.WriteIn) bool {
	r := &file.reportedSize
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return in.Offset == max(r.latest.size, r.extendedSize.Load())
}

// checkAmbiguousWrite precedes such a write by an unknown system call, with the size lock exclusive. If it would overwrite
// bytes of another mount, the kernel learns their end and the caller gets EINTR. The offset of the repeated call is then
// right for both kinds of write.
func (f *fileSystem) checkAmbiguousWrite(c call, file *openFile, content *contents.File, in *fuse.WriteIn) error {
	storedSize, err := content.GetSize()
	if err != nil {
		return err
	}
	if isZero, err := content.IsZero(client.ByteRange{Start: in.Offset, End: min(storedSize, in.Offset+uint64(in.Size))}); err != nil || isZero {
		return err
	}
	file.reportedSize.extendedSize.Store(storedSize)
	f.raiseKernelSize(c.nodeID, storedSize)
	return syscall.EINTR
}
