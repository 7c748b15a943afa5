package mount

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/contents"
)

// Every change of a content file or of a size is made under the inode's size lock. See journal/size-protocol.md.

var (
	errSizeLockTimeout = fmt.Errorf("another mount holds the size lock of the file: %w", client.ErrUnavailable)
	// errDiscardPending means that the inode has a discarded range or abandoned writes, which must be erased first, or has
	// changed since a commit read it.
	errDiscardPending = errors.New("a truncation is incomplete")
)

// lockSize calls action with the size lock of a locked file, in mode lockType or exclusively. While action fails with
// errDiscardPending, it erases the discarded range and calls action again.
func (f *fileSystem) lockSize(ctx context.Context, file *openFile, lockType int16, action func() error) error {
	if file.sizeLock == nil {
		if err := f.acquireSizeLock(ctx, file, lockType); err != nil {
			return err
		}
	}
	file.sizeLockCount++
	defer file.releaseSizeLock()
	for {
		if err := action(); !errors.Is(err, errDiscardPending) {
			return err
		}
		if file.sizeLockType != syscall.F_WRLCK {
			file.sizeLock.Close() // Two mounts that upgrade in place would deadlock.
			if err := f.acquireSizeLock(ctx, file, syscall.F_WRLCK); err != nil {
				return err
			}
		}
		if err := f.store.EraseDiscarded(ctx, f.root, file.number); err != nil {
			return err
		}
		if err := f.store.EraseAbandoned(ctx, f.root, file.number); err != nil {
			return err
		}
	}
}

func (f *fileSystem) acquireSizeLock(ctx context.Context, file *openFile, lockType int16) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(f.shutdown.aborted, cancel)()
	if f.timeout > 0 {
		ctx, cancel = context.WithTimeoutCause(ctx, f.timeout, errSizeLockTimeout)
		defer cancel()
	}
	file.sizeLockType = lockType
	file.sizeLock, err = f.store.LockSize(ctx, file.number, lockType)
	return err
}

func (file *openFile) releaseSizeLock() {
	if file.sizeLockCount--; file.sizeLockCount == 0 && file.sizeLock != nil {
		file.sizeLock.Close()
		file.sizeLock = nil
	}
}

// beginWrites precedes each change of the contents, within lockSize.
func (f *fileSystem) beginWrites(ctx context.Context, file *openFile, content *contents.File) error {
	if file.dirtyLock != nil {
		return nil
	}
	isAbandoned, err := f.store.HasAbandonedWrites(file.number, content)
	if isAbandoned {
		return errDiscardPending
	}
	if err == nil {
		file.dirtyLock, err = f.store.BeginWrites(ctx, file.number, content)
	}
	return err
}
