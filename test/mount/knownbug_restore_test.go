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

func TestKnownBugUnansweredDumpDependsOnClocks(t *testing.T) {
	f := startFixture(t)
	m := f.mount()
	writeFile(t, m.Path("frame"), "before")
	m.SendSignal(syscall.SIGSTOP)
	defer m.SendSignal(syscall.SIGCONT)
	dumpPath := f.dumpWithClockOffset(t, time.Hour)
	m.SendSignal(syscall.SIGCONT)
	writeFile(t, m.Path("frame"), "latest")
	f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
	f.RequireSuccess("load", fileSystemName, dumpPath)
	knownbug.ExpectFailure(t, "restore-depends-on-clocks", checkRestoredText("before", f.mount("-o", "ro").Path("frame")))
}

func TestKnownBugUnmountedDumpAfterRootResetHasNoStore(t *testing.T) {
	f := startFixture(t)
	m := f.mount()
	writeFile(t, m.Path("frame"), "original")
	require.Zero(t, m.Stop(syscall.SIGTERM))
	f.removeRootRecords(t)
	f.RequireSuccess("load", "copy", f.dumpWithClockOffset(t, 0))
	_, violation := os.ReadFile(f.StartMount("copy", "--data-dir", f.copyDataDirectory(t).dataDirectory).Path("frame"))
	knownbug.ExpectFailure(t, "dump-after-root-reset-has-no-store", violation)
}
