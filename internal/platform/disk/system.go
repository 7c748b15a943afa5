package disk

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	defaultCounterDirectory = "/dev/shm"
	counterSize             = 8
)

// System is the FileSystem of the operating system.
type System struct {
	// CounterDirectory is a tmpfs directory for counters. The default is /dev/shm.
	CounterDirectory string
}

type systemFile struct{ *os.File }

func (f systemFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f systemFile) WriteDurably(data []byte, offset int64) error {
	_, err := f.WriteAt(data, offset)
	return err
}

// Create implements FileSystem.
func (System) Create(path string) (File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	return systemFile{file}, nil
}

// Open implements FileSystem.
func (System) Open(path string) (File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return systemFile{file}, nil
}

// OpenLog implements FileSystem. A write is one system call, and bypasses the page cache where the
// file system supports that (journal/wal-design.md).
func (System) OpenLog(path string) (LogFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_DSYNC|unix.O_DIRECT, 0)
	if errors.Is(err, unix.EINVAL) {
		file, err = os.OpenFile(path, os.O_RDWR|unix.O_DSYNC, 0)
	}
	if err != nil {
		return nil, err
	}
	return systemFile{file}, nil
}

// Rename implements FileSystem.
func (System) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// RemoveAll implements FileSystem.
func (System) RemoveAll(path string) error { return os.RemoveAll(path) }

// MakeDirectory implements FileSystem.
func (s System) MakeDirectory(path string) error {
	path = filepath.Clean(path)
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return nil
	}
	parent := filepath.Dir(path)
	if parent != path {
		if err := s.MakeDirectory(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return s.SyncDirectory(parent)
}

// SyncDirectory implements FileSystem.
func (System) SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}

// List implements FileSystem.
func (System) List(path string) ([]string, error) {
	entries, err := os.ReadDir(path)
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

// Lock implements FileSystem.
func (System) Lock(path string) (io.Closer, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		directory.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, &fs.PathError{Op: "flock", Path: path, Err: err}
	}
	return directoryLock{directory}, nil
}

type directoryLock struct{ directory *os.File }

// Close unlocks explicitly. A child that is between fork and exec shares the descriptor, and would keep the lock.
func (l directoryLock) Close() error {
	return errors.Join(unix.Flock(int(l.directory.Fd()), unix.LOCK_UN), l.directory.Close())
}

func (s System) getCounterPath(directory, store string) (string, error) {
	absolute, err := filepath.Abs(directory)
	digest := sha256.Sum256([]byte(absolute))
	return s.formatCounterPath(store, hex.EncodeToString(digest[:8])), err
}

func (s System) formatCounterPath(store, pathHash string) string {
	return filepath.Join(cmp.Or(s.CounterDirectory, defaultCounterDirectory), "rangefs-v1-"+store+"-"+pathHash)
}

// ReadHighestCounter implements FileSystem.
func (s System) ReadHighestCounter(storeID uint64) (highest uint64) {
	paths, _ := filepath.Glob(s.formatCounterPath(fmt.Sprintf("%016x", storeID), "*")) // The pattern is valid.
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
		if err != nil {
			continue
		}
		var value [counterSize]byte
		if _, err := file.ReadAt(value[:], 0); errors.Join(err, file.Close()) == nil {
			highest = max(highest, binary.NativeEndian.Uint64(value[:]))
		}
	}
	return highest
}

// RemoveCounters removes the counter of every store that directory has held.
func (s System) RemoveCounters(directory string) error {
	pattern, err := s.getCounterPath(directory, "*")
	if err != nil {
		return err
	}
	paths, err := filepath.Glob(pattern)
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// OpenCounter implements FileSystem with a shared mapping of a tmpfs file.
func (s System) OpenCounter(directory string, storeID uint64) (Counter, error) {
	path, err := s.getCounterPath(directory, fmt.Sprintf("%016x", storeID))
	if err != nil {
		return nil, err
	}
	if err := checkTmpfs(filepath.Dir(path)); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// Without an allocated page, the first access on a full tmpfs would raise SIGBUS.
	if err := unix.Fallocate(int(file.Fd()), 0, 0, counterSize); err != nil {
		return nil, &fs.PathError{Op: "fallocate", Path: path, Err: err}
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, counterSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, &fs.PathError{Op: "mmap", Path: path, Err: err}
	}
	return &systemCounter{path: path, memory: memory}, nil
}

// checkTmpfs refuses a directory on a disk, whose counters would be rolled back together with a store and vouch for it.
func checkTmpfs(directory string) error {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return &fs.PathError{Op: "statfs", Path: directory, Err: err}
	}
	if status.Type != unix.TMPFS_MAGIC {
		return fmt.Errorf("the counter directory %q has file system type %#x, expected tmpfs", directory, status.Type)
	}
	return nil
}

type systemCounter struct {
	path   string
	memory []byte
}

func (c *systemCounter) Value() *atomic.Uint64 {
	return (*atomic.Uint64)(unsafe.Pointer(&c.memory[0]))
}

func (c *systemCounter) Close() error { return unix.Munmap(c.memory) }

func (c *systemCounter) Remove() error { return errors.Join(c.Close(), os.Remove(c.path)) }
