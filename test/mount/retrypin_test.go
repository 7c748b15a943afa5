package mount

import (
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

// A lookup that follows an ESTALE counts as the kernel's retry, whose OPEN needs the content file.
func TestRetryPinsContentsAcrossPause(t *testing.T) {
	f := startFixture(t)
	m, other := f.mount(), f.mount()
	runScript(t, `cd "$1"; touch deleted; echo text > file`, other.Directory)
	deleted := openFile(t, m.Path("deleted"), unix.O_PATH)
	require.NoError(t, os.Remove(other.Path("deleted")))
	paths, _ := filepath.Glob(filepath.Join(f.dataDirectory, "*", "open.lock"))
	require.Len(t, paths, 1)
	pins := openFile(t, paths[0], os.O_RDONLY)
	isPinned := func() bool {
		lock := unix.Flock_t{Type: unix.F_WRLCK}
		require.NoError(t, unix.FcntlFlock(pins.Fd(), unix.F_OFD_GETLK, &lock))
		return lock.Type == unix.F_RDLCK
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	harness.WaitUntil(t, "the pin of a retry outlasts a pause", func() bool {
		harness.WaitUntil(t, "no file is pinned", func() bool { return !isPinned() })
		require.ErrorIs(t, unix.Fstat(int(deleted.Fd()), &unix.Stat_t{}), syscall.ESTALE)
		require.NoError(t, tryOpen(m.Path("file"), unix.O_PATH))
		m.SendSignal(syscall.SIGSTOP)
		time.Sleep(1200 * time.Millisecond) // It exceeds the duration of the pin.
		m.SendSignal(syscall.SIGCONT)
		for range 10 {
			getStatus(t, m.Directory)
		}
		return isPinned()
	})
	harness.WaitUntil(t, "the pin has ended", func() bool { return !isPinned() })
}
