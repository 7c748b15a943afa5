package contents

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
)

// While a mount holds an inode's lock in watchLockName, every mount logs the ranges that it changes. A write without a record
// leaves a gap in the sequence of versions. See journal/bug-disjoint-write-discards-deferred-pages.md.
const (
	watchLockName = "watch.lock"
	// changeLockName orders the logged writes of the holders of a shared size lock.
	changeLockName = "change.lock"
	// changeLockTimeout bounds the wait for it, after which a write is not logged.
	changeLockTimeout = time.Second
	// pendingWriteTimeout bounds each wait of a new watcher for the writes in progress.
	pendingWriteTimeout = 250 * time.Millisecond
)

// changeRecord is an entry of a change log. One whose Range is empty stands for a record that could not be written.
type changeRecord struct {
	Range client.ByteRange
	// Before and After are zero for a truncation, whose Range ends at math.MaxUint64.
	Before, After Version
}

var changeRecordSize = uint64(binary.Size(changeRecord{}))

func (s *Store) openChangeLog(number uint64) (*File, error) {
	directory := filepath.Join(s.directory, "changes")
	_ = os.Mkdir(directory, directoryMode) // The open reports a failure.
	return openFile(fmt.Sprintf("%s/%x", directory, number), os.O_RDWR|os.O_CREATE)
}

func (s *Store) appendChange(number uint64, record changeRecord) error {
	log, err := s.openChangeLog(number)
	if err != nil {
		return err
	}
	defer log.Close()
	size, err := log.GetSize()
	if err != nil {
		return err
	}
	data, _ := binary.Append(nil, binary.BigEndian, record) // The type has a fixed size.
	if _, err := log.WriteAt(data, size); errors.Join(err, log.Flush()) == nil {
		return nil
	}
	// A hole needs no space.
	return errors.Join(log.file.Truncate(int64(size)), log.file.Truncate(int64(size+changeRecordSize)))
}

// MayBeWatched returns false only if no mount has a ChangeWatcher of the inode number.
func (s *Store) MayBeWatched(number uint64) bool {
	isWatched, err := s.isInodeLocked(watchLockName, number)
	return isWatched || err != nil
}

// LogWrite precedes a write of length bytes at offset, under the size lock. The caller must call finish right after it.
func (s *Store) LogWrite(number uint64, content *File, offset, length uint64) (finish func()) {
	if isWatched, _ := s.isInodeLocked(watchLockName, number); !isWatched || length == 0 {
		return func() {}
	}
	ctx, cancel := context.WithTimeout(context.Background(), changeLockTimeout)
	defer cancel()
	lock, err := s.lockInode(ctx, changeLockName, number, syscall.F_WRLCK)
	if err != nil {
		return func() {}
	}
	before := content.GetVersion()
	return func() {
		defer lock.Close()
		_ = s.appendChange(number, changeRecord{client.ByteRange{Start: offset, End: offset + length}, before, content.GetVersion()}) // A failure leaves a gap.
	}
}

// LogTruncation precedes a truncation, under the exclusive size lock. One that discards only a hole keeps the version.
func (s *Store) LogTruncation(number, size uint64) error {
	isWatched, err := s.isInodeLocked(watchLockName, number)
	if isWatched {
		return s.appendChange(number, changeRecord{Range: client.ByteRange{Start: size, End: math.MaxUint64}})
	}
	if isFull(err) { // The lock file does not exist.
		return nil
	}
	return err
}

// ChangeWatcher collects the ranges of a content file that other mounts change. It is not safe for concurrent use.
type ChangeWatcher struct {
	store  *Store
	number uint64
	// log and lock are nil after a failure. Every write is then a gap.
	log, lock *File
	// version is that of the content file after the records before logOffset.
	version   Version
	logOffset uint64
	ranges    []client.ByteRange
}

// WatchChanges waits at most twice pendingWriteTimeout for other mounts. The caller must close the result.
func (s *Store) WatchChanges(number uint64) *ChangeWatcher {
	w := &ChangeWatcher{store: s, number: number}
	if log, err := s.openChangeLog(number); err == nil {
		w.log = log
		w.skipRecords()
		w.lock, _ = s.lockInode(context.Background(), watchLockName, number, syscall.F_RDLCK)
	}
	if w.lock != nil {
		s.waitForUnloggedWrites(number)
		ctx, cancel := context.WithTimeout(context.Background(), pendingWriteTimeout)
		defer cancel()
		if lock, err := s.lockInode(ctx, changeLockName, number, syscall.F_RDLCK); err == nil {
			defer lock.Close()
		}
		_ = w.log.Revalidate() // A failure leaves a gap.
		w.skipRecords()
	}
	w.version = s.GetVersion(number)
	return w
}

// waitForUnloggedWrites returns once the size lock has been free, or after pendingWriteTimeout. Its holder may have called
// LogWrite before the inode was watched.
func (s *Store) waitForUnloggedWrites(number uint64) {
	const pollInterval = 5 * time.Millisecond
	for deadline := time.Now().Add(pendingWriteTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if isLocked, _ := s.isInodeLocked(sizeLockName, number); !isLocked {
			return
		}
	}
}

func (w *ChangeWatcher) skipRecords() {
	if size, err := w.log.GetSize(); err == nil {
		w.logOffset = size
	}
}

// ReadChanges returns the changed ranges so far. isComplete is false if content has another change. It needs the size lock.
func (w *ChangeWatcher) ReadChanges(content *File) (ranges []client.ByteRange, isComplete bool) {
	if w.lock == nil {
		return nil, w.version == content.GetVersion()
	}
	if err := w.log.Revalidate(); err != nil && !errors.Is(err, syscall.ENOENT) {
		return nil, false
	}
	for data := make([]byte, changeRecordSize); ; w.logOffset += changeRecordSize {
		if count, err := w.log.ReadAt(data, w.logOffset); err != nil || count < len(data) {
			return w.ranges, err == nil && count == 0 && w.version == content.GetVersion()
		}
		var record changeRecord
		if _, err := binary.Decode(data, binary.BigEndian, &record); err != nil || record.Range.IsEmpty() {
			return nil, false
		}
		if record.Range.End != math.MaxUint64 {
			if record.Before != w.version {
				return nil, false
			}
			w.version = record.After
		}
		if last := len(w.ranges) - 1; last >= 0 && w.ranges[last].End == record.Range.Start {
			w.ranges[last].End = record.Range.End
		} else {
			w.ranges = append(w.ranges, record.Range)
		}
	}
}

// SkipOwnChange follows a change by this mount, before which ReadChanges was complete.
func (w *ChangeWatcher) SkipOwnChange(content *File) {
	if w.version = content.GetVersion(); w.log != nil {
		w.skipRecords()
	}
}

// Close removes the log unless another mount watches the file.
func (w *ChangeWatcher) Close() {
	if w.lock != nil {
		w.lock.Close()
	}
	if w.log != nil {
		w.log.Close()
		if isWatched, err := w.store.isInodeLocked(watchLockName, w.number); err == nil && !isWatched {
			_ = os.Remove(w.log.file.Name()) // The next watcher skips a log that remains.
		}
	}
}
