package contents

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/clock"
)

// A layout can state how many committed bytes its content file has, which distinguishes a missing end from a hole.
// See journal/bug-short-content-file.md.

const (
	// truncationTimeout bounds the wait for a mount of the first release, which shrinks a content file before it commits the size.
	truncationTimeout      = 2 * time.Second
	truncationPollInterval = 10 * time.Millisecond
)

var errShortContents = errors.New("its content file lacks committed bytes, as after an interrupted copy or a rollback. Copy it again, " +
	"or replace the file; or, to read zeros instead, extend the content file with truncate(1)")

// MarkCommittedSize returns a change from AddCommittedTime with hasCommittedSize in its layout, if the change is conditional.
// An unconditional one could follow a truncation.
func MarkCommittedSize(change client.AttributeChange) client.AttributeChange {
	if decoded := decodeTimedLayout(change.Layout); decoded.sample.size > 0 && (change.ExpectedChangeTime != 0 || change.ExpectedModifyTime != 0) {
		decoded.hasCommittedSize = true
		change.Layout = decoded.encode()
	}
	return change
}

// getCommittedSize returns the committed size in layout, or zero if it has none or an adoption has accepted the contents since.
func (s *Store) getCommittedSize(layout []byte) uint64 {
	if decoded := decodeTimedLayout(layout); decoded.hasCommittedSize && decoded.adoptionGeneration >= s.adoptionGeneration {
		return decoded.sample.size
	}
	return 0
}

// checkCommittedSize fails with errShortContents for such a file. It sends requests only if content is shorter than layout states.
func (s *Store) checkCommittedSize(ctx context.Context, fileSystem *client.FileSystem, number uint64, content *File, layout []byte) error {
	if storedSize, err := content.GetSize(); err != nil || storedSize >= s.getCommittedSize(layout) {
		return err
	}
	for {
		// The reads are of one state of the inode if its attributes are equal before and after them.
		before, beforeError := fileSystem.LstatAt(ctx, number, "")
		minSize, minSizeError := s.fetchMinStoredSize(ctx, fileSystem, number, before.Attributes)
		_ = content.Revalidate() // It fails for a file that was reclaimed.
		storedSize, sizeError := content.GetSize()
		storedTime, timeError := content.getModifyTime()
		after, afterError := fileSystem.LstatAt(ctx, number, "")
		switch err := cmp.Or(beforeError, minSizeError, sizeError, timeError, afterError); {
		case errors.Is(err, syscall.ESTALE):
			return nil
		case err != nil || storedSize >= minSize || storedTime <= s.acceptedTime:
			return err
		case before.Attributes == after.Attributes && time.Since(time.Unix(0, storedTime)).Abs() > truncationTimeout:
			return fmt.Errorf("inode %d, stored in %q with %d of %d bytes: %w", number, s.getPath(number), storedSize, minSize, errShortContents)
		}
		if err := clock.Sleep(ctx, truncationPollInterval); err != nil {
			return err
		}
	}
}

// fetchMinStoredSize returns the size below which no truncation or erasure has shrunk the content file of an inode with attributes.
func (s *Store) fetchMinStoredSize(ctx context.Context, fileSystem *client.FileSystem, number uint64, attributes client.Attributes) (uint64, error) {
	if isCurrent, err := isLayoutCurrent(ctx, fileSystem, number); !isCurrent {
		return 0, err
	}
	layout, layoutError := fileSystem.GetLayoutAt(ctx, number, "")
	end, endError := fetchCommittedEnd(ctx, fileSystem, number, attributes)
	discarded, err := fileSystem.GetDiscarded(ctx, number)
	if !discarded.IsEmpty() {
		end = min(end, discarded.Start)
	}
	return min(end, s.getCommittedSize(layout)), cmp.Or(layoutError, endError, err)
}
