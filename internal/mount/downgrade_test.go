package mount

import (
	"context"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/mount/lockfile"
)

// observedOwner calls observe in place of the wait for a partition.
type observedOwner struct {
	lockfile.Owner
	observe func()
}

func (o observedOwner) SetRange(context.Context, lockfile.Range) error {
	o.observe()
	return nil
}

// A publisher that waits for the mutex would block every later unlock of the mount.
func TestDowngradeInProgressBlocksNoPublication(t *testing.T) {
	var f fileSystem
	held, in := lockRecord{FileLock: fuse.FileLock{Typ: syscall.F_WRLCK, End: 9}, number: 2, owner: lockOwner{id: 1}}, new(fuse.LkIn)
	awaited, downgrade := held, held
	awaited.number, downgrade.Typ = 3, syscall.F_RDLCK
	f.locks.applyRequest(held)
	require.False(t, f.locks.addWaiter(in, awaited))
	require.NotNil(t, f.locks.encodeWait(in))
	require.NoError(t, f.setLock(t.Context(), observedOwner{observe: func() {
		require.True(t, f.locks.publication.TryLock())
		defer f.locks.publication.Unlock()
		require.Nil(t, f.locks.encodeWait(in), "a wait names a lock that may have ended")
	}}, downgrade))
	require.NotNil(t, f.locks.encodeWait(in))
}
