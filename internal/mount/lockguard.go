package mount

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/mount/lockfile"
)

// lockGuard keeps the commits of a file from applying after this mount has lost a lock on it. The committer uses it, so the lock of
// the file cannot guard it.
type lockGuard struct {
	mutex sync.Mutex
	// owners are those that hold a lock, in the order of their first grants.
	owners []lockfile.Owner
	// slot is held from the first exclusive lock, or the first commit under a shared one, until no lock remains.
	slot *lockfile.WriterSlot
	// loss also stays until then.
	loss error
}

// recordGrant follows the grant of a lock to owner.
func (f *fileSystem) recordGrant(file *openFile, owner lockfile.Owner, isExclusive bool) {
	g := &file.lockGuard
	g.mutex.Lock()
	if !slices.Contains(g.owners, owner) {
		g.owners = append(g.owners, owner)
	}
	g.mutex.Unlock()
	file.contents.Load().SetLockVerifier(func(ctx context.Context) error { return f.verifyLocks(ctx, file) })
	if isExclusive {
		f.acquireWriterSlot(file)
	}
}

// removeOwner precedes the Close of owner.
func (g *lockGuard) removeOwner(owner lockfile.Owner) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.owners = slices.DeleteFunc(g.owners, func(other lockfile.Owner) bool { return other == owner }); len(g.owners) == 0 {
		g.slot.Release()
		g.slot, g.loss = nil, nil
	}
}

// checkGrant refuses further locks on a file until the programs have released those that were lost.
func (g *lockGuard) checkGrant() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.loss != nil {
		return fmt.Errorf("%w: %w", syscall.ENOLCK, g.loss)
	}
	return nil
}

// acquireWriterSlot makes the next holder of a lock replace the version if this mount crashes or loses its locks. In the servers,
// the release of a mount's locks does that.
func (f *fileSystem) acquireWriterSlot(file *openFile) {
	g := &file.lockGuard
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.slot != nil || len(g.owners) == 0 || f.isReadOnly.Load() || f.store.IsBucket() {
		return
	}
	lock, err := f.openLockFile(file)
	if err == nil {
		g.slot, err = lock.(*lockfile.File).AcquireSlot()
	}
	if err != nil { // A program may need the lock to free the space that the slot lacks.
		f.logger.Warn("the next holder of a lock would not notice a crash of this mount", "inode", file.number, "error", err)
	}
}

// verifyLocks precedes each attempt of a commit under a lock. A loss affects all locks that exist then, so the oldest shows it.
func (f *fileSystem) verifyLocks(ctx context.Context, file *openFile) error {
	f.acquireWriterSlot(file)
	g := &file.lockGuard
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for g.loss == nil && len(g.owners) > 0 {
		owner, slot := g.owners[0], g.slot
		g.mutex.Unlock()
		err := owner.Verify(ctx)
		if err == nil && slot != nil {
			err = slot.Verify()
		}
		switch g.mutex.Lock(); {
		case len(g.owners) == 0 || g.owners[0] != owner: // An unlock has closed its descriptor.
		case errors.Is(err, lockfile.ErrLost):
			g.loss = err
		default:
			return err
		}
	}
	if g.loss != nil {
		return fmt.Errorf("%w: %w", syscall.EIO, g.loss)
	}
	return nil
}
