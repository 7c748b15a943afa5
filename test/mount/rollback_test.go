package mount

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// recordObjects returns a function that rolls the data directory back to its current objects.
func (f fixture) recordObjects(t *testing.T) (rollBack func()) {
	isRecorded := map[string]bool{}
	for _, path := range f.listObjects(0) {
		isRecorded[path] = true
	}
	return func() {
		for _, path := range f.listObjects(0) {
			if !isRecorded[path] {
				require.NoError(t, os.Remove(path))
			}
		}
	}
}

func TestRollbackAfterCrashShowsNoFormerContents(t *testing.T) {
	f := startFixture(t)
	m := f.mount()
	for _, name := range []string{"unchanged", "replaced", "overwritten", "truncated"} {
		writeFile(t, m.Path(name), "old")
	}
	rollBack := f.recordObjects(t)
	writeFile(t, m.Path("replaced"), "new")
	require.NoError(t, writeDurably(m.Path("overwritten"), 0, "n"))
	require.NoError(t, os.Truncate(m.Path("truncated"), 1))
	require.NoError(t, os.Truncate(m.Path("truncated"), 3))
	m.Stop(syscall.SIGKILL)
	rollBack()

	m, reader := f.mount(), f.mount("-o", "ro")
	requireText(t, "old", m.Path("unchanged"))
	requireText(t, "o\x00\x00", m.Path("truncated"))
	for _, name := range []string{"replaced", "overwritten"} {
		requireUnreadable(t, m.Path(name))
		require.NoError(t, writeDurably(m.Path(name), os.O_APPEND, "text"))
		requireUnreadable(t, reader.Path(name))
	}
	writeFile(t, m.Path("replaced"), "latest")
	requireText(t, "latest", reader.Path("replaced"))
}

func TestRollbackOfOpenFileIsDetected(t *testing.T) {
	f := startFixture(t)
	path := f.mount().Path("frame")
	writeFile(t, path, "old")
	rollBack, writer := f.recordObjects(t), openFile(t, path, os.O_WRONLY|os.O_SYNC)
	writeAt(t, writer, "new", 0)
	rollBack()
	writeAt(t, writer, "!", 3)
	requireUnreadable(t, f.mount().Path("frame"))
}

func TestAPIExtensionKeepsWritesOfRunningMount(t *testing.T) {
	f := startSerialFixture(t)
	victim, path, fileSystem := f.mount(), f.mount().Path("frame"), f.openFileSystem()
	writer := openFile(t, victim.Path("frame"), os.O_CREATE|os.O_WRONLY)
	writeAt(t, writer, "a", 0)
	require.NoError(t, fileSystem.Truncate(t.Context(), "/frame", 2))
	require.NoError(t, writer.Sync())
	requireText(t, "a\x00", path)
	require.NoError(t, fileSystem.Truncate(t.Context(), "/frame", 3))
	writeAt(t, writer, "b", 2)
	require.NoError(t, writer.Sync())
	victim.Stop(syscall.SIGKILL)
	requireText(t, "a\x00b", path)
}
