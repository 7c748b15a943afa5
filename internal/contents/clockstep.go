package contents

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

// On storage whose clock has gone back, a change lowers the time of a content file, as a rollback does.
// See journal/bug-slower-storage-clock.md.

// baseTimeXattr is the extended attribute of a content file that holds its time before the last BeginWrites.
const baseTimeXattr = "user.rangefs.base_time"

// ClearFutureTime removes the committed time from the layout if a change of content could lower its time. It follows BeginWrites,
// which leaves the storage's time in the change time.
func (s *Store) ClearFutureTime(ctx context.Context, fileSystem *client.FileSystem, number uint64, content *File) error {
	stored, err := content.file.Stat()
	if err != nil {
		return err
	}
	if committedTime := content.committedTime.Load(); committedTime != 0 {
		// The clock can still step back before the commit. Without the attribute, a crash then leaves a file that is refused.
		baseTime := max(committedTime, stored.ModTime().UnixNano())
		_ = unix.Fsetxattr(content.descriptor, baseTimeXattr, binary.BigEndian.AppendUint64(nil, uint64(baseTime)), 0)
	}
	return s.clearTimeAfter(ctx, fileSystem, number, content, getChangeTime(stored))
}

// hasWritesAfterCommit reports whether a counted writer began when the content file had the commit with committedTime.
func (f *File) hasWritesAfterCommit(committedTime int64) bool {
	var value [8]byte
	length, err := unix.Fgetxattr(f.descriptor, baseTimeXattr, value[:])
	if err != nil || length != len(value) || int64(binary.BigEndian.Uint64(value[:])) != committedTime {
		return false
	}
	count, err := f.getWriterCount()
	return err == nil && count > 0
}

// PrepareShrink is renewRestoredTime and ClearFutureTime before Shrink.
func (s *Store) PrepareShrink(ctx context.Context, fileSystem *client.FileSystem, number uint64) error {
	// Shrink reports storage that fails, and full storage must not prevent it.
	if content, err := s.Open(number); err == nil {
		defer content.Close()
		if err := s.renewRestoredTime(ctx, fileSystem, number, content); err != nil {
			return err
		}
		if storageTime, err := s.readStorageTime(); err == nil {
			return s.clearTimeAfter(ctx, fileSystem, number, content, storageTime)
		}
	}
	return nil
}

// clearTimeAfter keeps the committed time of a content file that is refused because of it.
func (s *Store) clearTimeAfter(ctx context.Context, fileSystem *client.FileSystem, number uint64, content *File, storageTime int64) error {
	storedTime, err := content.getModifyTime()
	if err != nil || storedTime <= storageTime {
		return err
	}
	stored, statError := content.file.Stat()
	layout, err := fileSystem.GetLayoutAt(ctx, number, "")
	committedTime := s.getCommittedTime(layout)
	if err = cmp.Or(statError, err); err == nil && committedTime > storageTime && compareStoredTime(storedTime, committedTime) >= 0 &&
		!s.hasLaterContents(stored, layout) {
		change := client.AttributeChange{Fields: client.FieldLayout | client.FieldOpenForWrite, Layout: []byte(Layout)}
		_, err = fileSystem.LsetAttrAt(ctx, number, "", change)
	}
	if errors.Is(err, syscall.ESTALE) {
		return nil
	}
	return err
}
