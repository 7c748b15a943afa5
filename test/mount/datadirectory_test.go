package mount

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

func findAdoptionToken(t *testing.T, refusal string) string {
	match := regexp.MustCompile(`run mount, gc, .* once with --adopt-data-dir ([0-9a-f-]+)`).FindStringSubmatch(refusal)
	require.NotNil(t, match, refusal)
	return match[1]
}

func TestMountsDeleteOverwrittenContents(t *testing.T) {
	f := startFixture(t, "--contents-retention", "0")
	m := f.mount()
	writeFile(t, m.Path("frame"), "first")
	writeFile(t, m.Path("frame"), "second")
	harness.WaitUntil(t, "the first object is deleted", func() bool { return len(f.listObjects(0)) == 1 })
	requireText(t, "second", m.Path("frame"))
}

func TestOnlyTheCurrentDataDirectoryIsMounted(t *testing.T) {
	f := startFixture(t)
	m, early, moved := f.mount(), t.TempDir(), t.TempDir()
	writeFile(t, m.Path("first"), "first")
	runScript(t, `cp -a "$1/." "$2"`, f.dataDirectory, early)
	require.Contains(t, f.RequireMountFailure(fileSystemName, "--data-dir", early), "stale copy")
	require.Contains(t, f.RequireMountFailure(fileSystemName, "--data-dir", moved), "every mount must use the same storage")
	writeFile(t, m.Path("second"), "second")
	require.Zero(t, m.Stop(syscall.SIGTERM))

	runScript(t, `cp -r "$1/." "$2"`, f.dataDirectory, moved)
	m = f.StartMount(fileSystemName, "--data-dir", moved)
	requireText(t, "second", m.Path("second"))
	require.Contains(t, f.RequireMountFailure(fileSystemName, "--data-dir", f.dataDirectory), "stale copy")
	require.Zero(t, m.Stop(syscall.SIGTERM))

	m = f.StartMount(fileSystemName, "--data-dir", early, "--adopt-data-dir", findAdoptionToken(t, f.RequireMountFailure(fileSystemName, "--data-dir", early)))
	requireText(t, "first", m.Path("first"))
	requireUnreadable(t, m.Path("second"))
}

func TestRestoreOverTheOriginalDirectory(t *testing.T) {
	f := startFixture(t)
	m, dumpPath := f.mount(), filepath.Join(t.TempDir(), "dump")
	writeFile(t, m.Path("overwritten"), "first")
	writeFile(t, m.Path("deleted"), "first")
	rootChangeTime := getStatus(t, m.Directory).Ctim
	f.RequireSuccess("dump", fileSystemName, dumpPath)
	writeFile(t, m.Path("overwritten"), "later")
	writeFile(t, m.Path("created"), "later")
	require.NoError(t, os.Remove(m.Path("deleted")))
	require.Zero(t, m.Stop(syscall.SIGTERM))
	f.RequireSuccess("load", "restored", dumpPath)
	require.Contains(t, f.RequireMountFailure("restored", "--data-dir", f.dataDirectory), "still exists")

	f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
	f.RequireFailure(1, "was loaded from a dump", "gc", fileSystemName, "--deleted-file-system", "--data-dir", f.dataDirectory)
	m = f.StartMount("restored", "--data-dir", f.dataDirectory)
	require.Equal(t, rootChangeTime, getStatus(t, m.Directory).Ctim)
	writeFile(t, m.Path("reissued"), "third")
	f.RequireFailure(1, "--delete-lost-contents", "gc", "restored", "--sweep", "--retention", "0")
	require.Len(t, f.listObjects(0), 5)
	f.RequireSuccess("gc", "restored", "--sweep", "--delete-lost-contents", "--retention", "0")
	require.Len(t, f.listObjects(0), 3)
	for name, expected := range map[string]string{"overwritten": "first", "deleted": "first", "reissued": "third"} {
		requireText(t, expected, m.Path(name))
	}
}

func TestDeletionNamesTheCommandThatFreesTheContents(t *testing.T) {
	f := startFixture(t)
	m := f.mount()
	writeFile(t, m.Path("frame"), "pixels")
	require.Zero(t, m.Stop(syscall.SIGTERM))
	f.RequireFailure(1, "still exists", "gc", fileSystemName, "--deleted-file-system", "--data-dir", f.dataDirectory)
	_, command, found := strings.Cut(f.Run("fs", "delete", fileSystemName, "--yes").Stderr, "run: rangefs ")
	require.True(t, found)
	require.Len(t, f.listObjects(0), 1)
	f.RequireSuccess(strings.Fields(command)...)
	require.Empty(t, listNames(t, f.dataDirectory))
}

func TestFailedDumpReleasesOnlyItsOwnHold(t *testing.T) {
	f := startFixture(t)
	f.RequireSuccess("dump", fileSystemName, os.DevNull, "--hold", "earlier")
	full := openFile(t, "/dev/full", os.O_WRONLY)
	for _, hold := range []string{"earlier", "failed"} {
		command := f.NewCommand("dump", fileSystemName, "-", "--hold", hold)
		command.Stdout = full
		require.Error(t, command.Run())
	}
	f.RequireFailure(1, "has no hold", "gc", fileSystemName, "--release", "failed")
	f.RequireSuccess("gc", fileSystemName, "--release", "earlier")
}

func TestFirstReleaseImportNeverReadsAsZeros(t *testing.T) {
	f, dumpPath := startFixture(t), filepath.Join(t.TempDir(), "dump")
	// Release d5f92b9 imported a size without a layout. A loaded file system may be as old.
	f.RequireSuccess("touch", fileSystemName+":/frame")
	require.NoError(t, f.openFileSystem().Truncate(t.Context(), "/frame", 6))
	f.RequireSuccess("dump", fileSystemName, dumpPath)
	requireText(t, "\x00\x00\x00\x00\x00\x00", f.mount().Path("frame"))
	f.RequireSuccess("load", "former", dumpPath)
	f.RequireFailure(1, "upgrade-contents former", "mount", "former", t.TempDir(), "--data-dir", f.dataDirectory)
	f.RequireSuccess("fs", "upgrade-contents", "former", "--data-dir", f.dataDirectory)
	_, err := os.ReadFile(f.StartMount("former", "--data-dir", f.dataDirectory).Path("frame"))
	require.ErrorIs(t, err, syscall.EIO)
}
