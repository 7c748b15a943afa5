package mount

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/contents"
	"github.com/mulberry-render-works/rangefs/internal/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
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

// rsync skips a file that has the size and the modification time of its source.
func TestKnownBugRsyncSkipsImportedFile(t *testing.T) {
	f := startFixture(t)
	source, path := getStatus(t, f.importFrame(t)), f.mount().Path("frame")
	var violation error
	if imported := getStatus(t, path); imported.Size == source.Size && imported.Mtim == source.Mtim {
		_, violation = os.ReadFile(path)
	}
	knownbug.ExpectFailure(t, "rsync-skips-imported-files", violation)
}

func (f fixture) dumpFirstRelease(t *testing.T) string {
	m, dumpPath := f.mount(), filepath.Join(t.TempDir(), "dump")
	writeFile(t, m.Path("frame"), "pixels")
	require.Zero(t, m.Stop(syscall.SIGTERM))
	f.removeOwnerRecord(t)
	require.NoError(t, f.openFileSystem().WithCredentials(client.Credentials{}).RemoveXattr(t.Context(), "/", contents.ClaimXattr))
	f.RequireSuccess("dump", fileSystemName, dumpPath)
	return dumpPath
}

// claimRestore loads a dump, and returns the refusal of the data directory for it.
func (f fixture) claimRestore(t *testing.T, dumpPath string) error {
	cluster := f.Dial(client.Config{Credentials: &client.Credentials{}})
	f.RequireSuccess("load", "copy", dumpPath)
	restored, err := cluster.OpenFileSystem(t.Context(), "copy")
	require.NoError(t, err)
	store, err := contents.OpenStore(t.Context(), cluster, restored, f.dataDirectory, true)
	require.NoError(t, err)
	return store.Claim(t.Context(), cluster, restored, "")
}

func TestKnownBugCopyOfFirstReleaseNeedsAdoption(t *testing.T) {
	f := startFixture(t)
	dumpPath := f.dumpFirstRelease(t)
	knownbug.ExpectFailure(t, "restore-over-plain-copy-unreadable", f.copyDataDirectory(t).claimRestore(t, dumpPath))
}

func TestKnownBugOtherClusterSharesStoreOfFirstRelease(t *testing.T) {
	f := startFixture(t)
	other := fixture{harness.StartCluster(t, localcluster.Config{}), f.dataDirectory}
	var violation error
	if other.claimRestore(t, f.dumpFirstRelease(t)) == nil {
		violation = errors.New("a restore in another cluster may use the original's data directory")
	}
	knownbug.ExpectFailure(t, "restored-copy-shares-contents", violation)
}
