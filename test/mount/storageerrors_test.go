package mount

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	gofuse "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestFirstLockSurvivesCreateConflictOfStorage(t *testing.T) {
	f, storage := startFaultyFixture(t)
	file, contender := openFile(t, f.mount().Path("lock"), os.O_CREATE), openFile(t, f.mount().Path("lock"), os.O_RDONLY)
	storage.hasCreateConflicts.Store(true)
	require.NoError(t, tryFlock(file, syscall.LOCK_EX))
	require.ErrorIs(t, tryFlock(contender, syscall.LOCK_SH), syscall.EAGAIN)
}

func TestStorageErrorsReachTheWriter(t *testing.T) {
	f, storage := startFaultyFixture(t)
	path, otherPath := f.mount().Path("log"), f.mount().Path("log")
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG} {
		writeFile(t, path, "old")
		file := openFile(t, path, os.O_RDWR)
		mapping := mapFile(t, file, 3)
		storage.writeErrno.Store(uintptr(errno))
		mapping[0] = 'O'
		syncError, appendError := file.Sync(), writeDurably(otherPath, os.O_APPEND, "lost")
		storage.writeErrno.Store(0)
		require.ErrorIs(t, syncError, errno)
		require.ErrorIs(t, appendError, errno)
		require.Error(t, file.Close())
		require.NoError(t, errors.Join(writeDurably(otherPath, os.O_APPEND, "new"), compareText(t, "oldnew", otherPath), os.Remove(path)))
	}
}

func TestOpenDropsPagesOfFailedWriteback(t *testing.T) {
	f, storage := startFaultyFixture(t)
	path := f.mount().Path("file")
	writeFile(t, path, "old")
	file := openFile(t, path, os.O_RDWR)
	storage.writeErrno.Store(uintptr(syscall.ENOSPC))
	copy(mapFile(t, file, 3), "new")
	err := file.Sync()
	storage.writeErrno.Store(0)
	require.ErrorIs(t, err, syscall.ENOSPC)
	text, err := readWithSendfile(t, openFile(t, path, os.O_RDONLY))
	require.NoError(t, err)
	require.Equal(t, "old", text)
}

func TestDamagedObjectFailsRead(t *testing.T) {
	f := startFixture(t)
	writer := f.mount()
	damages := map[string]func(path string) error{
		"missing": os.Remove,
		"short":   func(path string) error { return os.Truncate(path, 3) },
		"flipped": func(path string) error { return writeDurably(path, 0, "P") },
	}
	for name, damage := range damages {
		writeFile(t, writer.Path(name), "pixels")
		require.NoError(t, damage(f.listObjects(getStatus(t, writer.Path(name)).Ino)[0]))
	}
	m := f.mount()
	for name := range damages {
		requireUnreadable(t, m.Path(name))
		for _, size := range []int64{3, 9} {
			require.NoError(t, os.Truncate(m.Path(name), size))
			requireUnreadable(t, m.Path(name))
		}
		writeFile(t, m.Path(name), "new")
		requireText(t, "new", writer.Path(name))
	}
}

// startSmallStorageFixture returns a fixture whose data directory holds 64 KiB.
func startSmallStorageFixture(t *testing.T) fixture {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	require.NoError(t, unix.Mount("tmpfs", f.dataDirectory, "tmpfs", 0, "size=64k"))
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(f.dataDirectory, unix.MNT_DETACH)) })
	return f
}

// mapFile returns a shared, writable mapping that lasts until the test ends.
func mapFile(t *testing.T, file *os.File, length int) []byte {
	mapping, err := unix.Mmap(int(file.Fd()), 0, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, unix.Munmap(mapping)) })
	return mapping
}

