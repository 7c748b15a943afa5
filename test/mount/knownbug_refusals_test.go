package mount

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

func TestKnownBugMountHasNoFileHandles(t *testing.T) {
	_, _, err := unix.NameToHandleAt(unix.AT_FDCWD, startFixture(t).mount().Directory, 0)
	knownbug.ExpectFailure(t, "file-handles-go-stale", err)
}
