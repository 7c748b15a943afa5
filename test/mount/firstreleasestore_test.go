package mount

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/mount/contents"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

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

func TestCopyOfFirstReleaseNeedsNoAdoption(t *testing.T) {
	f := startFixture(t)
	dumpPath := f.dumpFirstRelease(t)
	waitForStorageClock(t)
	copied, moved := f.copyDataDirectory(t), f.copyDataDirectory(t)
	require.NoError(t, copied.claimRestore(t, dumpPath))
	f.requireMountRefusal(`belongs to file system "show"`, "copy")
	writeFile(t, moved.listContentFiles()[0]+"00", "a file of the original, which has moved here")
	moved.requireMountRefusal(`belongs to file system "show"`, "copy")
	requireText(t, "pixels", f.StartMount("copy", "--data-dir", copied.dataDirectory).Path("frame"))
}

func TestOtherClusterCannotShareStoreOfFirstRelease(t *testing.T) {
	f := startFixture(t)
	other := fixture{harness.StartCluster(t, localcluster.Config{}), f.dataDirectory}
	dumpPath := f.dumpFirstRelease(t)
	require.ErrorContains(t, other.claimRestore(t, dumpPath), "another cluster")
	other.RequireSuccess("dump", "copy", dumpPath)
	other.RequireSuccess("load", fileSystemName, dumpPath)
	token := other.requireMountRefusal("another cluster", fileSystemName)
	requireText(t, "pixels", other.mount("--adopt-data-dir", token).Path("frame"))
}
