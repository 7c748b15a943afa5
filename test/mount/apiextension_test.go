package mount

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

// abandonWrite kills a mount that has written 6 bytes to /frame, and returns the committed ones, which it reads from path.
// The time of an uncommitted write is shifted by timeOffset.
func (f fixture) abandonWrite(t *testing.T, path string, timeOffset time.Duration) string {
	f.waitForClusterVersion2()
	victim := f.mount()
	writeAt(t, openFile(t, victim.Path("frame"), os.O_CREATE|os.O_WRONLY), "former", 0)
	victim.Stop(syscall.SIGKILL)
	committed, err := os.ReadFile(path) // It is empty unless the kill took 3 s.
	require.NoError(t, err)
	if len(committed) == 0 {
		require.NoError(t, os.Chtimes(f.listContentFiles()[0], time.Time{}, time.Now().Add(timeOffset)))
	}
	return string(committed)
}

func TestAPIExtensionHidesAbandonedWrites(t *testing.T) {
	f := startSerialFixture(t)
	path, fileSystem := f.mount().Path("frame"), f.openFileSystem()
	committed := f.abandonWrite(t, path, -time.Hour)
	for _, size := range []int64{7, 9, 8} {
		require.NoError(t, fileSystem.Truncate(t.Context(), "/frame", size))
	}
	expected := committed + strings.Repeat("\x00", 8-len(committed))
	requireText(t, expected, f.mount("-o", "ro").Path("frame"))
	requireText(t, expected, path)
	writer := openFile(t, path, os.O_WRONLY)
	writeAt(t, writer, "!", 7)
	require.NoError(t, writer.Close())
	requireText(t, expected[:7]+"!", path)
	extended, err := fileSystem.WithCredentials(client.Credentials{}).GetExtendedRange(t.Context(), getStatus(t, path).Ino)
	require.NoError(t, err)
	require.True(t, extended.IsEmpty())
}

func TestAPIExtensionKeepsCommitOfFirstRelease(t *testing.T) {
	f := startSerialFixture(t)
	path, fileSystem := f.mount().Path("frame"), f.openFileSystem()
	f.abandonWrite(t, path, -time.Hour)
	require.NoError(t, fileSystem.Truncate(t.Context(), "/frame", 8))
	f.writeAsFirstRelease(t, "released")
	require.NoError(t, fileSystem.Truncate(t.Context(), "/frame", 9))
	requireText(t, "released\x00", path)
	writeAt(t, openFile(t, path, os.O_WRONLY), "!", 8)
	requireText(t, "released!", path)
}

func TestAPIExtensionKeepsWritesOfRunningMount(t *testing.T) {
	f := startSerialFixture(t)
	f.waitForClusterVersion2()
	victim, path, fileSystem := f.mount(), f.mount().Path("frame"), f.openFileSystem()
	writer := openFile(t, victim.Path("frame"), os.O_CREATE|os.O_WRONLY)
	writeAt(t, writer, "a", 0)
	require.NoError(t, fileSystem.Truncate(t.Context(), "/frame", 2))
	requireText(t, "a\x00", path)
	require.NoError(t, writer.Sync())
	require.NoError(t, fileSystem.Truncate(t.Context(), "/frame", 3))
	writeAt(t, writer, "b", 2)
	require.NoError(t, openFile(t, path, os.O_RDONLY).Sync())
	victim.Stop(syscall.SIGKILL)
	requireText(t, "a\x00b", path)
}

func TestAPIExtensionKeepsUncommittedWriteOfFirstRelease(t *testing.T) {
	f := startSerialFixture(t)
	path := f.mount().Path("frame")
	f.abandonWrite(t, path, -time.Hour)
	require.NoError(t, f.openFileSystem().Truncate(t.Context(), "/frame", 8))
	writeFile(t, f.listContentFiles()[0], "released")
	writeAt(t, openFile(t, path, os.O_WRONLY), "R", 0)
	requireText(t, "Released", path)
}

func TestKnownBugFasterStorageClockShowsAbandonedWrites(t *testing.T) {
	f := startSerialFixture(t)
	path := f.mount().Path("frame")
	committed := f.abandonWrite(t, path, time.Hour)
	require.NoError(t, f.openFileSystem().Truncate(t.Context(), "/frame", 8))
	expected := committed + strings.Repeat("\x00", 8-len(committed))
	knownbug.ExpectFailure(t, "extension-erases-write-of-first-release", compareText(t, expected, path))
}
