package mount

import (
	"context"

	"github.com/mulberry-render-works/rangefs/client"
)

// The Go API can shrink a file without its contents. The servers then record the discarded range, which readers
// mask and the next writer erases. See journal/mount-data-layer.md.

// maxWrittenRanges bounds openFile.written. A write that finds it full commits first.
const maxWrittenRanges = 4096

// recordWrite notes a range of a locked file that an erasure must keep.
func (f *fileSystem) recordWrite(ctx context.Context, file *openFile, written client.ByteRange) error {
	if count := len(file.written); count > 0 && file.written[count-1].End == written.Start {
		file.written[count-1].End = written.End
		return nil
	}
	if len(file.written) >= maxWrittenRanges {
		if _, _, err := f.commitFile(ctx, file); err != nil {
			return err
		}
		file.isDirty.Store(true)
	}
	file.written = append(file.written, written)
	return nil
}

// eraseDiscarded precedes the first write to a locked file after a commit.
func (f *fileSystem) eraseDiscarded(ctx context.Context, file *openFile) error {
	discarded, err := f.root.GetDiscarded(ctx, file.number)
	if err != nil || discarded.IsEmpty() {
		return err
	}
	return f.store.EraseDiscarded(ctx, f.root, file.number, nil)
}

// getDiscarded returns the range of an open file that reads as zeros. It asks the server only if the file may
// have had one when it was opened, and then each time, since a writer may have erased and rewritten it.
func (f *fileSystem) getDiscarded(ctx context.Context, file *openFile) (discarded client.ByteRange, err error) {
	checkCount := file.pendingDiscardChecks.Load()
	if checkCount == 0 {
		return discarded, nil
	}
	if discarded, err = f.root.GetDiscarded(ctx, file.number); err == nil && !discarded.IsEmpty() && file.isDirty.Load() {
		// The range must not hide this mount's writes. Their commit erases the rest of it.
		_, _, err = f.commitInode(ctx, file.number)
		return client.ByteRange{}, err
	}
	if err == nil && discarded.IsEmpty() {
		file.pendingDiscardChecks.CompareAndSwap(checkCount, 0)
	}
	return discarded, err
}

// clearRange zeroes the part of buffer, which starts at offset, that lies in cleared.
func clearRange(buffer []byte, offset uint64, cleared client.ByteRange) {
	if start, end := max(cleared.Start, offset), min(cleared.End, offset+uint64(len(buffer))); start < end {
		clear(buffer[start-offset : end-offset])
	}
}
