package mount

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/knownbug"
)

func TestKnownBugFsckIgnoresMissingContents(t *testing.T) {
	f := startFixture(t)
	writeFile(t, f.mount().Path("frame"), "pixels")
	contentPaths := f.listContentFiles()
	require.Len(t, contentPaths, 1)
	require.NoError(t, os.Remove(contentPaths[0]))
	var violation error
	if f.Run("fsck", fileSystemName).ExitCode == 0 {
		violation = errors.New("fsck found no problem although a content file is missing")
	}
	knownbug.ExpectFailure(t, "fsck-ignores-missing-contents", violation)
}
