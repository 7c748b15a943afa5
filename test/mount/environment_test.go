package mount

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestMountNeedsNoShell(t *testing.T) {
	skipUnlessRoot(t)
	harness.SkipWithoutNamespace(t, "--mount")
	f := startSerialFixture(t) // The new namespace would keep the mounts of other tests alive.
	other := f.mount()
	// The lock lowers the kernel's size, which stat(1) then reads without a request.
	require.Equal(t, "2\n", runScript(t, `exec unshare --mount bash -ec '
		mount --bind /dev/null /bin/sh
		"$1" mount "$2" "$3" --managers "$4" --data-dir "$5" --background --log-file /dev/null
		trap "umount -l $3" EXIT
		printf former >"$3/file"; exec 3<"$3/file"; truncate -s 2 "$6/file"
		flock 3; stat -L --cached=always -c %s /dev/fd/3' bash "$@"`,
		harness.GetBinary(t), fileSystemName, harness.CreateMountPoint(t), f.Managers()[0], f.dataDirectory, other.Directory))
}

func TestLockLowersKernelSizeOfCoveredMount(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	m := f.mountInPIDNamespace()
	root := openFile(t, m.Directory, unix.O_PATH)
	require.NoError(t, unix.Mount("tmpfs", m.Directory, "tmpfs", 0, ""))
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(m.Directory, unix.MNT_DETACH)) })
	require.NoError(t, lockAfterTruncations(t, fmt.Sprintf("/proc/self/fd/%d/spool", root.Fd()), f.mount().Path("spool")))
}

func TestReadOnlyStorageHasOnlySharedLocksOfFilesThatWereLocked(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	m, storage := f.mount(), t.TempDir()
	writer := openFile(t, m.Path("lock"), os.O_CREATE)
	require.NoError(t, unix.Mount(f.dataDirectory, storage, "", unix.MS_BIND, ""))
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(storage, unix.MNT_DETACH)) })
	require.NoError(t, unix.Mount("", storage, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	reader := openFile(t, f.StartMount(fileSystemName, "--data-dir", storage, "-o", "ro").Path("lock"), os.O_RDONLY)
	require.ErrorIs(t, tryFlock(reader, unix.LOCK_SH), unix.ENOLCK)
	require.NoError(t, errors.Join(tryFlock(writer, unix.LOCK_SH), tryFlock(reader, unix.LOCK_SH)))
	require.ErrorIs(t, tryFlock(writer, unix.LOCK_EX), unix.EAGAIN)
	require.ErrorIs(t, tryFlock(reader, unix.LOCK_EX), unix.ENOLCK)
}

func TestRemovedFileIsReopenedForReading(t *testing.T) {
	path := startFixture(t).mount().Path("file")
	writeFile(t, path, "text")
	reopenedPath := reopenPath(t, path)
	require.NoError(t, os.Remove(path))
	requireText(t, "text", reopenedPath)
}
