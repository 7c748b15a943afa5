package mount

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// rollBackContents restores the content files of snapshot in place. The owner record stays current, as it does if no mount has
// raised the generation since the snapshot.
func (f fixture) rollBackContents(t *testing.T, snapshot fixture) {
	runScript(t, `cp -a "$1"/*/?? "$2"/*/`, snapshot.dataDirectory, f.dataDirectory)
}

func TestRollbackAfterCrashShowsNoFormerContents(t *testing.T) {
	f := startFixture(t)
	m := f.mount()
	for _, name := range []string{"unchanged", "replaced", "overwritten", "truncated"} {
		writeFile(t, m.Path(name), "old")
	}
	require.Zero(t, m.Stop(syscall.SIGTERM))
	snapshot := f.copyDataDirectory(t)
	m = f.mount()
	writeFile(t, m.Path("replaced"), "new")
	require.NoError(t, writeDurably(m.Path("overwritten"), 0, "new"))
	require.NoError(t, os.Truncate(m.Path("truncated"), 1))
	require.NoError(t, os.Truncate(m.Path("truncated"), 3))
	m.Stop(syscall.SIGKILL)
	f.rollBackContents(t, snapshot)

	m = f.mount()
	reader := f.mount("-o", "ro")
	requireText(t, "old", m.Path("unchanged"))
	for _, name := range []string{"replaced", "overwritten", "truncated"} {
		requireUnreadable(t, m.Path(name))
		requireUnreadable(t, reader.Path(name))
		require.ErrorIs(t, writeDurably(m.Path(name), os.O_APPEND, "text"), syscall.EIO)
		require.ErrorIs(t, os.Truncate(m.Path(name), 2), syscall.EIO)
	}
	runScript(t, `flock "$1" true`, m.Path("replaced"))
	writeFile(t, m.Path("replaced"), "latest")
	requireText(t, "latest", reader.Path("replaced"))
	runScript(t, `touch "$@"`, f.listContentFiles()...)
	requireText(t, "old", m.Path("overwritten"))
}

func TestRollbackOfOpenFileIsDetected(t *testing.T) {
	f := startFixture(t)
	m := f.mount()
	writeFile(t, m.Path("frame"), "old")
	require.Zero(t, m.Stop(syscall.SIGTERM))
	snapshot := f.copyDataDirectory(t)
	writer := openFile(t, f.mount().Path("frame"), os.O_WRONLY|os.O_SYNC)
	writeAt(t, writer, "new", 0)
	f.rollBackContents(t, snapshot)
	_, err := writer.WriteAt([]byte("!"), 3)
	require.ErrorIs(t, err, syscall.EIO)
	requireUnreadable(t, writer.Name())
}

func TestWriteAfterStepOfStorageClockStaysReadable(t *testing.T) {
	f := startFixture(t)
	a, b := f.mount(), f.mount()
	writeFile(t, a.Path("frame"), "old")
	contentPath := f.listContentFiles()[0]
	writer := openFile(t, a.Path("frame"), os.O_WRONLY)
	writeAt(t, writer, "old", 0)
	require.NoError(t, os.Chtimes(contentPath, time.Time{}, time.Now().Add(time.Hour)))
	require.NoError(t, writer.Sync())
	writeAt(t, writer, "new", 0)
	requireText(t, "new", b.Path("frame"))
	require.NoError(t, writer.Close())
	requireText(t, "new", b.Path("frame"))
}

func TestCopyAcrossDumpShowsNoFormerContents(t *testing.T) {
	f := startFixture(t)
	m, dumpPath := f.mount(), filepath.Join(t.TempDir(), "dump")
	writeFile(t, m.Path("frame"), "original")
	writeFile(t, m.Path("unchanged"), "original")
	require.Zero(t, m.Stop(syscall.SIGTERM))
	copied := f.copyDataDirectory(t)
	m = f.mount()
	writeFile(t, m.Path("frame"), "second version")
	require.Zero(t, m.Stop(syscall.SIGTERM))
	f.RequireSuccess("dump", fileSystemName, dumpPath)
	runScript(t, `cp -a "$1"/*/owner.json "$2"/*/`, f.dataDirectory, copied.dataDirectory) // The last file of a slow copy.
	f.RequireSuccess("load", "copy", dumpPath)
	restored := f.StartMount("copy", "--data-dir", copied.dataDirectory)
	requireUnreadable(t, restored.Path("frame"))
	requireText(t, "original", restored.Path("unchanged"))
}

func TestGenerationIncreasesOnFullStorage(t *testing.T) {
	f := startSmallStorageFixture(t)
	m := f.mount()
	writeFile(t, m.Path("frame"), "old")
	require.Zero(t, m.Stop(syscall.SIGTERM))
	stale := f.copyDataDirectory(t)
	require.ErrorIs(t, os.WriteFile(filepath.Join(f.dataDirectory, "filler"), make([]byte, 16<<20), 0o600), syscall.ENOSPC)
	m = f.mount()
	require.NoError(t, writeDurably(m.Path("frame"), 0, "new"))
	require.Zero(t, m.Stop(syscall.SIGTERM))
	stale.requireMountRefusal("is a stale copy", fileSystemName)
}

func TestShutdownWaitsForSlowSync(t *testing.T) {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	var storage *writebackStorage
	f.dataDirectory, storage = mountWritebackStorage(t)
	m := f.mount()
	writeAt(t, openFile(t, m.Path("frame"), os.O_CREATE|os.O_WRONLY), "pixels", 0)
	storage.syncDelay.Store(int64(7 * time.Second))
	require.Zero(t, m.Stop(syscall.SIGTERM))
	requireText(t, "pixels", f.mount().Path("frame"))
}
