package mount

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

func TestKnownBugShortContentFileReadsAsZeros(t *testing.T) {
	f := startFixture(t)
	m := f.mount()
	writeFile(t, m.Path("frame"), "pixels")
	require.Zero(t, m.Stop(syscall.SIGTERM))
	waitForStorageClock(t)
	moved := f.copyDataDirectory(t)
	require.NoError(t, os.Truncate(moved.listContentFiles()[0], 3))
	knownbug.ExpectFailure(t, "short-content-file", checkRestoredText("pixels", moved.mount().Path("frame")))
}

func TestKnownBugRollbackWithinOneTimestampIsMissed(t *testing.T) {
	f := startFixture(t)
	m := f.mount()
	writeFile(t, m.Path("frame"), "pixels")
	m.Stop(syscall.SIGKILL)
	contentPath := f.listContentFiles()[0]
	committedTime := getStatus(t, contentPath).Mtim
	writeFile(t, contentPath, "old")
	require.NoError(t, os.Chtimes(contentPath, time.Time{}, time.Unix(committedTime.Sec, 0)))
	knownbug.ExpectFailure(t, "rollback-within-one-timestamp", checkRestoredText("pixels", f.mount().Path("frame")))
}
