package contents

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// Each commit stores the modification time of the content file in the layout, so a content file with an earlier time lacks
// committed writes. See journal/bug-rolled-back-data-directory.md.

// ErrStaleContents means that a content file is from before the last commit of its inode.
var ErrStaleContents = errors.New("its content file lacks committed writes, as in a data directory that was rolled back or " +
	"copied too early. Replace the file; or, to accept the former contents, touch the content file")

// IsMismatch reports whether err refuses a content file that is older or newer than its inode.
func IsMismatch(err error) bool {
	return errors.Is(err, ErrStaleContents) || errors.Is(err, ErrNewerThanDump)
}

// timedLayout holds the fields that follow Layout. They are zero before the first commit.
type timedLayout struct {
	// modifyTime is in Unix nanoseconds of the storage's clock.
	modifyTime int64
	// adoptionGeneration is that of the claim at the commit.
	adoptionGeneration uint64
	sample             contentSample
}

func (l timedLayout) encode() []byte {
	layout := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte(Layout), uint64(l.modifyTime)), l.sample.checksum)
	return binary.AppendUvarint(binary.AppendUvarint(layout, l.sample.size), l.adoptionGeneration)
}

// decodeTimedLayout returns the zero value for any other layout.
func decodeTimedLayout(layout []byte) timedLayout {
	if fields, found := bytes.CutPrefix(layout, []byte(Layout)); found && len(fields) > 12 {
		size, length := binary.Uvarint(fields[12:])
		generation, _ := binary.Uvarint(fields[12+max(length, 0):])
		sample := contentSample{size, binary.BigEndian.Uint32(fields[8:])}
		if decoded := (timedLayout{int64(binary.BigEndian.Uint64(fields)), generation, sample}); bytes.Equal(decoded.encode(), layout) {
			return decoded
		}
	}
	return timedLayout{}
}

// IsStoredLayout reports whether layout marks an inode whose contents are in a Store.
func IsStoredLayout(layout []byte) bool {
	return string(layout) == Layout || decodeTimedLayout(layout).modifyTime != 0
}

// isForeignLayout reports whether layout belongs to another data layer.
func isForeignLayout(layout []byte) bool {
	return !IsStoredLayout(layout) && decodeImportTime(layout).IsZero()
}

// compareStoredTime returns the sign of storedTime - committedTime in the precision of storedTime, since a copy may drop digits.
func compareStoredTime(storedTime, committedTime int64) int {
	precision := int64(time.Second)
	for storedTime%precision != 0 {
		precision /= 10
	}
	return cmp.Compare(storedTime, committedTime-committedTime%precision)
}

// getModifyTime returns the time on the storage, and not one that this host has cached.
func (f *File) getModifyTime() (int64, error) {
	var status unix.Statx_t
	err := unix.Statx(f.descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_MTIME, &status)
	return time.Unix(status.Mtime.Sec, int64(status.Mtime.Nsec)).UnixNano(), err
}

// AddCommittedTime adds the layout with the present time of content to change. It syncs content first: a time that a power
// failure could undo would make the earlier, durable bytes unreadable.
func (s *Store) AddCommittedTime(change *client.AttributeChange, content *File) error {
	modifyTime, err := content.getModifyTime()
	if err != nil || modifyTime == 0 || content.hasForeignLayout {
		return err
	}
	if content.syncedTime.Load() != modifyTime {
		if err := content.file.Sync(); err != nil {
			return err
		}
		content.syncedTime.Store(modifyTime)
	}
	size, err := content.GetSize()
	if err != nil {
		return err
	}
	sample, err := content.readSample(size)
	if err != nil {
		return err
	}
	content.committedTime.Store(modifyTime)
	change.Fields |= client.FieldLayout
	change.Layout = timedLayout{modifyTime, s.adoptionGeneration, sample}.encode()
	return nil
}

// commitTruncatedLayout follows Shrink. Only a truncation to size 0 gives contents to an imported inode.
func (s *Store) commitTruncatedLayout(ctx context.Context, fileSystem *client.FileSystem, number, size uint64) error {
	layout, err := fileSystem.GetLayoutAt(ctx, number, "")
	if err != nil || isForeignLayout(layout) || size > 0 && !IsStoredLayout(layout) {
		return err
	}
	content, err := s.Open(number)
	if err != nil {
		return err
	}
	defer content.Close()
	if stored, err := content.file.Stat(); err != nil || stored.Size() > 0 && s.isNewerThanDump(stored) {
		return err // Shrink has kept the later contents, which their own time in the layout would make readable.
	}
	change := client.AttributeChange{Fields: client.FieldLayout | client.FieldOpenForWrite, Layout: []byte(Layout)}
	if err := s.AddCommittedTime(&change, content); err != nil {
		return err
	}
	if _, err = fileSystem.LsetAttrAt(ctx, number, "", change); errors.Is(err, syscall.ENOSPC) && IsStoredLayout(layout) {
		return nil // A server of the first release refuses every layout at its memory limit.
	}
	return err
}

// isLayoutCurrent reports whether the layout of an inode is that of its last commit, as far as the servers have recorded.
func isLayoutCurrent(ctx context.Context, fileSystem *client.FileSystem, number uint64) (bool, error) {
	if _, err := fileSystem.GetXattrAt(ctx, number, "", inode.OutdatedLayoutXattr); !errors.Is(err, syscall.ENODATA) {
		return false, err
	}
	return true, nil
}

// getCommittedTime returns the time in layout, or zero if an adoption has accepted the contents since.
func (s *Store) getCommittedTime(layout []byte) int64 {
	if decoded := decodeTimedLayout(layout); decoded.adoptionGeneration >= s.adoptionGeneration {
		return decoded.modifyTime
	}
	return 0
}

// CheckCommittedTime fails with ErrStaleContents for such a file. It reads the layout only if content is older than the last
// commit that it has seen.
func (s *Store) CheckCommittedTime(ctx context.Context, fileSystem *client.FileSystem, number uint64, content *File) error {
	for {
		committedTime := content.committedTime.Load()
		storedTime, err := content.getModifyTime()
		if err != nil || committedTime == 0 || compareStoredTime(storedTime, committedTime) >= 0 {
			return err
		}
		// After a step of the storage's clock, a write lowers the time until its commit. That writer has made this check.
		if isDirty, _ := s.isInodeLocked(dirtyLockName, number); isDirty {
			return nil
		}
		layout, layoutError := fileSystem.GetLayoutAt(ctx, number, "")
		info, statError := fileSystem.LstatAt(ctx, number, "")
		storedSize, sizeError := content.GetSize()
		if err := cmp.Or(layoutError, statError, sizeError); err != nil || storedSize == 0 && info.Attributes.Size == 0 {
			return err
		}
		if s.getCommittedTime(layout) == committedTime {
			if isCurrent, err := isLayoutCurrent(ctx, fileSystem, number); !isCurrent {
				return err
			}
			return fmt.Errorf("inode %d, stored in %q: %w", number, s.getPath(number), ErrStaleContents)
		}
		content.committedTime.Store(s.getCommittedTime(layout))
	}
}
