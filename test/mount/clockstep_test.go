package mount

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/knownbug"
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

func TestKnownBugClockStepBeforeCommitRefusesFile(t *testing.T) {
	f := startSerialFixture(t)
	victim := f.mount()
	writeFile(t, victim.Path("frame"), "old")
	writeAt(t, openFile(t, victim.Path("frame"), os.O_WRONLY), "new", 0)
	victim.Stop(syscall.SIGKILL)
	// This is the time of a second write, after the step.
	require.NoError(t, os.Chtimes(f.listContentFiles()[0], time.Time{}, time.Now().Add(-time.Hour)))
	_, violation := os.ReadFile(f.mount().Path("frame"))
	knownbug.ExpectFailure(t, "slower-storage-clock", violation)
}
