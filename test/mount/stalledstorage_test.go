package mount

import (
	"errors"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

// startStallingFixture returns a fixture whose data directory is the mount of another file system, and stall, which stops that mount.
func startStallingFixture(t *testing.T) (_ fixture, stall func() (resume func())) {
	f := startSerialFixture(t)
	f.RequireSuccess("fs", "create", "storage")
	storage := f.StartMount("storage", "--data-dir", t.TempDir())
	f.dataDirectory = storage.Directory
	return f, func() func() {
		storage.Pause()
		resume := sync.OnceFunc(func() { storage.SendSignal(syscall.SIGCONT) })
		t.Cleanup(resume)
		return resume
	}
}

func TestCallsOnStalledStorageTimeOut(t *testing.T) {
	f, stall := startStallingFixture(t)
	m, other := f.mount("--timeout", "3s"), f.mount()
	files := map[string]*os.File{}
	for _, name := range []string{"read", "flock", "extend", "unlock"} {
		writeFile(t, other.Path(name), "pixels")
		files[name] = openFile(t, m.Path(name), os.O_RDWR)
	}
	require.NoError(t, setRangeLock(files["extend"], unix.F_OFD_SETLK, unix.F_RDLCK, 2, 2))
	require.NoError(t, tryFlock(files["unlock"], unix.LOCK_EX))

	resume := stall()
	results := map[string]<-chan error{}
	for name, call := range map[string]func() error{
		"read":   func() error { _, err := files["read"].Read(make([]byte, 1)); return err },
		"flock":  func() error { return unix.Flock(int(files["flock"].Fd()), unix.LOCK_SH) },
		"extend": func() error { return setRangeLock(files["extend"], unix.F_OFD_SETLK, unix.F_WRLCK, 0, 6) },
		"unlock": func() error { return tryFlock(files["unlock"], unix.LOCK_UN) },
	} {
		results[name] = startBlockedCall(t, call)
	}
	for name, result := range results {
		harness.WaitUntil(t, name+" has returned", func() bool { return len(result) > 0 })
		require.ErrorIs(t, <-result, syscall.ETIMEDOUT, name)
	}
	resume()

	// A request of the same mount follows the abandoned one. That has gained nothing, and the unlock has taken effect.
	for _, name := range []string{"flock", "unlock"} {
		require.NoError(t, tryFlock(openFile(t, m.Path(name), os.O_RDWR), unix.LOCK_EX), name)
	}
	contender := openFile(t, m.Path("extend"), os.O_RDWR)
	require.NoError(t, errors.Join(
		setRangeLock(contender, unix.F_OFD_SETLK, unix.F_WRLCK, 0, 2), setRangeLock(contender, unix.F_OFD_SETLK, unix.F_RDLCK, 2, 2),
		setRangeLock(contender, unix.F_OFD_SETLK, unix.F_WRLCK, 4, 2),
	))
	require.ErrorIs(t, setRangeLock(contender, unix.F_OFD_SETLK, unix.F_WRLCK, 2, 2), syscall.EAGAIN)
	requireOpenText(t, "pixels", files["read"])
}

func TestUnmountNeedsNoStorage(t *testing.T) {
	skipUnlessRoot(t)
	f, stall := startStallingFixture(t)
	m := f.mount()
	var expected, actual unix.Statfs_t
	require.NoError(t, unix.Statfs(f.dataDirectory, &expected))
	defer stall()()
	result := make(chan error, 1)
	go func() {
		result <- errors.Join(unix.Statfs(m.Directory, &actual), exec.Command("umount", m.Directory).Run())
	}()
	harness.WaitUntil(t, "umount has returned", func() bool { return len(result) > 0 })
	require.NoError(t, <-result)
	require.Equal(t, expected.Blocks, actual.Blocks)
}

// The first read blocks the goroutine of its request, and the second has one of its own.
func TestReadersOfStalledStorageCanBeKilled(t *testing.T) {
	f, stall := startStallingFixture(t)
	m := f.mount()
	writeFile(t, m.Path("frame"), "pixels")
	file := openFile(t, m.Path("frame"), os.O_RDONLY)
	resume := stall()
	for range 2 {
		command := exec.Command("dd", "count=1")
		command.Stdin = file
		require.NoError(t, command.Start())
		waitUntilBlocked(t, command.Process)
		require.NoError(t, command.Process.Kill())
		result := make(chan error, 1)
		go func() { result <- command.Wait() }()
		harness.WaitUntil(t, "the reader has exited", func() bool { return len(result) > 0 })
		require.ErrorContains(t, <-result, "killed")
	}
	resume()
	requireOpenText(t, "pixels", file)
}

func TestPermissionChangeDuringAStallBlocksNoLookup(t *testing.T) {
	f, stall := startStallingFixture(t)
	m, other := f.mount(), f.openFileSystem()
	require.NoError(t, os.Mkdir(m.Path("shot"), 0o755))
	writeFile(t, m.Path("unrelated"), "")
	directory := openFile(t, m.Path("shot"), os.O_RDONLY)
	getOpenStatus(t, directory)
	// The mount's child process inherits the descriptor of its lock on the store, and must flush that.
	stall()
	require.NoError(t, other.Chmod(t.Context(), "shot", 0o750))
	var status unix.Stat_t
	refreshed := startBlockedCall(t, func() error { return unix.Fstat(int(directory.Fd()), &status) })
	unrelated := startBlockedCall(t, func() error { return unix.Stat(m.Path("unrelated"), new(unix.Stat_t)) })
	harness.WaitUntil(t, "both calls have returned", func() bool { return len(refreshed)+len(unrelated) == 2 })
	require.NoError(t, errors.Join(<-refreshed, <-unrelated))
	require.EqualValues(t, 0o750, status.Mode&0o777)
}
