package mount

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

// commitFutureTime commits the only file with a time that is one hour ahead of the storage's clock.
func (f fixture) commitFutureTime(t *testing.T, writer *os.File) {
	writeAt(t, writer, "old", 0)
	require.NoError(t, os.Chtimes(f.listContentFiles()[0], time.Time{}, time.Now().Add(time.Hour)))
	require.NoError(t, writer.Sync())
}

func TestCrashAfterStepOfStorageClockKeepsFileReadable(t *testing.T) {
	f := startSerialFixture(t)
	victim := f.mount()
	writer := openFile(t, victim.Path("frame"), os.O_CREATE|os.O_WRONLY)
	f.commitFutureTime(t, writer)
	writeAt(t, writer, "new", 0)
	victim.Stop(syscall.SIGKILL)
	requireText(t, "new", f.mount().Path("frame"))
}

func TestWriteOfFirstReleaseAfterStepOfStorageClockIsReadable(t *testing.T) {
	f := startFixture(t)
	f.waitForClusterVersion2()
	f.commitFutureTime(t, openFile(t, f.mount().Path("frame"), os.O_CREATE|os.O_WRONLY))
	f.writeAsFirstRelease(t, "new")
	requireText(t, "new", f.mount().Path("frame"))
}

func TestTruncationAfterStepOfStorageClockKeepsFileReadable(t *testing.T) {
	f := startFixture(t)
	writer, path := openFile(t, f.mount().Path("frame"), os.O_CREATE|os.O_WRONLY), f.mount().Path("frame")
	for range 100 {
		f.commitFutureTime(t, writer)
		result := make(chan error, 1)
		go func() { result <- writer.Truncate(2) }()
		for len(result) == 0 {
			_, err := os.ReadFile(path)
			require.NoError(t, err)
		}
		require.NoError(t, <-result)
	}
}

// crashAfterClockStep commits "old" to /frame, and kills a mount that has written "new" while the storage's clock stepped back.
func (f fixture) crashAfterClockStep(t *testing.T) {
	victim := f.mount()
	writeFile(t, victim.Path("frame"), "old")
	writeAt(t, openFile(t, victim.Path("frame"), os.O_WRONLY), "new", 0)
	victim.Stop(syscall.SIGKILL)
	// This is the time of a second write, after the step.
	require.NoError(t, os.Chtimes(f.listContentFiles()[0], time.Time{}, time.Now().Add(-time.Hour)))
}

func TestRollbackToUncommittedWriteIsDetected(t *testing.T) {
	f := startSerialFixture(t)
	m := f.mount()
	writeFile(t, m.Path("frame"), "one")
	contentPath, snapshotPath := f.listContentFiles()[0], t.TempDir()+"/snapshot"
	writer := openFile(t, m.Path("frame"), os.O_WRONLY)
	writeAt(t, writer, "two", 0)
	copyContentFile(t, contentPath, snapshotPath)
	waitForStorageClock(t)
	writeAt(t, writer, "end", 0)
	require.NoError(t, writer.Close())
	m.Stop(syscall.SIGKILL)
	require.NoError(t, os.Rename(snapshotPath, contentPath))
	requireUnreadable(t, f.mount().Path("frame"))
}

// TestCopyWithLaterXattrsIsDetected has the result of cp(1), which reads the extended attributes after the bytes.
func TestCopyWithLaterXattrsIsDetected(t *testing.T) {
	f := startSerialFixture(t)
	m := f.mount()
	writeFile(t, m.Path("frame"), "one")
	contentPath, copyPath := f.listContentFiles()[0], t.TempDir()+"/copy"
	copyContentFile(t, contentPath, copyPath)
	waitForStorageClock(t)
	require.NoError(t, writeDurably(m.Path("frame"), 0, "two"))
	writeAt(t, openFile(t, m.Path("frame"), os.O_WRONLY), "t", 0)
	m.Stop(syscall.SIGKILL)
	runScript(t, `touch -r "$2" "$2.time"; cp -a --attributes-only "$1" "$2"; touch -r "$2.time" "$2"; mv "$2" "$1"`, contentPath, copyPath)
	requireUnreadable(t, f.mount().Path("frame"))
}

// copyContentFile copies a file with uncommitted writes. It restores the mode, since the start of a process commits them.
func copyContentFile(t *testing.T, sourcePath, targetPath string) {
	runScript(t, `cp -a "$1" "$2"; chmod 700 "$2"`, sourcePath, targetPath)
}

func TestKnownBugClockStepBeforeCommitRefusesFile(t *testing.T) {
	f := startSerialFixture(t)
	f.crashAfterClockStep(t)
	_, violation := os.ReadFile(f.mount().Path("frame"))
	knownbug.ExpectFailure(t, "slower-storage-clock", violation)
}
