package mount

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

func TestMoveOfRestoredDataDirectoryWithoutTimesNeedsAdoption(t *testing.T) {
	f := startFixture(t)
	m, dumpPath := f.dumpFrame(t)
	writeFile(t, m.Path("frame"), "replaced")
	require.Zero(t, m.Stop(syscall.SIGTERM))
	copied := f.copyDataDirectory(t)
	f.RequireSuccess("load", "copy", dumpPath)
	require.Zero(t, f.StartMount("copy", "--data-dir", copied.dataDirectory).Stop(syscall.SIGTERM))

	withTimes := copied.copyDataDirectory(t)
	m = f.StartMount("copy", "--data-dir", withTimes.dataDirectory)
	requireUnreadable(t, m.Path("frame"))
	require.Zero(t, m.Stop(syscall.SIGTERM))

	waitForStorageClock(t)
	withoutTimes := fixture{f.Cluster, t.TempDir()}
	runScript(t, `cp -r "$1/." "$2"`, withTimes.dataDirectory, withoutTimes.dataDirectory)
	token := withoutTimes.requireMountRefusal("without its modification times", "copy")
	f.StartMount("copy", "--data-dir", withoutTimes.dataDirectory, "--adopt-data-dir", token)
	requireText(t, "replaced", f.StartMount("copy", "--data-dir", withoutTimes.dataDirectory).Path("frame"))
}

func TestCopyWithoutTimesOnSlowerClockNeedsAdoption(t *testing.T) {
	f := startFixture(t)
	m, dumpPath := f.dumpFrame(t)
	writeFile(t, m.Path("frame"), "replaced")
	require.Zero(t, m.Stop(syscall.SIGTERM))
	f.RequireSuccess("load", "copy", dumpPath)
	for range 2 { // The second copy follows the first claim.
		withoutTimes := f.copyDataDirectory(t)
		runScript(t, `find "$1" -exec touch -d '1 hour ago' {} +`, withoutTimes.dataDirectory)
		withoutTimes.requireMountRefusal("without its modification times", "copy")
		f = f.copyDataDirectory(t)
		require.Zero(t, f.StartMount("copy", "--data-dir", f.dataDirectory).Stop(syscall.SIGTERM))
	}
}

// loadOverFasterClock restores a dump over a later content file, as copied from storage whose clock is one hour ahead.
func (f fixture) loadOverFasterClock(t *testing.T) {
	m, dumpPath := f.dumpFrame(t)
	writeFile(t, m.Path("frame"), "replaced")
	require.Zero(t, m.Stop(syscall.SIGTERM))
	require.NoError(t, os.Chtimes(f.listContentFiles()[0], time.Time{}, time.Now().Add(time.Hour)))
	f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
	f.RequireSuccess("load", fileSystemName, dumpPath)
}

func TestRestoreOnSlowerClockShowsNoLaterBytes(t *testing.T) {
	f := startFixture(t)
	f.loadOverFasterClock(t)
	reader, writer := f.mount("-o", "ro"), f.mount()
	requireUnreadable(t, reader.Path("frame"))
	requireUnreadable(t, writer.Path("frame"))
	writeFile(t, writer.Path("frame"), "restored")
	requireText(t, "restored", reader.Path("frame"))
	require.Equal(t, "replaced", runScript(t, `cat "$1"/*/displaced/*`, f.dataDirectory))
}

func TestKnownBugSecondCopyOnSlowerClockShowsLaterBytes(t *testing.T) {
	f := startFixture(t)
	f.loadOverFasterClock(t)
	require.Zero(t, f.mount().Stop(syscall.SIGTERM))
	knownbug.ExpectFailure(t, "restore-on-slower-clock", checkRestoredText("original", f.copyDataDirectory(t).mount().Path("frame")))
}
