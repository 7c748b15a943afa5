package contents

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

const waitersName = "waiters"

// Waiter is an immutable record of a program that waits for a lock. It is valid while its file is locked.
type Waiter struct {
	ID   string
	file *File
}

// PublishWaiter shows record to ListWaiters on every mount, until Remove or the end of this process.
func (s *Store) PublishWaiter(record []byte) (*Waiter, error) {
	directory, id := filepath.Join(s.directory, waitersName), rand.Text()
	_ = os.Mkdir(directory, directoryMode) // The open reports a failure.
	file, err := openFile(filepath.Join(directory, id), os.O_RDWR|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return nil, err
	}
	waiter := &Waiter{id, file}
	if err = file.SetRangeLock(syscall.Flock_t{Type: syscall.F_WRLCK}); err == nil {
		_, err = file.WriteAt(record, 0)
	}
	if err = errors.Join(err, file.Flush()); err != nil {
		waiter.Remove()
		return nil, err
	}
	return waiter, nil
}

// Remove ends the record, unless w is nil.
func (w *Waiter) Remove() {
	if w != nil {
		w.file.Close()
		_ = os.Remove(w.file.file.Name()) // ListWaiters repeats a failure.
	}
}

// ListWaiters returns the readable records by ID, and removes those of crashed mounts.
func (s *Store) ListWaiters() map[string][]byte {
	directory, records := filepath.Join(s.directory, waitersName), map[string][]byte{}
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		file, err := openFile(filepath.Join(directory, entry.Name()), os.O_RDONLY)
		if err != nil {
			continue
		}
		// A file is locked before it is written.
		record, _ := io.ReadAll(file.file)
		switch lock, err := file.FindRangeLock(syscall.Flock_t{Type: syscall.F_RDLCK}); {
		case err != nil || len(record) == 0:
		case lock.Type == syscall.F_UNLCK:
			_ = os.Remove(file.file.Name())
		default:
			records[entry.Name()] = record
		}
		file.Close()
	}
	return records
}
