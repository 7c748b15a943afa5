package mount

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/mount/contents"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// A recovery of the root's partition can lose its extended attributes.
func TestStoreIsFoundAfterTheRootHasLostItsID(t *testing.T) {
	f := startFixture(t)
	running := f.mount()
	writeFile(t, running.Path("frame"), "old")
	require.NoError(t, f.openFileSystem().WithCredentials(client.Credentials{}).RemoveXattr(t.Context(), "/", contents.StoreIDXattr))
	later := f.mount()
	requireText(t, "old", later.Path("frame"))
	writeFile(t, later.Path("frame"), "newer")
	requireText(t, "newer", running.Path("frame"))
}

// removeRootRecords has the effect of a reset of the root's partition on the data layer's extended attributes.
func (f fixture) removeRootRecords(t *testing.T) {
	fileSystem := f.openFileSystem().WithCredentials(client.Credentials{})
	for _, name := range []string{contents.RestoresXattr, contents.ClockXattr, contents.ClaimXattr, contents.StoreIDXattr} {
		if err := fileSystem.RemoveXattr(t.Context(), "/", name); err != nil {
			require.ErrorIs(t, err, syscall.ENODATA)
		}
	}
}

func TestRunningMountRepublishesStoreIDForDump(t *testing.T) {
	f, dumpPath := startFixture(t), filepath.Join(t.TempDir(), "dump")
	f.mount() // It has not written, so it does not replace the owner record during the copy.
	writer := f.mount()
	writeFile(t, writer.Path("frame"), "original")
	require.Zero(t, writer.Stop(syscall.SIGTERM))
	f.removeRootRecords(t)
	fileSystem := f.openFileSystem().WithCredentials(client.Credentials{})
	require.Eventually(t, func() bool {
		_, err := fileSystem.GetXattr(t.Context(), "/", contents.StoreIDXattr)
		return err == nil
	}, 30*time.Second, 20*time.Millisecond)
	f.RequireSuccess("dump", fileSystemName, dumpPath)
	f.RequireSuccess("load", "copy", dumpPath)
	requireText(t, "original", f.StartMount("copy", "--data-dir", f.copyDataDirectory(t).dataDirectory).Path("frame"))
}

func TestRestoreSurvivesLossOfRootRecords(t *testing.T) {
	f := startFixture(t)
	original, dumpPath := f.dumpFrame(t)
	waitForStorageClock(t)
	writeFile(t, original.Path("frame"), "later")
	require.Zero(t, original.Stop(syscall.SIGTERM))
	f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
	f.RequireSuccess("load", fileSystemName, dumpPath)
	require.Zero(t, f.mount().Stop(syscall.SIGTERM))
	f.removeRootRecords(t)
	requireUnreadable(t, f.mount().Path("frame"))
}

// cp -a copies, and rsync -X removes, every listed extended attribute.
func TestRestoresXattrIsNeitherListedNorWritable(t *testing.T) {
	f := startFixture(t)
	m := f.mount()
	require.NoError(t, f.openFileSystem().WithCredentials(client.Credentials{}).SetXattr(t.Context(), "/", contents.RestoresXattr, []byte("[]"), 0))
	listSize, err := syscall.Listxattr(m.Path(""), nil)
	require.NoError(t, err)
	require.Zero(t, listSize)
	require.ErrorIs(t, syscall.Setxattr(m.Path(""), contents.RestoresXattr, []byte("[]"), 0), syscall.ENOTSUP)
	require.NoError(t, syscall.Removexattr(m.Path(""), contents.RestoresXattr))
}

func TestUnmountedDumpAfterRootResetFindsItsStore(t *testing.T) {
	f := startFixture(t)
	m := f.mount()
	writeFile(t, m.Path("frame"), "original")
	writeFile(t, m.Path("changed"), "original")
	require.Zero(t, m.Stop(syscall.SIGTERM))
	f.removeRootRecords(t)
	f.RequireSuccess("load", "copy", f.dumpWithClockOffset(t, time.Hour))
	m = f.mount()
	writeFile(t, m.Path("changed"), "replaced")
	require.Zero(t, m.Stop(syscall.SIGTERM))
	fixture{f.Cluster, t.TempDir()}.requireMountRefusal("no store id", "copy")
	f.requireMountRefusal("still exists", "copy")
	m = f.StartMount("copy", "--data-dir", f.copyDataDirectory(t).dataDirectory)
	requireText(t, "original", m.Path("frame"))
	requireUnreadable(t, m.Path("changed"))
}

func TestRootAtXattrLimitCanBeMountedAndRestored(t *testing.T) {
	f := startFixture(t)
	f.waitForClusterVersion2()
	fileSystem := f.openFileSystem()
	for index := range 16 {
		require.NoError(t, fileSystem.SetXattr(t.Context(), "/", fmt.Sprint("user.", index), make([]byte, 64<<10), 0))
	}
	require.ErrorIs(t, fileSystem.SetXattr(t.Context(), "/", "user.excess", []byte{0}, 0), syscall.ENOSPC)
	_, dumpPath := f.dumpFrame(t)
	f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
	f.RequireSuccess("load", fileSystemName, dumpPath)
	requireText(t, "original", f.mount().Path("frame"))
}

// Through mounts of the first release, cp -a copies the records of another root.
func TestRecordsOfAnotherRootAreReplaced(t *testing.T) {
	f := startFixture(t)
	m, fileSystem := f.mount(), f.openFileSystem().WithCredentials(client.Credentials{})
	writeFile(t, m.Path("frame"), "original")
	const owner = `"owner": {"cluster_id": 1, "file_system_id": 99}`
	restores, claim := `[{`+owner+`, "start": 1, "end": 9000000000000000000}]`, `{`+owner+`, "generation": 1000}`
	require.NoError(t, fileSystem.SetXattr(t.Context(), "/", contents.RestoresXattr, []byte(restores), 0))
	requireText(t, "original", f.mount("-o", "ro").Path("frame"))
	require.NoError(t, fileSystem.SetXattr(t.Context(), "/", contents.ClaimXattr, []byte(claim), 0))
	harness.WaitUntil(t, "the mount replaces the claim", func() bool {
		value, err := fileSystem.GetXattr(t.Context(), "/", contents.ClaimXattr)
		return err == nil && string(value) != claim
	})
	requireText(t, "original", m.Path("frame"))
	require.Zero(t, m.Stop(syscall.SIGTERM))
	f.RequireSuccess("load", "copy", f.dumpWithClockOffset(t, 0))
	requireText(t, "original", f.StartMount("copy", "--data-dir", f.copyDataDirectory(t).dataDirectory).Path("frame"))
}
