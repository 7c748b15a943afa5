package contents

import (
	"context"
	"errors"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// The Go API extends a file without EraseAbandoned. See journal/bug-api-extension-shows-abandoned-writes.md.

// FindAbandonedRange returns the range below the size that EraseAbandoned would erase. content may be nil. It needs no lock.
func (s *Store) FindAbandonedRange(ctx context.Context, fileSystem *client.FileSystem, number uint64, content *File) (_ client.ByteRange, err error) {
	if content == nil {
		if content, err = s.Open(number); errors.Is(err, syscall.ENOENT) {
			return client.ByteRange{}, nil
		} else if err != nil {
			return client.ByteRange{}, err
		}
		defer content.Close()
	}
	if isAbandoned, err := s.HasBytesToErase(ctx, fileSystem, number, content); !isAbandoned {
		return client.ByteRange{}, err
	}
	// A concurrent commit can look like a crash, but has then removed the range.
	// A reader cannot measure the offset between the clocks.
	return fetchUnwrittenRange(ctx, fileSystem, number, content, 0)
}

// fetchUnwrittenRange returns the extended range, unless content may have been written since, as by a mount of the first release,
// which takes no lock. clockOffset is a lower bound of the storage's time minus that of the servers.
func fetchUnwrittenRange(ctx context.Context, fileSystem *client.FileSystem, number uint64, content *File, clockOffset int64) (client.ByteRange, error) {
	extended, err := fileSystem.GetExtendedRange(ctx, number)
	if extended.IsEmpty() {
		return client.ByteRange{}, err
	}
	if storedTime, err := content.getModifyTime(); err != nil || compareStoredTime(storedTime, extended.ChangeTime+clockOffset-int64(maxTimerTick)) >= 0 {
		return client.ByteRange{}, err
	}
	return extended.ByteRange, nil
}

// fetchCommittedEnd returns an offset from which an inode with attributes has no committed bytes.
func fetchCommittedEnd(ctx context.Context, fileSystem *client.FileSystem, number uint64, attributes client.Attributes) (uint64, error) {
	if !attributes.HasXattrs {
		return attributes.Size, nil
	}
	extended, err := fileSystem.GetExtendedRange(ctx, number)
	if extended.IsEmpty() {
		return attributes.Size, err
	}
	return min(attributes.Size, extended.Start), nil
}

// RemoveExtendedRange precedes the writes to a file without abandoned ones, so that a crash does not undo those below the size.
func RemoveExtendedRange(ctx context.Context, fileSystem *client.FileSystem, number uint64) error {
	if extended, err := fileSystem.GetExtendedRange(ctx, number); extended.IsEmpty() {
		return err
	}
	if err := fileSystem.RemoveXattrAt(ctx, number, "", inode.ExtendedXattr); !errors.Is(err, syscall.ENODATA) {
		return err
	}
	return nil
}
