package mount

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/mount/contents"
)

// Every change of a content file or of a size is made under the inode's size lock. See journal/size-protocol.md.

// maxLockedWait bounds the time for which a change that waits for the size lock delays the other calls on its file.
const maxLockedWait = 250 * time.Millisecond

// handoverTimeout bounds the wait for the lock of a file by a change that has the size lock.
const handoverTimeout = 10 * time.Millisecond

var (
	errSizeLockBusy    = errors.New("the size lock was not free within maxLockedWait")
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
	file.sizeLockType = lockType
	file.sizeLock, err = f.waitForSizeLock(ctx, file.number, lockType)
	return err
}

func (f *fileSystem) waitForSizeLock(ctx context.Context, number uint64, lockType int16) (*contents.File, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(f.shutdown.aborted, cancel)()
	if f.timeout > 0 {
		ctx, cancel = context.WithTimeoutCause(ctx, f.timeout, errSizeLockTimeout)
		defer cancel()
	}
	return f.store.LockSize(ctx, number, lockType)
}

// tryLockSize is lockSize, but fails with errSizeLockBusy after maxLockedWait. It is for the action of lockFileForChange.
func (f *fileSystem) tryLockSize(ctx context.Context, file *openFile, lockType int16, action func() error) error {
	if file.sizeLock == nil {
		waitContext, cancel := context.WithTimeoutCause(ctx, maxLockedWait, errSizeLockBusy)
		defer cancel()
		if err := f.acquireSizeLock(waitContext, file, lockType); err != nil {
			return err
		}
	}
	return f.lockSize(ctx, file, lockType, action)
}

// lockFileForChange is lockFile. After errSizeLockBusy it waits for the size lock with the file unlocked, and repeats action.
func (f *fileSystem) lockFileForChange(ctx context.Context, number uint64, lockType int16, action func(file *openFile) error) error {
	err := f.lockFile(ctx, number, action)
	for errors.Is(err, errSizeLockBusy) {
		lock, waitError := f.waitForSizeLock(ctx, number, lockType)
		if waitError != nil {
			return waitError
		}
		// A commit may have locked the file, and wait for the size lock.
		waitContext, cancel := context.WithTimeout(ctx, handoverTimeout)
		_ = f.lockFile(waitContext, number, func(file *openFile) error {
			if file.sizeLock == nil {
				// Only releaseSizeLock closes it, since a splitAppend keeps it after action.
				file.sizeLock, file.sizeLockType, lock = lock, lockType, nil
			}
			file.sizeLockCount++
			defer file.releaseSizeLock()
			err = action(file)
			return nil
		})
		cancel()
		if lock != nil {
			lock.Close()
		}
		if errors.Is(err, errSizeLockBusy) {
			err = f.lockFile(ctx, number, action)
		}
	}
	return err
}

func (file *openFile) releaseSizeLock() {
	if file.sizeLockCount--; file.sizeLockCount == 0 && file.sizeLock != nil {
		file.sizeLock.Close()
		file.sizeLock = nil
	}
}

// beginWrites precedes each change of the contents, within lockSize.
func (f *fileSystem) beginWrites(ctx context.Context, file *openFile, content *contents.File, hasXattrs bool) error {
	if file.dirtyLock != nil {
		return nil
	}
	if err := f.store.CheckCommittedTime(ctx, f.root, file.number, content); err != nil {
		return err
	}
	isAbandoned, err := f.store.HasBytesToErase(ctx, f.root, file.number, content)
	if isAbandoned {
		return errDiscardPending
	}
	if err == nil && hasXattrs {
		err = ignoreStale(contents.RemoveExtendedRange(ctx, f.root, file.number))
	}
	if err == nil {
		file.dirtyLock, err = f.store.BeginWrites(ctx, file.number, content)
	}
	if err != nil {
		return err
	}
	if err = f.store.ClearFutureTime(ctx, f.root, file.number, content); err != nil {
		f.store.EndWrites(ctx, file.number, content, file.dirtyLock, 0)
		file.dirtyLock = nil
	}
	return err
}
