package mount

import (
	"context"
	"errors"
	"fmt"
	"syscall"
)

var errUnstored = fmt.Errorf("the file was imported without its contents: %w", errContentsMissing)

// requireStored fails with errUnstored if a locked file was imported and has not been truncated to size 0 since.
func (f *fileSystem) requireStored(ctx context.Context, file *openFile) (layout []byte, err error) {
	// The layout is read again after the range, because another mount may complete the truncation in between.
	for isRangeRead := false; ; isRangeRead = true {
		if layout, err = f.root.GetLayoutAt(ctx, file.number, ""); err != nil {
			return nil, ignoreStale(err) // The kernel's retry may open a file that has just been replaced.
		}
		if isUnstored, err := f.store.IsUnstored(ctx, f.root, file.number, layout); !isUnstored {
			return layout, ignoreStale(err)
		}
		if isRangeRead {
			return nil, fmt.Errorf("inode %d: %w", file.number, errUnstored)
		}
		if err := f.completeTruncationToZero(ctx, file); err != nil {
			return nil, err
		}
	}
}

// completeTruncationToZero replaces the content file of a locked file if the API has discarded all of it.
func (f *fileSystem) completeTruncationToZero(ctx context.Context, file *openFile) error {
	discarded, err := f.root.GetDiscarded(ctx, file.number)
	if !discarded.IsEmpty() && discarded.Start == 0 {
		err = f.lockSize(ctx, file, syscall.F_WRLCK, func() error { return f.store.EraseDiscarded(ctx, f.root, file.number) })
	}
	if errors.Is(err, syscall.EROFS) {
		return nil
	}
	return err
}
