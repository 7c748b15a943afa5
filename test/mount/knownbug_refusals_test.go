package mount

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

func TestKnownBugMountHasNoFileHandles(t *testing.T) {
	_, _, err := unix.NameToHandleAt(unix.AT_FDCWD, startFixture(t).mount().Directory, 0)
	knownbug.ExpectFailure(t, "file-handles-go-stale", err)
}

func TestKnownBugReadOnlyMountStaysReadOnly(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	var violation error
	if result := f.Run("mount", fileSystemName, f.mount("-o", "ro").Directory, "-o", "remount,rw"); result.ExitCode != 0 {
		violation = errors.New(result.Stderr)
	}
	knownbug.ExpectFailure(t, "read-only-mount-refuses-remount", violation)
}
