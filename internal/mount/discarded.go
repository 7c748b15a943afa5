package mount

import (
	"context"
	"errors"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
)

// A truncation commits the size before the contents shrink, and the Go API never shrinks them. The servers record the
// discarded range, which readers mask and the next writer erases. See journal/size-protocol.md.

// getDiscarded returns the range of an open file that reads as zeros. It asks the server only if the file may
// have had one when it was opened, and then each time, since a writer may have erased and rewritten it.
func (f *fileSystem) getDiscarded(ctx context.Context, file *openFile) (discarded client.ByteRange, err error) {
	checkCount := file.pendingDiscardChecks.Load()
	attributes := file.lastAttributes.Load()
	if checkCount == 0 {
		return discarded, nil
	}
	discarded, err = f.root.GetDiscarded(ctx, file.number)
	if err == nil && f.store != nil {
		var abandoned client.ByteRange
		if abandoned, err = f.store.FindAbandonedRange(ctx, f.root, file.number, file.contents.Load()); !abandoned.IsEmpty() {
			discarded = abandoned.MergeRange(discarded)
		}
	}
	if errors.Is(err, syscall.ESTALE) && file.hasIntactContents() {
		return discarded, nil
	}
	if err == nil && discarded.IsEmpty() {
		file.intactAttributes.Store(attributes)
		file.pendingDiscardChecks.CompareAndSwap(checkCount, 0)
	}
	return discarded, err
}

// isKnownIntact reports whether the file had no discarded range when it had its last attributes.
func (file *openFile) isKnownIntact() bool {
	last, intact := file.lastAttributes.Load(), file.intactAttributes.Load()
	return last != nil && (!last.HasXattrs || intact != nil && *intact == *last)
}

// hasIntactContents is isKnownIntact, but ignores later changes other than writes and truncations, such as a rename.
func (file *openFile) hasIntactContents() bool {
	last, intact := file.lastAttributes.Load(), file.intactAttributes.Load()
	return file.isKnownIntact() || last != nil && intact != nil && intact.Size == last.Size && intact.ModifyTime == last.ModifyTime
}
