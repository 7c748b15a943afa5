package mount

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// callKind groups the system calls that the kernel's requests do not tell apart.
type callKind uint8

const (
	callOther callKind = iota
	// callWalk resolves a path, returns no attributes, and has none of the following kinds.
	callWalk
	// callCreate adds a name other than by open(2) and link(2).
	callCreate
	callLink
	callUnlink
	callRename
	// callStat sends GETATTR after its last lookup.
	callStat
)

// systemCallSlotCount bounds the descriptors of a systemCallReader.
const systemCallSlotCount = 256

// The system calls of amd64 that newer architectures do not have.
const (
	amd64Open, amd64Rename, amd64Mkdir, amd64Creat, amd64Link    = 2, 82, 83, 85, 86
	amd64Unlink, amd64Symlink, amd64Readlink, amd64Mknod         = 87, 88, 89, 133
	amd64Access, amd64Rmdir, amd64Chmod, amd64Chown, amd64Lchown = 21, 84, 90, 92, 94
	amd64Stat, amd64Lstat, amd64Utime, amd64Utimes               = 4, 6, 132, 235
)

// systemCall is the system call in which a thread waits.
type systemCall struct {
	number    int
	arguments [6]uint64
	kind      callKind
}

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
		file, err := os.Open(fmt.Sprintf("/proc/%d/syscall", threadID))
		if err != nil {
			return current, err
		}
		length = readOnce(file, buffer[:])
		if previous := slot.Swap(&systemCallFile{file, threadID}); previous != nil {
			previous.Close()
		}
	}
	return parseSystemCall(string(buffer[:length]), threadID)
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
	if strings.TrimSpace(text) == "0x0 0x0" {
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

// waitForSystemCall waits for a thread that is still running. It cannot run far, since it needs the reply to its request.
func (r *systemCallReader) waitForSystemCall(ctx context.Context, threadID uint32) (systemCall, error) {
	const shortWaitCount, maxAttempts = 4, 30_000
	for attempt := 0; attempt < maxAttempts && ctx.Err() == nil; attempt++ {
		if current, err := r.read(threadID); !errors.Is(err, errThreadRunning) {
			return current, err
		}
		if attempt < shortWaitCount {
			// This yields the processor to that thread. An idle Go scheduler rounds a sleep up to a millisecond.
			_ = unix.Nanosleep(&unix.Timespec{Nsec: 1000}, nil)
		} else {
			time.Sleep(time.Millisecond)
		}
	}
	return systemCall{}, errThreadRunning
}

func (s *systemCall) classify() callKind {
	switch s.number {
	case unix.SYS_OPENAT, unix.SYS_OPENAT2, unix.SYS_READLINKAT, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2, unix.SYS_CHDIR, unix.SYS_FCHDIR,
		unix.SYS_EXECVE, unix.SYS_FCHMODAT, unix.SYS_FCHMODAT2, unix.SYS_FCHOWNAT, unix.SYS_UTIMENSAT, unix.SYS_TRUNCATE, unix.SYS_STATFS,
		unix.SYS_GETXATTR, unix.SYS_LGETXATTR, unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_LISTXATTR, unix.SYS_LLISTXATTR,
		unix.SYS_INOTIFY_ADD_WATCH, unix.SYS_CONNECT:
		return callWalk
	case unix.SYS_MKDIRAT, unix.SYS_MKNODAT, unix.SYS_SYMLINKAT, unix.SYS_BIND:
		return callCreate
	case unix.SYS_LINKAT:
		return callLink
	case unix.SYS_UNLINKAT:
		return callUnlink
	case unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2:
		return callRename
	case unix.SYS_NEWFSTATAT:
		return callStat
	case unix.SYS_STATX:
		if s.arguments[2]&unix.AT_STATX_DONT_SYNC == 0 && s.arguments[3]&unix.STATX_BASIC_STATS != 0 {
			return callStat
		}
	}
	if runtime.GOARCH != "amd64" {
		return callOther
	}
	switch s.number {
	case amd64Open, amd64Creat, amd64Readlink, amd64Access, amd64Rmdir, amd64Chmod, amd64Chown, amd64Lchown:
		return callWalk
	case amd64Mkdir, amd64Mknod, amd64Symlink:
		return callCreate
	case amd64Link:
		return callLink
	case amd64Unlink:
		return callUnlink
	case amd64Rename:
		return callRename
	}
	return callOther
}

func (s *systemCall) isRemoval() bool {
	return s.kind == callUnlink || runtime.GOARCH == "amd64" && s.number == amd64Rmdir
}

func (s *systemCall) isChown() bool {
	return s.number == unix.SYS_FCHOWN || s.number == unix.SYS_FCHOWNAT ||
		runtime.GOARCH == "amd64" && (s.number == amd64Chown || s.number == amd64Lchown)
}

func (s *systemCall) isReadlink() bool {
	return s.number == unix.SYS_READLINKAT || runtime.GOARCH == "amd64" && s.number == amd64Readlink
}

// listPathArguments returns the indexes of the paths that the call resolves. With hasDescriptors, a directory precedes each.
func (s *systemCall) listPathArguments() (indexes []int, hasDescriptors bool) {
	switch s.number {
	case unix.SYS_OPENAT, unix.SYS_OPENAT2, unix.SYS_READLINKAT, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2, unix.SYS_FCHMODAT, unix.SYS_FCHMODAT2,
		unix.SYS_FCHOWNAT, unix.SYS_UTIMENSAT, unix.SYS_MKDIRAT, unix.SYS_MKNODAT, unix.SYS_UNLINKAT, unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_EXECVEAT:
		return []int{1}, true
	case unix.SYS_SYMLINKAT:
		return []int{2}, true
	case unix.SYS_LINKAT, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2:
		return []int{1, 3}, true
	case unix.SYS_CHDIR, unix.SYS_CHROOT, unix.SYS_EXECVE, unix.SYS_TRUNCATE, unix.SYS_STATFS, unix.SYS_GETXATTR, unix.SYS_LGETXATTR,
		unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_LISTXATTR, unix.SYS_LLISTXATTR, unix.SYS_REMOVEXATTR, unix.SYS_LREMOVEXATTR:
		return []int{0}, false
	case unix.SYS_INOTIFY_ADD_WATCH:
		return []int{1}, false
	}
	if runtime.GOARCH != "amd64" {
		return nil, false
	}
	switch s.number {
	case amd64Open, amd64Creat, amd64Readlink, amd64Access, amd64Rmdir, amd64Chmod, amd64Chown, amd64Lchown, amd64Mkdir, amd64Mknod,
		amd64Unlink, amd64Stat, amd64Lstat, amd64Utime, amd64Utimes:
		return []int{0}, false
	case amd64Symlink:
		return []int{1}, false
	case amd64Link, amd64Rename:
		return []int{0, 1}, false
	}
	return nil, false
}

func (s *systemCall) readRelativePaths(threadID uint32) (paths []walkPath) {
	return slices.DeleteFunc(s.readPaths(threadID), func(path walkPath) bool { return path.isAbsolute })
}

func (s *systemCall) readPaths(threadID uint32) (paths []walkPath) {
	indexes, hasDescriptors := s.listPathArguments()
	for _, index := range indexes {
		descriptor := int32(unix.AT_FDCWD)
		if hasDescriptors {
			descriptor = int32(s.arguments[index-1])
		}
		paths = append(paths, parseWalkPath(threadID, descriptor, readPath(threadID, s.arguments[index])))
	}
	return paths
}

// readRename returns nil unless the system call is a rename.
func (s *systemCall) readRename(threadID uint32) *renameCall {
	if s.kind != callRename {
		return nil
	}
	arguments := s.arguments
	if runtime.GOARCH == "amd64" && s.number == amd64Rename {
		workingDirectory := int64(unix.AT_FDCWD)
		arguments = [...]uint64{uint64(workingDirectory), arguments[0], uint64(workingDirectory), arguments[1], 0, 0}
	}
	return &renameCall{
		source: parseWalkPath(threadID, int32(arguments[0]), readPath(threadID, arguments[1])),
		target: parseWalkPath(threadID, int32(arguments[2]), readPath(threadID, arguments[3])), flags: s.getRenameFlags(),
	}
}

func (s *systemCall) getRenameFlags() uint64 {
	if s.number == unix.SYS_RENAMEAT2 {
		return s.arguments[4]
	}
	return 0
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
