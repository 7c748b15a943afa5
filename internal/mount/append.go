package mount

import (
	"context"
	"encoding/binary"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/mount/contents"
)

// classifyWrite reports whether a write belongs at the end of the file. in.Offset is then the kernel's size, which
// misses the changes of other mounts. The request omits the RWF flags, so isKnown is false unless current shows them.
func classifyWrite(in *fuse.WriteIn, current systemCall) (isAppend, isKnown bool) {
	var flags uint64
	switch current.number {
	case unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_PWRITE64, unix.SYS_PWRITEV, unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE:
		isKnown = true
	case unix.SYS_PWRITEV2:
		flags, isKnown = current.arguments[5], true
	case unix.SYS_IO_SUBMIT:
		flags, isKnown = current.readSubmittedFlags(in.Pid)
	}
	return flags&unix.RWF_APPEND != 0 || in.Flags&syscall.O_APPEND != 0 && flags&unix.RWF_NOAPPEND == 0, isKnown
}

// readSubmittedFlags returns the append flags of the requests of io_submit(2), if all have the same.
func (s *systemCall) readSubmittedFlags(threadID uint32) (flags uint64, isKnown bool) {
	const pointerSize, flagsOffset, flagsSize, maxRequestCount = 8, 12, 4, 128
	pointers := readMemory(threadID, s.arguments[2], pointerSize*int(max(1, min(s.arguments[1], maxRequestCount))))
	if uint64(len(pointers)) != pointerSize*s.arguments[1] {
		return 0, false
	}
	for offset := 0; offset < len(pointers); offset += pointerSize {
		field := readMemory(threadID, binary.NativeEndian.Uint64(pointers[offset:])+flagsOffset, flagsSize)
		if len(field) < flagsSize {
			return 0, false
		}
		requestFlags := uint64(binary.NativeEndian.Uint32(field)) & (unix.RWF_APPEND | unix.RWF_NOAPPEND)
		if offset > 0 && requestFlags != flags {
			return 0, false
		}
		flags = requestFlags
	}
	return flags, true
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
	// findEnd would ignore trailing zeros within which a write or a fallocate(2) of another mount ends.
	if data[len(data)-1] != 0 {
		return f.recordWritebackError(file, file.contents.Load().Flush())
	}
	_, _, err := f.commitFile(ctx, file)
	return err
}

// checkAmbiguousWrite precedes a write with unknown flags at the kernel's size, with the size lock exclusive. If it would overwrite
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
	file.writtenEnd = max(file.writtenEnd, storedSize) // A later, smaller size would make the kernel zero cached bytes.
	file.kernelSizes.confirmSize(storedSize)
	f.raiseSizeBesideRead(c.nodeID, storedSize)
	return syscall.EINTR
}
