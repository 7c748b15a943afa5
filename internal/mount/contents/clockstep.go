package contents

import (
	"cmp"
	"context"
	"errors"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
)

// On storage whose clock has gone back, a change lowers the time of a content file, as a rollback does.
// See journal/bug-slower-storage-clock.md.

// ClearFutureTime removes the committed time from the layout if a change of content could lower its time. It follows BeginWrites,
// which leaves the storage's time in the change time.
func (s *Store) ClearFutureTime(ctx context.Context, fileSystem *client.FileSystem, number uint64, content *File) error {
	stored, err := content.file.Stat()
	if err != nil {
		return err
	}
	return s.clearTimeAfter(ctx, fileSystem, number, content, getChangeTime(stored))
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
