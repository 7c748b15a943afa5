package mount

import (
	"errors"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

// acquireReadLease makes a writable open(2) of path wait between its lookup and its OPEN. The result waits for such a call, runs
// action, and releases the lease.
func acquireReadLease(t *testing.T, path string) (release func(action func())) {
	descriptor := openFile(t, path, os.O_RDONLY).Fd()
	control := func(command, argument int) int {
		result, err := unix.FcntlInt(descriptor, command, argument)
		require.NoError(t, err)
		return result
	}
	control(unix.F_SETLEASE, unix.F_RDLCK)
	control(unix.F_SETOWN, 0) // No process receives SIGIO.
	return func(action func()) {
		harness.WaitUntil(t, "an open(2) waits for the lease", func() bool { return control(unix.F_GETLEASE, 0) == unix.F_UNLCK })
		action()
		control(unix.F_SETLEASE, unix.F_UNLCK)
	}
}

// openWithSignalsBlocked is tryOpen without the restart that a signal causes during the wait for a lease.
func openWithSignalsBlocked(path string, flags int) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var blocked, previous unix.Sigset_t
	blocked.Val[0] = ^blocked.Val[0]
	if err := unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, &previous); err != nil {
		return err
	}
	return errors.Join(tryOpen(path, flags), unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil))
}

func TestRetriedOpenOfChangedAndReplacedFileIsNotStale(t *testing.T) {
	f := startFixture(t)
	m, fileSystem := f.mount(), f.openFileSystem()
	replaceFile := func() {
		_, err := fileSystem.Create(t.Context(), "temporary", 0o644)
		require.NoError(t, err)
		require.NoError(t, fileSystem.Rename(t.Context(), "temporary", "file"))
	}
	replaceFile()
	releaseFirst := acquireReadLease(t, m.Path("file"))
	var group errgroup.Group
	group.Go(func() error { return openWithSignalsBlocked(m.Path("file"), unix.O_WRONLY|unix.O_TRUNC) })
	var releaseSecond func(action func())
	releaseFirst(func() {
		replaceFile()
		releaseSecond = acquireReadLease(t, m.Path("file"))
	})
	releaseSecond(func() {
		// The view of the open file is now newer than the attributes of the retry's lookup.
		require.NoError(t, unix.Chmod(m.Path("file"), 0o600))
		require.NoError(t, tryOpen(m.Path("file"), unix.O_RDONLY|unix.O_NONBLOCK))
		replaceFile()
	})
	require.NoError(t, group.Wait())
}
