package lockfile

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/mulberry-render-works/rangefs/contents/object"
)

const waitersName = "waiters"

// PublishWaiter implements [Store]. A record is valid while its file is locked.
func (d Directory) PublishWaiter(record []byte) (*Waiter, error) {
	directory, id := filepath.Join(string(d), waitersName), rand.Text()
	_ = os.Mkdir(directory, directoryMode) // The open reports a failure.
	file, err := openFile(filepath.Join(directory, id), os.O_RDWR|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return nil, err
	}
	waiter := NewWaiter(id, func() {
		file.Close()
		_ = os.Remove(file.file.Name()) // ListWaiters repeats a failure.
	})
	if err = file.setLock(syscall.F_WRLCK, 0, 0); err == nil {
		_, err = file.file.WriteAt(record, 0)
	}
	if err = errors.Join(err, object.FlushWrites(file.file)); err != nil {
		waiter.Remove()
		return nil, err
	}
	return waiter, nil
}

// ListWaiters implements [Store], and removes the records of crashed mounts.
func (d Directory) ListWaiters(context.Context) map[string][]byte {
	directory, records := filepath.Join(string(d), waitersName), map[string][]byte{}
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		file, err := openFile(filepath.Join(directory, entry.Name()), os.O_RDONLY)
		if err != nil {
			continue
		}
		// A file is locked before it is written.
		record, _ := io.ReadAll(file.file)
		switch lock, err := file.findConflict(syscall.F_RDLCK, 0, 0); {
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
