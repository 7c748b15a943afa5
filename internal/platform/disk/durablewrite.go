package disk

import (
	"cmp"
	"io"
	"io/fs"
	"syscall"
	"unsafe"
)

// The runtime keeps these two for programs that know that a system call will block (go.dev/issue/67401).

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

// WriteDurably implements LogFile. It releases its processor before it waits for the disk. With os.File.WriteAt,
// the runtime's monitor thread would poll throughout the wait (journal/event-loop.md).
func (f systemFile) WriteDurably(data []byte, offset int64) error {
	conn, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var writeErr error
	err = conn.Control(func(descriptor uintptr) {
		for len(data) > 0 && writeErr == nil {
			switch size, errno := writeBlocking(descriptor, unsafe.SliceData(data), len(data), offset); {
			case errno == syscall.EINTR:
			case errno != 0:
				writeErr = errno
			case size == 0:
				writeErr = io.ErrShortWrite
			default:
				data, offset = data[size:], offset+int64(size)
			}
		}
	})
	if err = cmp.Or(err, writeErr); err != nil {
		return &fs.PathError{Op: "write", Path: f.Name(), Err: err}
	}
	return nil
}

// writeBlocking is pwrite on a 64-bit system. Without a processor, it must not grow its stack or call the race detector.
//
//go:nosplit
//go:norace
//go:noinline
func writeBlocking(descriptor uintptr, data *byte, size int, offset int64) (int, syscall.Errno) {
	const _ = unsafe.Sizeof(descriptor) - unsafe.Sizeof(offset) // This overflows if a register cannot hold offset.
	enterBlockingSyscall()
	written, _, errno := syscall.RawSyscall6(syscall.SYS_PWRITE64, descriptor, uintptr(unsafe.Pointer(data)), uintptr(size), uintptr(offset), 0, 0)
	exitSyscall()
	return int(written), errno
}
