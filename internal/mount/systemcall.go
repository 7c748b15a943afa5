package mount

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/inode"
)

// callKind groups the system calls that the kernel's requests do not tell apart.
type callKind uint8

const (
	callOther callKind = iota
	callOpen
	// callCreate adds a name other than by open(2) and link(2).
	callCreate
	callLink
	callUnlink
	callRename
	callReadlink
	// callSend reaches a socket by its name.
	callSend
)

// The system calls of amd64 that newer architectures do not have.
const (
	amd64Open, amd64Rename, amd64Mkdir, amd64Creat, amd64Link = 2, 82, 83, 85, 86
	amd64Unlink, amd64Symlink, amd64Readlink, amd64Mknod      = 87, 88, 89, 133
)

// systemCall is the system call in which a thread waits.
type systemCall struct {
	number    int
	arguments [4]uint64
	kind      callKind
	// openFlags is zero unless kind is callOpen.
	openFlags uint32
}

// readSystemCall needs the permission to trace the thread. A thread that has just queued its request may
// still be running, so it retries briefly.
func readSystemCall(threadID uint32) (current systemCall, err error) {
	const maxAttempts = 1000
	for range maxAttempts {
		text, err := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", threadID))
		if err != nil {
			return current, err
		}
		if !bytes.HasPrefix(text, []byte("running")) {
			arguments := &current.arguments
			if _, err := fmt.Sscan(string(text), &current.number, &arguments[0], &arguments[1], &arguments[2], &arguments[3]); err != nil {
				return systemCall{}, err
			}
			current.kind, current.openFlags = current.classify(threadID)
			return current, nil
		}
		time.Sleep(time.Millisecond)
	}
	return current, fmt.Errorf("thread %d does not wait for its request", threadID)
}

func (s *systemCall) classify(threadID uint32) (kind callKind, openFlags uint32) {
	switch s.number {
	case unix.SYS_OPENAT:
		return callOpen, uint32(s.arguments[2])
	case unix.SYS_OPENAT2:
		if how := readMemory(threadID, s.arguments[2], 8); len(how) == 8 {
			return callOpen, uint32(binary.NativeEndian.Uint64(how))
		}
	case unix.SYS_MKDIRAT, unix.SYS_MKNODAT, unix.SYS_SYMLINKAT, unix.SYS_BIND:
		return callCreate, 0
	case unix.SYS_LINKAT:
		return callLink, 0
	case unix.SYS_UNLINKAT:
		return callUnlink, 0
	case unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2:
		return callRename, 0
	case unix.SYS_READLINKAT:
		return callReadlink, 0
	case unix.SYS_CONNECT, unix.SYS_SENDTO, unix.SYS_SENDMSG, unix.SYS_SENDMMSG:
		return callSend, 0
	}
	if runtime.GOARCH != "amd64" {
		return callOther, 0
	}
	switch s.number {
	case amd64Open:
		return callOpen, uint32(s.arguments[1])
	case amd64Creat:
		return callOpen, unix.O_CREAT | unix.O_WRONLY | unix.O_TRUNC
	case amd64Mkdir, amd64Mknod, amd64Symlink:
		return callCreate, 0
	case amd64Link:
		return callLink, 0
	case amd64Unlink:
		return callUnlink, 0
	case amd64Rename:
		return callRename, 0
	case amd64Readlink:
		return callReadlink, 0
	}
	return callOther, 0
}

// hasInnerComponent reports whether name is a component of a path among the arguments, and the last one of none.
func (s *systemCall) hasInnerComponent(threadID uint32, name string) (found bool) {
	for _, address := range s.arguments {
		path, _, _ := bytes.Cut(readMemory(threadID, address, inode.MaxPathLength), []byte{0})
		components := strings.Split(strings.TrimRight(string(path), "/"), "/")
		if components[len(components)-1] == name {
			return false
		}
		found = found || slices.Contains(components, name)
	}
	return found
}

// readMemory returns up to length bytes of a thread's memory, and none at an invalid address.
func readMemory(threadID uint32, address uint64, length int) []byte {
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", threadID))
	if err != nil {
		return nil
	}
	defer memory.Close()
	buffer := make([]byte, length)
	readCount, _ := memory.ReadAt(buffer, int64(address)) // The range may end in an unmapped page.
	return buffer[:readCount]
}
