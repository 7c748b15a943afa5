package contents

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

// File is an open content file. It is safe for concurrent use, except for Close.
type File struct {
	file         *os.File
	descriptor   int
	isNameSynced atomic.Bool
	// syncedTime is a modification time that is durable, and committedTime the last one that is known of the layout.
	syncedTime, committedTime atomic.Int64
	// hasForeignLayout keeps commits from replacing the layout.
	hasForeignLayout bool
	// hadRangeLock and hadFileLock select the unlocks of Close.
	hadRangeLock, hadFileLock atomic.Bool
	unlock                    sync.Once
}

func openFile(path string, flags int) (*File, error) {
	// os.OpenFile would spend five more system calls on an attempt to poll the file.
	descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, fileMode)
	for errors.Is(err, syscall.EINTR) {
		descriptor, err = unix.Open(path, flags|unix.O_CLOEXEC, fileMode)
	}
	// Storage on FUSE can report another host's concurrent create even without O_EXCL.
	if errors.Is(err, syscall.EEXIST) && flags&(os.O_CREATE|os.O_EXCL) == os.O_CREATE {
		return openFile(path, flags&^os.O_CREATE)
	}
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return &File{file: os.NewFile(uintptr(descriptor), path), descriptor: descriptor}, nil
}

// Close closes the file and releases its locks, even while a child process has a copy of the descriptor.
func (f *File) Close() error {
	f.unlock.Do(func() {
		if f.hadRangeLock.Load() {
			_ = f.SetRangeLock(syscall.Flock_t{Type: syscall.F_UNLCK})
		}
		if f.hadFileLock.Load() {
			_ = f.SetFileLock(syscall.LOCK_UN)
		}
	})
	return f.file.Close()
}

// Revalidate makes visible what other hosts have flushed. Close-to-open storage does that in open(2).
func (f *File) Revalidate() error {
	reopened, err := openFile(f.file.Name(), os.O_RDONLY)
	if err != nil {
		return err
	}
	return reopened.Close()
}

// Flush makes the writes visible to other hosts. Close-to-open storage does that in each close(2).
func (f *File) Flush() error {
	duplicate, err := unix.FcntlInt(uintptr(f.descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return unix.Close(duplicate)
}

// ReadAt fills buffer, with zeros past the end of the content file, and returns the count of stored bytes.
func (f *File) ReadAt(buffer []byte, offset uint64) (storedCount int, err error) {
	storedCount, err = f.file.ReadAt(buffer, int64(offset))
	if errors.Is(err, io.EOF) {
		clear(buffer[storedCount:])
		err = nil
	}
	return storedCount, err
}

// GetSize returns the size on the storage, and not one that this host has cached.
func (f *File) GetSize() (uint64, error) {
	var status unix.Statx_t
	err := unix.Statx(f.descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_SIZE, &status)
	return status.Size, err
}

// FindExtent is lseek(2) with whence SEEK_DATA or SEEK_HOLE.
func (f *File) FindExtent(offset uint64, whence int) (uint64, error) {
	start, err := unix.Seek(f.descriptor, int64(offset), whence)
	return uint64(start), err
}

// IsZero reports whether every byte of tested is zero.
func (f *File) IsZero(tested client.ByteRange) (bool, error) {
	const chunkSize = 64 << 10
	for offset := tested.Start; offset < tested.End; {
		chunk := make([]byte, min(chunkSize, tested.End-offset))
		if _, err := f.ReadAt(chunk, offset); err != nil || bytes.Count(chunk, []byte{0}) < len(chunk) {
			return false, err
		}
		if offset += chunkSize; offset >= tested.End {
			break
		}
		dataOffset, err := f.FindExtent(offset, unix.SEEK_DATA)
		if errors.Is(err, syscall.ENXIO) { // Only a hole follows.
			break
		} else if err != nil {
			return false, err
		}
		offset = dataOffset
	}
	return true, nil
}

// WriteAt writes all of data, or fails. Unlike that of os.File, its count includes a partial write.
func (f *File) WriteAt(data []byte, offset uint64) (writtenCount int, err error) {
	for writtenCount < len(data) {
		count, err := unix.Pwrite(f.descriptor, data[writtenCount:], int64(offset)+int64(writtenCount))
		if err == nil && count == 0 {
			err = io.ErrShortWrite
		}
		if err != nil && !errors.Is(err, syscall.EINTR) {
			return writtenCount, err
		}
		writtenCount += max(count, 0)
	}
	return writtenCount, nil
}

// Allocate is fallocate(2), except that a lack of space keeps the size. The caller holds the size lock exclusively.
func (f *File) Allocate(mode uint32, offset, length uint64) error {
	size, err := f.GetSize()
	if err != nil {
		return err
	}
	err = unix.Fallocate(f.descriptor, mode, int64(offset), int64(length))
	if isFull(err) {
		return errors.Join(err, f.file.Truncate(int64(size)))
	}
	return err
}

func isFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// Sync makes the contents and the name of the file durable.
func (f *File) Sync() error {
	modifyTime, err := f.getModifyTime()
	if err = cmp.Or(f.file.Sync(), err); err != nil {
		return err
	}
	if f.syncedTime.Store(modifyTime); f.isNameSynced.Load() {
		return nil
	}
	err = syncDirectory(filepath.Dir(f.file.Name()))
	f.isNameSynced.Store(err == nil)
	return err
}

// SetRangeLock sets or clears a byte-range lock that belongs to f. It fails with EAGAIN on a conflict.
func (f *File) SetRangeLock(lock syscall.Flock_t) error {
	f.hadRangeLock.Store(true)
	lock.Pid = 0
	err := syscall.FcntlFlock(uintptr(f.descriptor), unix.F_OFD_SETLK, &lock)
	if errors.Is(err, syscall.EACCES) {
		return syscall.EAGAIN
	}
	return err
}

// FindRangeLock returns a lock of another File that conflicts with lock, or one of type F_UNLCK.
func (f *File) FindRangeLock(lock syscall.Flock_t) (syscall.Flock_t, error) {
	lock.Pid = 0
	err := syscall.FcntlFlock(uintptr(f.descriptor), unix.F_OFD_GETLK, &lock)
	return lock, err
}

// SetFileLock is flock(2) with operation LOCK_SH, LOCK_EX or LOCK_UN. It fails with EAGAIN on a conflict.
func (f *File) SetFileLock(operation int) error {
	f.hadFileLock.Store(true)
	return unix.Flock(f.descriptor, operation|unix.LOCK_NB)
}
