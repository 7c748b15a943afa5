package mount

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/knownbug"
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