func TestFullStorageFailsCloseAndKeepsTheFile(t *testing.T) {
	path := startSmallStorageFixture(t).mount().Path("log")
	writeFile(t, path, "old")
	require.ErrorIs(t, writeDurably(path, os.O_APPEND, strings.Repeat("x", 100_000)), syscall.ENOSPC)
	require.NoError(t, errors.Join(os.Truncate(path, 4), writeDurably(path, os.O_APPEND, "new")))
	requireText(t, "old\x00new", path)
}

func TestWriterLearnsOfLostMappedWrites(t *testing.T) {
	const size = 1 << 20
	path := startSmallStorageFixture(t).mount().Path("file")
	writer := openFile(t, path, os.O_CREATE|os.O_RDWR)
	require.NoError(t, writer.Truncate(size))
	copy(mapFile(t, writer, size), bytes.Repeat([]byte("x"), size))
	_ = tryOpen(path, os.O_RDONLY) // Its close takes the kernel's error.
	require.ErrorIs(t, writer.Close(), syscall.ENOSPC)
}

// mountOnCachingStorage starts a mount whose view of the data directory drops its cached pages only in open(2).
func (f fixture) mountOnCachingStorage(t *testing.T) (path string) {
	root, err := gofuse.NewLoopbackRoot(f.dataDirectory)
	require.NoError(t, err)
	f.dataDirectory = t.TempDir()
	_, err = gofuse.Mount(f.dataDirectory, root, &gofuse.Options{MountOptions: fuse.MountOptions{
		DirectMountStrict: true, DisabledCapabilities: fuse.CAP_AUTO_INVAL_DATA | fuse.CAP_PASSTHROUGH,
	}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Unmount(f.dataDirectory, unix.MNT_DETACH)) })
	return f.mount().Path("file")
}

func TestCachingStorageIsRevalidated(t *testing.T) {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	path, otherPath := f.mountOnCachingStorage(t), f.mountOnCachingStorage(t)
	writeFile(t, path, "abc")
	file, data := openFile(t, path, os.O_RDWR), make([]byte, 3)
	for _, expected := range []string{"def", "ghi"} {
		require.NoError(t, writeDurably(otherPath, 0, expected))
		require.NoError(t, tryFlock(file, syscall.LOCK_EX))
		_, err := file.ReadAt(data, 0)
		require.NoError(t, err)
		assert.Equal(t, expected, string(data))
		require.NoError(t, tryFlock(file, syscall.LOCK_UN))
	}
	mapping := mapFile(t, file, 3)
	require.NoError(t, storeInMapping(mapping[2:], []byte("I"))) // The page fault waits for the storage, which this process serves.
	require.NoError(t, writeDurably(otherPath, 0, "G"))
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	requireText(t, "GhI", otherPath)
}

func TestStatusAndMetricsShowLostStorage(t *testing.T) {
	if runInChildProcess(t) { // A child of another test would flush the file, and so wait until the outage ends.
		return
	}
	f := startFixture(t)
	m, movedPath := f.mount("--http-listen", "127.0.0.1:0"), t.TempDir()+"/moved"
	writeFile(t, m.Path("frame"), "pixels")
	isReported := func() bool {
		return strings.Contains(f.Run("status").Stdout, "Mounts that cannot use their storage: 1 (show on ")
	}
	require.Contains(t, fetchMetrics(t, m), `rangefs_mount_bytes_total{kind="written"} 6`)
	require.Contains(t, fetchMetrics(t, m), "rangefs_ready 1")

	require.NoError(t, os.Rename(f.dataDirectory, movedPath))
	harness.WaitUntil(t, "status names the mount", isReported)
	file := openFile(t, m.Path("frame"), os.O_WRONLY)
	writeAt(t, file, "P", 0)
	synced := startBlockedCall(t, file.Sync)
	require.Contains(t, fetchMetrics(t, m), "rangefs_ready 0")

	require.NoError(t, os.Rename(movedPath, f.dataDirectory))
	require.NoError(t, <-synced)
	harness.WaitUntil(t, "status no longer names the mount", func() bool { return !isReported() })
	requireText(t, "Pixels", m.Path("frame"))
}
