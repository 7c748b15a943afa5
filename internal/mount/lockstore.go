package mount

import (
	"context"
	"log/slog"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/mount/lockfile"
	"github.com/mulberry-render-works/rangefs/internal/mount/serverlock"
)

// formerLockTimeout bounds the delay of a mount by the release of its predecessors' locks, or by its first statfs(2) of the storage.
// Either then continues.
const formerLockTimeout = 5 * time.Second

// openLockStore follows the opening of the store. ctx is that of the tasks.
func (m *Mount) openLockStore(ctx context.Context, logger *slog.Logger) {
	f := m.fileSystem
	if !f.store.IsBucket() {
		f.directory, f.lockStore = f.store.Directory(), lockfile.Directory(f.store.Directory())
		select {
		case <-f.startSpaceQuery():
		case <-time.After(formerLockTimeout):
		}
		return
	}
	table, released := serverlock.New(m.client, f.root.WithoutSnapshot(), f.store.Store, serverlock.DescribeMount(m.mountPoint), logger), make(chan struct{})
	f.lockStore = table
	m.tasks.Go(func() {
		defer close(released)
		table.ReleaseEndedMounts(ctx)
	})
	select {
	case <-released:
	case <-time.After(formerLockTimeout):
	}
}

// closeLockStore ends the locks of programs that have outlived the mount. Those on the storage end with the process.
func (f *fileSystem) closeLockStore(ctx context.Context, isCommitted bool) error {
	if table, isTable := f.lockStore.(*serverlock.Table); isTable {
		return table.Close(ctx, isCommitted)
	}
	return nil
}
