package mount

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/mount/contents"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

// checkRestoredText fails if path is readable and differs from expected.
func checkRestoredText(expected, path string) error {
	if text, err := os.ReadFile(path); err == nil && string(text) != expected {
		return fmt.Errorf("the restored file reads as %q: expected %q or EIO", text, expected)
	}
	return nil
}

func TestKnownBugFirstReleaseWritesDependOnClocks(t *testing.T) {
	f := startFixture(t)
	f.dumpFirstRelease(t)
	dumpPath := f.dumpWithClockOffset(t, time.Hour)
	writeFile(t, f.listContentFiles()[0], "latest") // This is all that a mount of the first release does on the storage.
	f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
	f.RequireSuccess("load", fileSystemName, dumpPath)
	knownbug.ExpectFailure(t, "first-release-writes-depend-on-clocks", checkRestoredText("pixels", f.mount().Path("frame")))
}

func TestKnownBugNoCopyOfBusyDataDirectoryMatchesDump(t *testing.T) {
	f := startFixture(t)
	m, dumpPath := f.dumpFrame(t)
	writeFile(t, m.Path("frame"), "replaced")
	require.Zero(t, m.Stop(syscall.SIGTERM))
	f.RequireSuccess("load", "copy", dumpPath)
	_, violation := os.ReadFile(f.StartMount("copy", "--data-dir", f.copyDataDirectory(t).dataDirectory).Path("frame"))
	knownbug.ExpectFailure(t, "no-copy-matches-a-dump", violation)
}

// readOverwrittenCopy restores a file of size bytes from a copy that has read its time before an overwrite at offset, and its
// bytes afterwards.
func readOverwrittenCopy(t *testing.T, size int, offset int64) error {
	f := startFixture(t)
	m := f.mount()
	writeFile(t, m.Path("frame"), strings.Repeat("a", size))
	require.Zero(t, m.Stop(syscall.SIGTERM))
	f.RequireSuccess("load", "copy", f.dumpWithClockOffset(t, 0))
	listed := getStatus(t, f.listContentFiles()[0])
	m = f.mount()
	writer := openFile(t, m.Path("frame"), os.O_WRONLY)
	writeAt(t, writer, "b", offset)
	require.NoError(t, writer.Close())
	require.Zero(t, m.Stop(syscall.SIGTERM))
	copied := f.copyDataDirectory(t)
	require.NoError(t, os.Chtimes(copied.listContentFiles()[0], time.Time{}, time.Unix(listed.Mtim.Unix())))
	_, err := os.ReadFile(f.StartMount("copy", "--data-dir", copied.dataDirectory).Path("frame"))
	return err
}

func TestCopyWithEarlierTimeShowsNoLaterBytes(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	for offset, expected := range map[int64]error{0: syscall.EIO, size - 1: syscall.EIO, size: nil} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) { require.ErrorIs(t, readOverwrittenCopy(t, size, offset), expected) })
	}
}

func TestKnownBugOverwriteDuringCopyIsMissed(t *testing.T) {
	var violation error
	if readOverwrittenCopy(t, 1<<20, 1<<19) == nil {
		violation = errors.New("the restored file has a byte that was written after the dump")
	}
	knownbug.ExpectFailure(t, "copy-has-later-bytes-with-earlier-time", violation)
}

func TestKnownBugCopyBeforeWriteOfFirstReleaseIsAccepted(t *testing.T) {
	f := startFixture(t)
	m := f.mount()
	writeFile(t, m.Path("frame"), "old")
	require.Zero(t, m.Stop(syscall.SIGTERM))
	copied := f.copyDataDirectory(t)
	writeFile(t, f.listContentFiles()[0], "new") // These two steps are the write of a mount of the first release.
	f.RequireSuccess("touch", fileSystemName+":/frame")
	f.RequireSuccess("load", "copy", f.dumpWithClockOffset(t, 0))
	path := f.StartMount("copy", "--data-dir", copied.dataDirectory).Path("frame")
	knownbug.ExpectFailure(t, "copy-before-write-of-first-release", checkRestoredText("new", path))
}

func TestKnownBugCopyWithoutCreationTimesIsRefused(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	dumpPath, copied := f.dumpFirstRelease(t), fixture{f.Cluster, t.TempDir()}
	require.NoError(t, syscall.Mount("ramfs", copied.dataDirectory, "ramfs", 0, ""))
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(copied.dataDirectory, syscall.MNT_DETACH)) })
	waitForStorageClock(t)
	runScript(t, `cp -a "$1/." "$2"`, f.dataDirectory, copied.dataDirectory)
	knownbug.ExpectFailure(t, "copy-without-creation-times", copied.claimRestore(t, dumpPath))
}

func TestKnownBugRewriteOfFirstReleaseFileDuringCopyIsMissed(t *testing.T) {
	f := startFixture(t)
	dumpPath := f.dumpWithoutChecksum(t)
	contentPath := f.listContentFiles()[0]
	listed := getStatus(t, contentPath)
	writeFile(t, contentPath, "new") // A copying tool has read the time before these bytes.
	require.NoError(t, os.Chtimes(contentPath, time.Time{}, time.Unix(listed.Mtim.Unix())))
	f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
	f.RequireSuccess("load", fileSystemName, dumpPath)
	knownbug.ExpectFailure(t, "first-release-file-has-no-checksum", checkRestoredText("pixels", f.mount().Path("frame")))
}

// dumpWithoutChecksum dumps /frame with the layout of the first release.
func (f fixture) dumpWithoutChecksum(t *testing.T) (dumpPath string) {
	m := f.mount()
	writeFile(t, m.Path("frame"), "pixels")
	number := getStatus(t, m.Path("frame")).Ino
	require.Zero(t, m.Stop(syscall.SIGTERM))
	require.NoError(t, contents.SetLayout(t.Context(), f.openFileSystem(), number))
	return f.dumpWithClockOffset(t, 0)
}
