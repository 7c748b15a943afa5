package mount

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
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
