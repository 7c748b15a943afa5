package mount

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFsckReportsMissingAndStaleContents(t *testing.T) {
	f := startFixture(t)
	f.importFrame(t)
	m := f.mount()
	for _, name := range []string{"missing", "stale", "intact"} {
		writeFile(t, m.Path(name), "pixels")
	}
	f.RequireSuccess("fsck", fileSystemName)
	contentPaths := f.listContentFiles()
	require.Len(t, contentPaths, 3)
	require.NoError(t, errors.Join(os.Remove(contentPaths[0]), os.Chtimes(contentPaths[1], time.Time{}, time.Unix(1000, 0))))
	result := f.Run("fsck", fileSystemName)
	require.Equal(t, 1, result.ExitCode)
	require.Regexp(t, `"/missing".* lacks its content file.*\n.*"/stale".* lacks committed writes.*\n2 problems`, result.Stdout)
	f.RequireSuccess("fsck", "--data-dir=")

	require.Zero(t, m.Stop(syscall.SIGTERM))
	movedPath := t.TempDir() + "/moved"
	require.NoError(t, os.Rename(f.dataDirectory, movedPath))
	result = f.Run("fsck")
	require.Zero(t, result.ExitCode)
	require.Contains(t, result.Stderr, "were not checked")
	f.RequireFailure(1, "2 problems", "fsck", "--data-dir", movedPath)
	f.RequireFailure(1, "does not hold the contents", "fsck", "--data-dir", t.TempDir())
}

func TestFsckReportsRolledBackDataDirectory(t *testing.T) {
	f := startFixture(t)
	require.Zero(t, f.mount().Stop(syscall.SIGTERM))
	snapshot, m := f.copyDataDirectory(t), f.mount()
	writeFile(t, m.Path("frame"), "pixels")
	require.Zero(t, m.Stop(syscall.SIGTERM))
	runScript(t, `rm -r "$2"/*; cp -a "$1/." "$2"`, snapshot.dataDirectory, f.dataDirectory)
	result := f.Run("fsck")
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stdout, "is a stale copy")
}
