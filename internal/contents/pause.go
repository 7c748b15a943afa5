package contents

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
)

// WritePause keeps every mount from changing or removing a content file, so that a copy of the store matches a dump.
// See journal/bug-no-copy-matches-a-dump.md.
type WritePause struct {
	store *Store
	locks []*File
}

// OpenClaimedStore opens the current store of fileSystem, which a writable mount must have claimed, and changes nothing.
// fileSystem must have the credentials of root.
func OpenClaimedStore(ctx context.Context, cluster *client.Client, fileSystem *client.FileSystem, dataDirectory string) (*Store, error) {
	owner, ownerError := fetchOwnerID(ctx, cluster, fileSystem)
	published, err := fetchRootRecord[claim](ctx, fileSystem, ClaimXattr)
	if err := errors.Join(ownerError, err); err != nil {
		return nil, err
	}
	if published.Owner != owner {
		return nil, fmt.Errorf("file system %q needs a writable mount of this release with --data-dir first", fileSystem.Name())
	}
	if _, err := fileSystem.GetXattr(ctx, "/", StoreIDXattr); err != nil {
		return nil, err // OpenStore would register an id.
	}
	store, err := OpenStore(ctx, cluster, fileSystem, dataDirectory, true)
	if err != nil {
		return nil, err
	}
	return store, store.Claim(ctx, cluster, fileSystem, "")
}

// PauseWrites waits for up to timeout for the writes in progress. The caller must call Resume.
func (s *Store) PauseWrites(ctx context.Context, timeout time.Duration) (*WritePause, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("%w: a mount still holds it after %v", client.ErrUnavailable, timeout))
	defer cancel()
	pause := &WritePause{store: s}
	err := pause.lockAllInodes(ctx, pinLockName, syscall.F_RDLCK)
	if err == nil {
		err = pause.lockAllInodes(ctx, sizeLockName, syscall.F_WRLCK)
	}
	if err != nil {
		pause.Resume()
		return nil, fmt.Errorf("pause the writes to %q: %w", s.directory, err)
	}
	return pause, nil
}

// lockAllInodes takes the free ranges of the lock file name first, since a wait for the whole file would starve.
func (p *WritePause) lockAllInodes(ctx context.Context, name string, lockType int16) error {
	file, err := openFile(filepath.Join(p.store.directory, name), os.O_RDWR)
	if err != nil {
		return err
	}
	p.locks = append(p.locks, file)
	var busyLocks []syscall.Flock_t
	for stack := []syscall.Flock_t{{Type: lockType, Len: math.MaxInt64}}; len(stack) > 0; {
		lock := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		switch err, half := file.SetRangeLock(lock), lock.Len/2; {
		case err == nil:
		case !errors.Is(err, syscall.EAGAIN):
			return err
		case half == 0:
			busyLocks = append(busyLocks, lock)
		default:
			stack = append(stack, syscall.Flock_t{Type: lockType, Start: lock.Start, Len: half},
				syscall.Flock_t{Type: lockType, Start: lock.Start + half, Len: lock.Len - half})
		}
	}
	for _, lock := range busyLocks {
		result := make(chan error, 1)
		go func() { result <- file.waitForRangeLock(lock) }()
		select {
		case err = <-result:
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
		if err != nil {
			return fmt.Errorf("lock inode %d in %s: %w", lock.Start, name, err)
		}
	}
	return nil
}

// PrepareCopy follows DumpClock.RecordCut. It stops the changes of the owner record, and returns a time of the storage that
// separates the writes before the pause from those after it.
func (p *WritePause) PrepareCopy(ctx context.Context, timeout time.Duration) (time.Time, error) {
	lockContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	lock, err := p.store.acquireLock(lockContext)
	if err != nil {
		return time.Time{}, fmt.Errorf("lock %s in %q: %w", leftoverLockName, p.store.directory, err)
	}
	p.locks = append(p.locks, lock)
	nextSecond, err := p.store.waitForNextSecond(ctx)
	return time.Unix(0, nextSecond-1), err
}

// Resume ends the pause. It is idempotent.
func (p *WritePause) Resume() {
	for _, lock := range p.locks {
		lock.Close()
	}
	p.locks = nil
}
