package mount

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestWritesOutlastErrorsOfTheStorage(t *testing.T) {
	f, storage := startFaultyFixture(t)
	m, observer := f.mount("--timeout", "2s"), f.mount()
	file := openFile(t, m.Path("frame"), os.O_CREATE|os.O_WRONLY)
	storage.writeErrno.Store(uintptr(syscall.EIO))
	writeAt(t, file, "pix", 0)
	require.ErrorIs(t, file.Sync(), syscall.ETIMEDOUT)
	writeAt(t, file, "els", 3)
	storage.writeErrno.Store(0)
	harness.WaitUntil(t, "the writes are committed", func() bool { return getStatus(t, observer.Path("frame")).Size == 6 })
	require.NoError(t, file.Close())
	requireText(t, "pixels", observer.Path("frame"))
	require.Contains(t, m.ReadLog(), "its writes stay buffered")
}

func TestTerminationOutlastsAShortOutageOfTheStorage(t *testing.T) {
	if runInChildProcess(t) { // A child of another test would flush the file, and so wait until the outage ends.
		return
	}
	f := startFixture(t)
	m, movedPath := f.mount(), t.TempDir()+"/moved"
	file := openFile(t, m.Path("frame"), os.O_CREATE|os.O_WRONLY)
	require.NoError(t, os.Rename(f.dataDirectory, movedPath))
	writeAt(t, file, "pixels", 0)
	time.AfterFunc(7*time.Second, func() { _ = os.Rename(movedPath, f.dataDirectory) }) // It exceeds both waits of the mount.
	require.Zero(t, m.Stop(syscall.SIGTERM))
	requireText(t, "pixels", f.mount().Path("frame"))
}

func TestLocksLeaveDescriptorsForContents(t *testing.T) {
	const descriptorLimit = 1024
	if runInChildProcess(t) { // Each child of another test would flush all of its files.
		return
	}
	m := startFixture(t).mount()
	require.NoError(t, unix.Prlimit(m.GetProcessID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}, nil))
	var locked []*os.File
	for index := range descriptorLimit / 2 {
		file := openFile(t, m.Path(fmt.Sprint(index)), os.O_CREATE|os.O_RDWR)
		if err := tryFlock(file, syscall.LOCK_EX); err != nil {
			require.ErrorIs(t, err, syscall.ENOLCK)
		} else {
			locked = append(locked, file)
		}
	}
	require.Len(t, locked, 308, "4/5 of 3/8 of the limit")
	writeFile(t, m.Path("frame"), "pixels")
	requireText(t, "pixels", m.Path("frame"))
	require.NotContains(t, m.ReadLog(), "too many open files")
	require.NoError(t, tryFlock(locked[0], syscall.LOCK_UN))
	require.NoError(t, tryFlock(openFile(t, m.Path("frame"), os.O_RDWR), syscall.LOCK_EX))
}

// The directory below the mount point has everything that the export had at first.
func TestMountWithoutACopiedExportIsRefused(t *testing.T) {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	m := f.mount()
	writeFile(t, m.Path("frame"), "pixels")
	require.Zero(t, m.Stop(syscall.SIGTERM))
	mountPoint, export := filepath.Dir(filepath.Dir(f.listObjects(0)[0])), t.TempDir()
	require.NoError(t, os.CopyFS(export, os.DirFS(mountPoint)))
	require.NoError(t, unix.Mount(export, mountPoint, "", unix.MS_BIND, ""))
	unmount := sync.OnceFunc(func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
	t.Cleanup(unmount)
	requireText(t, "pixels", f.mount().Path("frame"))
	unmount()
	require.Contains(t, f.RequireMountFailure(fileSystemName, "--data-dir", f.dataDirectory), "mount its export")
}
