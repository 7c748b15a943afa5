// Package lockfile keeps the locks of programs on the storage that all mounts share. That storage arbitrates between
// mounts, keeps the locks of one that is paused, and releases those of one that has crashed.
//
//	STORE/locks/XX/INODE-GENERATION   in hexadecimal; XX is the low byte of INODE
//	STORE/waiters/ID
//
// Every lock is an open file description lock on a range of the inode's lock file:
//
//	0           firstSlot      reservedLength
//	| one byte  | one byte for | the ranges of programs,
//	| per mark  | each writer  | shifted by reservedLength
package lockfile

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

const (
	// Only the user of the mount processes may take locks without the file system's permission checks.
	directoryMode, fileMode = 0o700, 0o600

	firstSlot, reservedLength = 8, 4096
	// shiftLimit ends the shifted offsets, so that the largest ones fit. The reservedLength offsets below it share one byte.
	shiftLimit = 0x7a5a5a5a5a5a5a5a
)

// Directory is the [Store] in the directory of one file system on the storage.
type Directory string

// File is the [Owner] of a Directory.
type File struct {
	file      *os.File
	closeOnce sync.Once
	// onClose may be nil.
	onClose func()
}

// WaitForUnlocks implements [Store].
func (Directory) WaitForUnlocks(context.Context, uint64) error { return nil }

// Open implements [Store]. On read-only storage, the owner can take only shared locks.
func (d Directory) Open(number, generation uint64) (Owner, error) {
	directory := fmt.Sprintf("%s/locks/%02x", d, number&0xff)
	path := fmt.Sprintf("%s/%x-%x", directory, number, generation)
	file, err := openFile(path, os.O_RDWR|os.O_CREATE)
	if errors.Is(err, syscall.ENOENT) {
		// The open reports a failure. MkdirAll would create the directory of unmounted storage on the local disk.
		_, _ = os.Mkdir(filepath.Dir(directory), directoryMode), os.Mkdir(directory, directoryMode)
		file, err = openFile(path, os.O_RDWR|os.O_CREATE)
	}
	if errors.Is(err, syscall.EROFS) {
		file, err = openFile(path, os.O_RDONLY)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", syscall.ENOLCK, err)
	}
	return file, nil
}

func openFile(path string, flags int) (*File, error) {
	// os.OpenFile would spend five more system calls on an attempt to poll the file.
	descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, fileMode)
	switch {
	case errors.Is(err, syscall.EINTR):
		return openFile(path, flags)
	case errors.Is(err, syscall.EEXIST) && flags&os.O_EXCL == 0: // Storage on FUSE reports another host's concurrent create.
		return openFile(path, flags&^os.O_CREATE)
	case err != nil:
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return &File{file: os.NewFile(uintptr(descriptor), path)}, nil
}

// Close releases the locks, even while a child process has a copy of the descriptor. f may be closed.
func (f *File) Close() {
	f.closeOnce.Do(func() {
		_ = f.setLock(syscall.F_UNLCK, 0, 0) // After a failure, they end with the last descriptor.
		if f.file.Close(); f.onClose != nil {
			f.onClose()
		}
	})
}

// setLock fails with EAGAIN on a conflict. A length of zero extends to the largest offset.
func (f *File) setLock(lockType int16, start, length int64) error {
	err := syscall.FcntlFlock(f.file.Fd(), unix.F_OFD_SETLK, &syscall.Flock_t{Type: lockType, Start: start, Len: length})
	switch {
	case errors.Is(err, syscall.EACCES):
		return syscall.EAGAIN
	case errors.Is(err, syscall.EBADF):
		return fmt.Errorf("%w: %s is on read-only storage", syscall.ENOLCK, f.file.Name())
	}
	return err
}

func (f *File) findConflict(lockType int16, start, length int64) (syscall.Flock_t, error) {
	lock := syscall.Flock_t{Type: lockType, Start: start, Len: length}
	err := syscall.FcntlFlock(f.file.Fd(), unix.F_OFD_GETLK, &lock)
	return lock, err
}

func shiftOffset(offset uint64) int64 {
	return int64(max(offset, min(offset+reservedLength, shiftLimit)))
}

func unshiftOffset(offset int64) uint64 {
	if offset < shiftLimit {
		offset -= reservedLength
	}
	return uint64(offset)
}

func (r Range) encode() (lockType int16, start, length int64) {
	if r.Space != client.LockSpaceRanges {
		return r.Type, int64(r.Space - client.LockSpaceFlock), 1
	}
	if start = shiftOffset(r.Start); r.End < math.MaxInt64 {
		length = shiftOffset(r.End) - start + 1
	}
	return r.Type, start, length
}

// SetRange implements [Owner].
func (f *File) SetRange(_ context.Context, lock Range) error { return f.setLock(lock.encode()) }

// FindRange implements [Owner].
func (f *File) FindRange(_ context.Context, lock Range) (Range, error) {
	conflict, err := f.findConflict(lock.encode())
	if err != nil || conflict.Type == syscall.F_UNLCK {
		return Range{Type: syscall.F_UNLCK}, err
	}
	if lock.Space != client.LockSpaceRanges {
		return Range{Space: lock.Space, Type: conflict.Type}, nil
	}
	// The storage merges no reserved byte into a range, since the last one is never locked.
	lock = Range{Type: conflict.Type, Start: unshiftOffset(conflict.Start), End: math.MaxInt64}
	if conflict.Len != 0 {
		lock.End = unshiftOffset(conflict.Start + conflict.Len - 1)
	}
	return lock, nil
}
