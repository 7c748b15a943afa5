package mount

import (
	"context"
	"encoding/binary"
	"errors"
	"strconv"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/contents"
)

// writeKind says where a write belongs.
type writeKind uint8

const (
	writeAtOffset writeKind = iota
	// writeAppend has the kernel's size for its offset, which misses the changes of other mounts.
	writeAppend
	// writeAmbiguous may be either.
	writeAmbiguous
)

// classifyWrite needs the RWF flags, which the request omits. isKnown is false unless current shows them.
func (file *openFile) classifyWrite(in *fuse.WriteIn, current systemCall) (kind writeKind, isKnown bool) {
	var flags uint64
	switch current.number {
	case unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_PWRITE64, unix.SYS_PWRITEV, unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE,
		^i386Writev, ^i386Pwritev:
		isKnown = true
	case unix.SYS_PWRITEV2:
		flags, isKnown = current.arguments[5], true
	case unix.SYS_IO_SUBMIT:
		flags, isKnown = current.readSubmittedFlags(in.Pid)
	default:
		isKnown = isDumpingCore(in.Pid)
	}
	if !isKnown {
		file.hadUnknownWrite.Store(true)
	}
	if flags&unix.RWF_APPEND != 0 || in.Flags&syscall.O_APPEND != 0 && flags&unix.RWF_NOAPPEND == 0 {
		return writeAppend, isKnown
	}
	if !isKnown && file.kernelSizes.mayBeEnd(in.Offset, in.Pid) {
		return writeAmbiguous, false
	}
	return writeAtOffset, isKnown
}

// isDumpingCore reports whether a thread is writing a core file. Its system call is then the one that the signal has ended.
func isDumpingCore(threadID uint32) bool {
	const flagsIndex, dumpingFlag = 6, 0x200 // PF_DUMPCORE
	fields := readStatFields(threadID)
	if len(fields) <= flagsIndex {
		return false
	}
	flags, _ := strconv.ParseUint(fields[flagsIndex], 10, 32)
	return flags&dumpingFlag != 0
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

// writeAtKernelSize serves an ambiguous write to a locked file. If it would overwrite bytes of another mount, the kernel
// learns their end and the caller gets EINTR. The offset of the repeated call is then right for both kinds of write.
func (f *fileSystem) writeAtKernelSize(ctx context.Context, c call, w *writer, target *contents.File, data []byte, offset uint64) error {
	if err := target.Refresh(ctx); err != nil {
		return err
	}
	// A buffered write would learn of a conflict too late for EINTR. See journal/bugs/hidden-write-at-the-end-is-lost.md.
	err := target.TryWriteAt(ctx, data, int64(offset))
	if isTemporaryError(err) {
		return errWriteUncommitted
	} else if !errors.Is(err, syscall.EUCLEAN) {
		return err
	}
	size := target.Info().Attributes.Size
	w.file.kernelSizes.recordWrite(size) // A lock may be raising the size further.
	f.raiseSizeBesideRead(c.nodeID, size)
	return syscall.EINTR
}
