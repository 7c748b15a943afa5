package mount

import (
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/mount/contents"
)

// readRenamedFrame loads a dump, writes laterText in the original, and renames the restored file before its first mount.
func readRenamedFrame(t *testing.T, laterText string, isFirstRelease bool) (string, error) {
	f := startFixture(t)
	original, dumpPath := f.dumpFrame(t)
	f.RequireSuccess("load", "copy", dumpPath)
	waitForStorageClock(t)
	writeFile(t, original.Path("frame"), laterText)
	require.Zero(t, original.Stop(syscall.SIGTERM))
	f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
	if isFirstRelease {
		f.removeOwnerRecord(t)
		fileSystem, err := f.Dial(client.Config{Credentials: &client.Credentials{}}).OpenFileSystem(t.Context(), "copy")
		require.NoError(t, err)
		require.NoError(t, fileSystem.RemoveXattr(t.Context(), "/", contents.ClaimXattr))
	}
	f.RequireSuccess("mv", "copy:/frame", "copy:/renamed")
	text, err := os.ReadFile(f.StartMount("copy", "--data-dir", f.dataDirectory).Path("renamed"))
	return string(text), err
}

func TestRenameBeforeTheFirstMountShowsNoLaterContents(t *testing.T) {
	for laterText, isFirstRelease := range map[string]bool{"replaced": false, "later": true, "samesize": true} {
		t.Run(laterText, func(t *testing.T) {
			_, err := readRenamedFrame(t, laterText, isFirstRelease)
			require.ErrorIs(t, err, syscall.EIO)
		})
	}
}

func TestExtensionAfterRestoreShowsNoUncommittedBytes(t *testing.T) {
	f := startFixture(t)
	m, dumpPath := f.mount(), filepath.Join(t.TempDir(), "dump")
	writeFile(t, m.Path("truncated"), "base")
	writeFile(t, m.Path("appended"), "base")
	require.Zero(t, m.Stop(syscall.SIGTERM))
	for _, path := range f.listContentFiles() { // The commits of these bytes would follow the dump.
		writeFile(t, path, "basehidden")
	}
	waitForStorageClock(t)
	f.RequireSuccess("dump", fileSystemName, dumpPath)
	f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
	f.RequireSuccess("load", fileSystemName, dumpPath)
	m = f.mount()
	require.NoError(t, os.Truncate(m.Path("truncated"), 6))
	requireText(t, "base\x00\x00", m.Path("truncated"))
	runScript(t, `printf ! >> "$1"`, m.Path("appended"))
	requireText(t, "base!", m.Path("appended"))
}

// isMountableByFirstRelease applies that release's check of the store id.
func (f fixture) isMountableByFirstRelease(t *testing.T, name string) bool {
	fileSystem, err := f.Dial(client.Config{Credentials: &client.Credentials{}}).OpenFileSystem(t.Context(), name)
	require.NoError(t, err)
	id, err := fileSystem.GetXattr(t.Context(), "/", contents.StoreIDXattr)
	require.NoError(t, err)
	return regexp.MustCompile(`^[A-Z2-7]{26,64}$`).Match(id)
}

func TestFirstReleaseWritesAfterTheFormerOwnerAreKept(t *testing.T) {
	f := startFixture(t)
	original, dumpPath := f.dumpFrame(t)
	require.Zero(t, original.Stop(syscall.SIGTERM))
	f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
	f.RequireSuccess("load", "copy", dumpPath)
	require.False(t, f.isMountableByFirstRelease(t, "copy"))
	require.Zero(t, f.StartMount("copy", "--data-dir", f.dataDirectory).Stop(syscall.SIGTERM))
	require.True(t, f.isMountableByFirstRelease(t, "copy"))
	writeFile(t, f.listContentFiles()[0], "restored")
	f.RequireSuccess("touch", "copy:/frame")
	requireText(t, "restored", f.StartMount("copy", "--data-dir", f.dataDirectory).Path("frame"))
}

func TestFirstReleaseCannotMountLaterContents(t *testing.T) {
	f := startFixture(t)
	original, dumpPath := f.dumpFrame(t)
	writeFile(t, original.Path("frame"), "later")
	require.Zero(t, original.Stop(syscall.SIGTERM))
	f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
	f.RequireSuccess("load", fileSystemName, dumpPath)
	root := f.openFileSystem().WithCredentials(client.Credentials{})
	// A recovery can lose the first attribute, and an operator removes the second to accept the later contents.
	for _, name := range []string{contents.StoreIDXattr, contents.RestoresXattr} {
		require.Zero(t, f.mount().Stop(syscall.SIGTERM))
		require.False(t, f.isMountableByFirstRelease(t, fileSystemName))
		require.NoError(t, root.RemoveXattr(t.Context(), "/", name))
	}
	f.mount()
	require.True(t, f.isMountableByFirstRelease(t, fileSystemName))
}

func TestLockedImportStaysUnreadableInACopy(t *testing.T) {
	f := startFixture(t)
	f.importFrame(t)
	m := f.mount()
	runScript(t, `flock "$1" true`, m.Path("frame"))
	require.Zero(t, m.Stop(syscall.SIGTERM))
	copied := fixture{f.Cluster, t.TempDir()}
	runScript(t, `cp -r "$1/." "$2"`, f.dataDirectory, copied.dataDirectory)
	requireUnreadable(t, copied.mount().Path("frame"))
}
