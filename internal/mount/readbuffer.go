package mount

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// A direct read pins its buffer. If that is a shared mapping, the kernel can drop the pinned pages from the mapped file
// before the reply fills them. So the mount first stores the data through the mapping. See journal/bugs/read-into-mapping.md.

// fillMappedBuffer stores data in the caller's buffer, if that is known and may be a shared mapping. Without CAP_ASYNC_DIO,
// the thread of a direct read stays in its system call until the reply, so the buffer stays valid.
func (f *fileSystem) fillMappedBuffer(c call, in *fuse.ReadIn, data []byte) error {
	if len(data) == 0 || in.Pid == 0 || lacksMappingQuery.Load() && f.files.cleanPageCount.Load() == 0 {
		return nil
	}
	current, _ := c.readSystemCall()
	if !current.isRead() {
		return nil
	}
	buffers := current.readBuffers(in.Pid)
	if !f.mayBeMapped(in, buffers) {
		return nil
	}
	offset, found := current.readFileOffset(in.Pid, in.NodeId)
	if !found {
		return nil
	}
	for _, buffer := range buffers {
		end := min(offset+uint64(buffer.Len), in.Offset+uint64(len(data)))
		for start := max(offset, in.Offset); start < end; {
			address := uint64(buffer.Base) + start - offset
			length := min(end-start, pageSize-address%pageSize)
			if err := storePage(in.Pid, address, data[start-in.Offset:][:length]); err != nil {
				return err
			}
			start += length
		}
		offset += uint64(buffer.Len)
	}
	return nil
}

func (s *systemCall) isRead() bool {
	switch s.number {
	case unix.SYS_READ, unix.SYS_READV, unix.SYS_PREAD64, unix.SYS_PREADV, unix.SYS_PREADV2:
		return s.arguments[2] > 0
	}
	return false
}

// readFileOffset returns the offset at which a read starts, if its descriptor refers to the inode number. The kernel
// advances the descriptor's offset only when the call ends.
func (s *systemCall) readFileOffset(threadID uint32, number uint64) (offset uint64, found bool) {
	text, _ := os.ReadFile(fmt.Sprintf("%s/fdinfo/%d", getProcDirectory(threadID), uint32(s.arguments[0])))
	info := threadStatus("\n" + string(text))
	offset, err := strconv.ParseUint(info.getField("pos"), 10, 64)
	if s.number != unix.SYS_READ && s.number != unix.SYS_READV && s.arguments[3] != math.MaxUint64 {
		offset = s.arguments[3]
	}
	return offset, err == nil && info.getField("ino") == strconv.FormatUint(number, 10)
}

// mappingQuery is struct procmap_query of Linux 6.11.
type mappingQuery struct {
	size, flags, address, start, end, mappingFlags uint64
	_                                              [3]uint64
	deviceMajor, deviceMinor                       uint32
	_                                              [3]uint64
}

// lacksMappingQuery is set on an earlier kernel, where only this mount's mappings count.
var lacksMappingQuery atomic.Bool

// mappingsTable keeps /proc/ID/maps open for recent readers.
type mappingsTable [64]atomic.Pointer[mappingsFile]

type mappingsFile struct {
	*os.File
	// An execve(2) after vfork(2) reads through another handle, and leaves the file with the memory of the parent.
	threadID uint32
	handle   uint64
	// openedAt bounds the use after the thread id was reused.
	openedAt time.Time
}

// findMapping returns the mapping of the caller of a read that contains address.
func (t *mappingsTable) findMapping(in *fuse.ReadIn, address uint64) (query mappingQuery, err error) {
	ask := func(file *os.File) error {
		const procmapQuery = 0xc0686611
		connection, err := file.SyscallConn()
		var errno unix.Errno
		if err == nil {
			err = connection.Control(func(descriptor uintptr) {
				query = mappingQuery{size: uint64(unsafe.Sizeof(query)), address: address}
				_, _, errno = unix.Syscall(unix.SYS_IOCTL, descriptor, procmapQuery, uintptr(unsafe.Pointer(&query)))
			})
		}
		if errno != 0 {
			return errno
		}
		return err
	}
	slot := &t[(uint64(in.Pid)+in.Fh)%uint64(len(t))]
	if cached := slot.Load(); cached != nil && cached.threadID == in.Pid && cached.handle == in.Fh && time.Since(cached.openedAt) < time.Second && ask(cached.File) == nil {
		return query, nil
	}
	descriptor, err := unix.Open(getProcDirectory(in.Pid)+"/maps", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return query, err
	}
	opened := &mappingsFile{os.NewFile(uintptr(descriptor), "maps"), in.Pid, in.Fh, time.Now()}
	err = ask(opened.File)
	if previous := slot.Swap(opened); previous != nil {
		previous.Close()
	}
	return query, err
}

// mayBeMapped reports whether a buffer overlaps a shared, writable mapping of a rangefs mount, or the kernel cannot tell.
func (f *fileSystem) mayBeMapped(in *fuse.ReadIn, buffers []unix.RemoteIovec) bool {
	const writableAndShared = 0x02 | 0x08
	for _, buffer := range buffers {
		for address, end := uint64(buffer.Base), uint64(buffer.Base)+uint64(buffer.Len); address < end; {
			query, err := f.files.mappings.findMapping(in, address)
			if errors.Is(err, unix.ENOTTY) {
				lacksMappingQuery.Store(true)
				return f.files.cleanPageCount.Load() > 0
			} else if err != nil {
				return false // The read ends before that address.
			}
			if address = query.end; query.mappingFlags&writableAndShared == writableAndShared &&
				(unix.Mkdev(query.deviceMajor, query.deviceMinor) == f.device.Load() || isMountDevice(in.Pid, query.deviceMajor, query.deviceMinor)) {
				return true
			}
		}
	}
	return false
}

// isMountDevice reports whether the mount namespace of threadID has a rangefs mount with that device number.
func isMountDevice(threadID, major, minor uint32) bool {
	return hasMount(getProcDirectory(threadID), func(mount threadMount) bool {
		return mount.isRangeFS && mount.device == fmt.Sprintf("%d:%d", major, minor)
	})
}

// storePage writes data within one page of a thread's memory. That also pins the page, so it verifies the result.
func storePage(threadID uint32, address uint64, data []byte) error {
	const maxAttempts = 100
	local := unix.Iovec{Base: &data[0]}
	local.SetLen(len(data))
	for range maxAttempts {
		_, err := unix.ProcessVMWritev(int(threadID), []unix.Iovec{local}, []unix.RemoteIovec{{Base: uintptr(address), Len: len(data)}}, 0)
		if errors.Is(err, unix.EFAULT) {
			return err
		}
		if err != nil || bytes.Equal(readMemory(threadID, address, len(data)), data) {
			return nil // Without the permission to write, only the reply fills the buffer.
		}
	}
	return fmt.Errorf("the buffer of a read by thread %d lost its data in %d attempts", threadID, maxAttempts)
}
