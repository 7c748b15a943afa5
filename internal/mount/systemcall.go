package mount

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// systemCallSlotCount bounds the descriptors of a systemCallReader.
const systemCallSlotCount = 256

// systemCall is the system call in which a thread waits.
type systemCall struct {
	number    int
	arguments [6]uint64
	kind      callKind
	// stackPointer tells more calls apart.
	stackPointer uint64
}

// isUnknown is true for io_uring, for a call that could not be read, and for one that convertFrom32Bit lacks.
func (s *systemCall) isUnknown() bool { return s.stackPointer == 0 }

// errThreadRunning means that a thread has queued its request but does not wait for it yet.
var errThreadRunning = errors.New("the thread is still running")

// systemCallFile is an open /proc/ID/syscall.
type systemCallFile struct {
	*os.File
	threadID uint32
}

// systemCallReader keeps the files of recent threads open, which saves two of three system calls.
type systemCallReader struct {
	slots [systemCallSlotCount]atomic.Pointer[systemCallFile]
}

// read needs the permission to trace the thread.
func (r *systemCallReader) read(threadID uint32) (current systemCall, err error) {
	var buffer [256]byte
	length, slot := 0, &r.slots[threadID%systemCallSlotCount]
	if file := slot.Load(); file != nil && file.threadID == threadID {
		length = readOnce(file.File, buffer[:]) // The file of an earlier thread with this id is empty.
	}
	if length == 0 {
		file, err := os.Open(getProcDirectory(threadID) + "/syscall")
		if err != nil {
			return current, err
		}
		length = readOnce(file, buffer[:])
		if previous := slot.Swap(&systemCallFile{file, threadID}); previous != nil {
			previous.Close()
		}
	}
	if current, err = parseSystemCall(string(buffer[:length]), threadID); current.is32Bit(threadID) {
		current = current.convertFrom32Bit()
	}
	return current, err
}

// readOnce returns the length of the text at the start of file, or zero.
func readOnce(file *os.File, buffer []byte) (length int) {
	if connection, err := file.SyscallConn(); err == nil {
		_ = connection.Control(func(descriptor uintptr) { length, _ = unix.Pread(int(descriptor), buffer, 0) })
	}
	return max(length, 0)
}

func (r *systemCallReader) close() {
	for index := range r.slots {
		if file := r.slots[index].Swap(nil); file != nil {
			file.Close()
		}
	}
}

// parseSystemCall decodes the decimal number and the hexadecimal arguments of /proc/ID/syscall.
func parseSystemCall(text string, threadID uint32) (current systemCall, err error) {
	if strings.HasPrefix(text, "running") {
		return current, errThreadRunning
	}
	field, text, _ := strings.Cut(text, " ")
	current.number, err = strconv.Atoi(field)
	for index := 0; index < len(current.arguments) && err == nil; index++ {
		field, text, _ = strings.Cut(text, " ")
		current.arguments[index], err = strconv.ParseUint(field, 0, 64)
	}
	if err != nil {
		return systemCall{}, fmt.Errorf("system call of thread %d: %w", threadID, err)
	}
	// A worker of io_uring has neither a stack pointer nor a program counter, and keeps the other registers of its creator.
	field, _, _ = strings.Cut(text, " ")
	if current.stackPointer, _ = strconv.ParseUint(field, 0, 64); strings.TrimSpace(text) == "0x0 0x0" {
		current = systemCall{number: unix.SYS_IO_URING_ENTER}
	}
	current.kind = current.classify()
	return current, nil
}

// systemCallCache holds the system call of one request.
type systemCallCache struct {
	reader  *systemCallReader
	isRead  bool
	current systemCall
	err     error
}

// readSystemCall reads /proc at most once for each request.
func (c call) readSystemCall() (systemCall, error) {
	if cache := c.systemCall; !cache.isRead {
		cache.current, cache.err = cache.reader.waitForSystemCall(c.ctx, c.threadID)
		cache.isRead = true
	}
	return c.systemCall.current, c.systemCall.err
}

// assumeSystemCall spares a request the read of /proc.
func (c call) assumeSystemCall(current systemCall) {
	c.systemCall.isRead, c.systemCall.current = true, current
}

// waitForSystemCall waits for a thread that is still running. It cannot run far, since it needs the reply to its request.
func (r *systemCallReader) waitForSystemCall(ctx context.Context, threadID uint32) (systemCall, error) {
	const spinCount, shortWaitCount, maxAttempts = 8, 12, 30_000
	for attempt := 0; attempt < maxAttempts && ctx.Err() == nil; attempt++ {
		if current, err := r.read(threadID); !errors.Is(err, errThreadRunning) {
			return current, err
		}
		switch {
		case attempt < spinCount: // A thread on another processor is about to sleep.
		case attempt < shortWaitCount:
			// This yields the processor to that thread. An idle Go scheduler rounds a sleep up to a millisecond.
			_ = unix.Nanosleep(&unix.Timespec{Nsec: 1000}, nil)
		default:
			time.Sleep(time.Millisecond)
		}
	}
	return systemCall{}, errThreadRunning
}

// readBuffers returns the buffers of a system call of the read(2) or write(2) family.
func (s *systemCall) readBuffers(threadID uint32) (buffers []unix.RemoteIovec) {
	const vectorSize, lengthOffset, maxVectorCount = 16, 8, 1024
	switch s.number {
	case unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_WRITE, unix.SYS_PWRITE64:
		return []unix.RemoteIovec{{Base: uintptr(s.arguments[1]), Len: int(s.arguments[2])}}
	}
	vectors := readMemory(threadID, s.arguments[1], vectorSize*int(max(1, min(s.arguments[2], maxVectorCount))))
	for ; len(vectors) >= vectorSize; vectors = vectors[vectorSize:] {
		buffers = append(buffers, unix.RemoteIovec{Base: uintptr(binary.NativeEndian.Uint64(vectors)), Len: int(binary.NativeEndian.Uint64(vectors[lengthOffset:]))})
	}
	return buffers
}

// readPath returns the string at address, which is empty if the address is invalid.
func readPath(threadID uint32, address uint64) string {
	const usualLength = 256
	for _, length := range [...]int{usualLength, inode.MaxPathLength + 1} {
		if path, _, found := bytes.Cut(readMemory(threadID, address, length), []byte{0}); found {
			return string(path)
		}
	}
	return ""
}

// readMemory returns the bytes of a thread's memory from address up to length or the first unmapped page.
func readMemory(threadID uint32, address uint64, length int) []byte {
	buffer := make([]byte, length)
	local := unix.Iovec{Base: &buffer[0]}
	local.SetLen(length)
	readCount, _ := unix.ProcessVMReadv(int(threadID), []unix.Iovec{local}, []unix.RemoteIovec{{Base: uintptr(address), Len: length}}, 0)
	return buffer[:max(readCount, 0)]
}
