package mount

import (
	"context"

	"github.com/mulberry-render-works/rangefs/client"
)

// A truncation commits the size before the contents shrink, and the Go API never shrinks them. The servers record the
// discarded range, which readers mask and the next writer erases. See journal/size-protocol.md.

// getDiscarded returns the range of an open file that reads as zeros. It asks the server only if the file may
// have had one when it was opened, and then each time, since a writer may have erased and rewritten it.
func (f *fileSystem) getDiscarded(ctx context.Context, file *openFile) (discarded client.ByteRange, err error) {
	checkCount := file.pendingDiscardChecks.Load()
	if checkCount == 0 {
		return discarded, nil
	}
	if discarded, err = f.root.GetDiscarded(ctx, file.number); err == nil && discarded.IsEmpty() {
		file.pendingDiscardChecks.CompareAndSwap(checkCount, 0)
	}
	return discarded, err
}
