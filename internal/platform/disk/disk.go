// Package disk is the interface between the store and the machine's storage. System implements it
// for the operating system, and package memorydisk for crash tests.
package disk

import (
	"errors"
	"io"
	"sync/atomic"
	"syscall"
)

// BlockSize is the alignment of the offset, length and memory address of a write to a LogFile.
const BlockSize = 4096

// ErrLocked is returned by Lock when the lock has another holder.
var ErrLocked = errors.New("locked by another process")

// FileSystem is the storage of one machine. A change to a directory is durable only after
// SyncDirectory. Errors wrap fs.ErrNotExist and syscall.Errno values as those of package os do.
type FileSystem interface {
	// Create creates or truncates a file and opens it for reading and writing.
	Create(path string) (File, error)
	// Open opens a file for reading.
	Open(path string) (File, error)
	// OpenLog opens an existing file for durable writes and uncached reads.
	OpenLog(path string) (LogFile, error)
	Rename(oldPath, newPath string) error
	// RemoveAll removes a file or a directory tree. A missing path is not an error.
	RemoveAll(path string) error
	// MakeDirectory durably creates a directory and its missing parents.
	MakeDirectory(path string) error
	SyncDirectory(path string) error
	// List returns the sorted names in a directory.
	List(path string) ([]string, error)
	// Lock takes an exclusive lock on a directory until Close or the end of the process.
	Lock(path string) (io.Closer, error)
	// OpenCounter opens, or creates with the value 0, the Counter of a directory and a store.
	OpenCounter(directory string, storeID uint64) (Counter, error)
	// ReadHighestCounter returns the highest readable Counter of a store in any directory, or 0.
	ReadHighestCounter(storeID uint64) uint64
}

// File is an open file whose writes are durable only after Sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
	Size() (int64, error)
}

// LogFile is a file whose writes are durable when they return.
type LogFile interface {
	// WriteDurably writes data at offset. Both, and the address of data, are aligned to BlockSize.
	WriteDurably(data []byte, offset int64) error
	// ReadAt needs the same alignment.
	io.ReaderAt
	io.Closer
}

// Counter is a number outside the disk that survives the process but not a reboot.
type Counter interface {
	// Value returns the shared memory of the counter, which is valid until Close or Remove.
	Value() *atomic.Uint64
	io.Closer
	// Remove closes and deletes the counter.
	Remove() error
}

// IsFull reports whether err was caused by a lack of disk space or quota.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// IsExhausted reports whether err was caused by a lack of disk space, quota or file descriptors.
func IsExhausted(err error) bool {
	return IsFull(err) || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}
