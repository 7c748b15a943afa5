package mount

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestMountWithoutShellIsRefused(t *testing.T) {
	skipUnlessRoot(t)
	harness.SkipWithoutNamespace(t, "--mount")
	f := startSerialFixture(t) // The new namespace would keep the mounts of other tests alive.
	// The file system does not exist, so the command ends even without the refusal.
	output, err := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-ec", `mount --bind /dev/null /bin/sh; exec "$@"`, "sh",
		harness.GetBinary(t), "mount", "absent", harness.CreateMountPoint(t), "--managers", f.Managers()[0]).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "the mount needs /bin/sh")
}

func TestKnownBugCoveredMountPointKeepsFormerSize(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	m := f.mountInPIDNamespace()
	root := openFile(t, m.Directory, unix.O_PATH)
	require.NoError(t, unix.Mount("tmpfs", m.Directory, "tmpfs", 0, ""))
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(m.Directory, unix.MNT_DETACH)) })
	knownbug.ExpectFailure(t, "covered-mount-point-keeps-former-size",
		lockAfterTruncations(t, fmt.Sprintf("/proc/self/fd/%d/spool", root.Fd()), f.mount().Path("spool")))
}

func TestKnownBugReadOnlyStorageRefusesLock(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	require.NoError(t, unix.Mknod(f.mount().Path("lock"), unix.S_IFREG|0o644, 0))
	storage := t.TempDir()
	require.NoError(t, unix.Mount(f.dataDirectory, storage, "", unix.MS_BIND, ""))
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(storage, unix.MNT_DETACH)) })
	require.NoError(t, unix.Mount("", storage, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	reader := f.StartMount(fileSystemName, "--data-dir", storage, "-o", "ro")
	knownbug.ExpectFailure(t, "read-only-storage-refuses-lock", tryFlock(openFile(t, reader.Path("lock"), os.O_RDONLY), unix.LOCK_SH))
}

func TestKnownBugRemovedFileIsNotReopened(t *testing.T) {
	path := startFixture(t).mount().Path("file")
	require.NoError(t, unix.Mknod(path, unix.S_IFREG|0o644, 0))
	descriptor := openFile(t, path, unix.O_PATH)
	require.NoError(t, os.Remove(path))
	knownbug.ExpectFailure(t, "removed-file-is-not-reopened", tryOpen(fmt.Sprint("/proc/self/fd/", descriptor.Fd()), os.O_RDONLY))
}
