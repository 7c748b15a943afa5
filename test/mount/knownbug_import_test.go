package mount

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

func (f fixture) importFrame(t *testing.T) (sourcePath string) {
	sourcePath = filepath.Join(t.TempDir(), "frame")
	writeFile(t, sourcePath, "pixels")
	f.RequireSuccess("import", filepath.Dir(sourcePath), fileSystemName+":/")
	return sourcePath
}

func TestKnownBugFirstReleaseImportReadsAsZeros(t *testing.T) {
	f := startFixture(t)
	// The first release imported a size without a layout.
	f.RequireSuccess("touch", fileSystemName+":/frame")
	require.NoError(t, f.openFileSystem().Truncate(t.Context(), "/frame", 6))
	var violation error
	if text, err := os.ReadFile(f.mount().Path("frame")); err == nil {
		violation = fmt.Errorf("a file without contents reads as %q", text)
	}
	knownbug.ExpectFailure(t, "first-release-imports-read-as-zeros", violation)
}
