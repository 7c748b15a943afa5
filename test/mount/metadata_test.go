package mount

import (
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

const (
	ownerID, otherID = 60001, 60002
	sharedGroupID    = 60100
)

func createOwnedNode(t *testing.T, path string, mode uint32) {
	t.Helper()
	if mode&unix.S_IFMT == unix.S_IFDIR {
		require.NoError(t, unix.Mkdir(path, 0))
	} else {
		require.NoError(t, unix.Mknod(path, mode, 0))
	}
	require.NoError(t, unix.Chown(path, ownerID, sharedGroupID))
	require.NoError(t, unix.Chmod(path, mode&^unix.S_IFMT))
}

func TestPermissions(t *testing.T) {
	skipUnlessRoot(t)
	root := startTinyFixture(t).mount().Path("")
	t.Run("groups", func(t *testing.T) { testSupplementaryGroups(t, root) })
	t.Run("directories", func(t *testing.T) { testDirectoryPermissions(t, root) })
	t.Run("special files", func(t *testing.T) { testSpecialFilePermissions(t, root) })
	t.Run("open files", func(t *testing.T) { testOpenFilePermissions(t, root) })
}

func testSupplementaryGroups(t *testing.T, root string) {
	createOwnedNode(t, root+"granted", unix.S_IFREG|0o640)
	createOwnedNode(t, root+"excluded", unix.S_IFREG|0o604)
	for range 2 {
		runAs(t, otherID, otherID, []int{sharedGroupID}, func() {
			require.NoError(t, tryOpen(root+"granted", os.O_RDONLY))
			require.ErrorIs(t, tryOpen(root+"granted", os.O_WRONLY), syscall.EACCES)
			require.ErrorIs(t, tryOpen(root+"excluded", os.O_RDONLY), syscall.EACCES)
		})
		runAs(t, otherID, otherID, nil, func() {
			require.ErrorIs(t, tryOpen(root+"granted", os.O_RDONLY), syscall.EACCES)
			require.NoError(t, tryOpen(root+"excluded", os.O_RDONLY))
		})
	}
	// The groups of a process without capabilities are cached.
	command := exec.Command("sh", "-ec", `test -r granted; test ! -w granted; test ! -r excluded; cat granted; if cat excluded; then exit 1; fi`)
	command.Dir = root
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: otherID, Gid: otherID, Groups: []uint32{sharedGroupID}}}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func testDirectoryPermissions(t *testing.T, root string) {
	createOwnedNode(t, root+"shared", unix.S_IFDIR|unix.S_ISGID|unix.S_ISVTX|0o777)
	runAs(t, ownerID, ownerID, nil, func() {
		require.NoError(t, os.Mkdir(root+"shared/child", 0o777))
		status := getStatus(t, root+"shared/child")
		require.Equal(t, [3]uint32{unix.S_IFDIR | unix.S_ISGID | 0o755, ownerID, sharedGroupID}, [3]uint32{status.Mode, status.Uid, status.Gid})
		require.NoError(t, tryOpen(root+"shared/child", unix.O_NOATIME))
	})
	runAs(t, otherID, otherID, nil, func() {
		require.ErrorIs(t, unix.Rmdir(root+"shared/child"), syscall.EPERM)
		getStatus(t, root+"shared/child")
	})
	require.NoError(t, unix.Chmod(root+"shared", 0o700))
	runAs(t, otherID, otherID, nil, func() {
		require.ErrorIs(t, tryOpen(root+"shared/child", unix.O_PATH), syscall.EACCES)
		require.ErrorIs(t, tryOpen(root+"shared", os.O_RDONLY), syscall.EACCES)
	})
}

// The kernel opens a FIFO and connects to a socket without a request to the file system.
func testSpecialFilePermissions(t *testing.T, root string) {
	createOwnedNode(t, root+"fifo", unix.S_IFIFO|0o604)
	listener, err := net.Listen("unix", root+"socket")
	require.NoError(t, err)
	defer listener.Close()
	runAs(t, otherID, otherID, nil, func() {
		require.NoError(t, tryOpen(root+"fifo", os.O_RDONLY|unix.O_NONBLOCK))
		require.ErrorIs(t, tryOpen(root+"fifo", os.O_RDWR), syscall.EACCES)
		require.EqualValues(t, unix.S_IFIFO|0o604, getStatus(t, root+"fifo").Mode)
		_, err := net.Dial("unix", root+"socket")
		require.ErrorIs(t, err, syscall.EACCES)
	})
}

func testOpenFilePermissions(t *testing.T, root string) {
	createOwnedNode(t, root+"program", unix.S_IFREG|unix.S_ISUID|0o777)
	runAs(t, otherID, otherID, nil, func() {
		writeAt(t, openFile(t, root+"program", os.O_WRONLY), "changed", 0)
	})
	require.EqualValues(t, unix.S_IFREG|0o777, getStatus(t, root+"program").Mode)
	runAs(t, ownerID, ownerID, nil, func() {
		file := openFile(t, root+"program", os.O_WRONLY)
		require.NoError(t, file.Chmod(0o400))
		require.ErrorIs(t, os.Truncate(root+"program", 0), syscall.EACCES)
		require.NoError(t, file.Truncate(2))
		writeAt(t, file, "at", 2)
		require.NoError(t, file.Close())
		requireText(t, "chat", root+"program")
	})
}

func TestMetadataOperations(t *testing.T) {
	m := startTinyFixture(t).mount()
	t.Run("rename flags", func(t *testing.T) {
		require.NoError(t, os.MkdirAll(m.Path("left/directory"), 0o755))
		writeFile(t, m.Path("file"), "text")
		rename := func(flags uint) error {
			return unix.Renameat2(unix.AT_FDCWD, m.Path("file"), unix.AT_FDCWD, m.Path("left/directory"), flags)
		}
		require.ErrorIs(t, rename(unix.RENAME_NOREPLACE), syscall.EEXIST)
		require.NoError(t, rename(unix.RENAME_EXCHANGE))
		requireText(t, "text", m.Path("left/directory"))
		require.Empty(t, listNames(t, m.Path("file")))
		require.EqualValues(t, 2, getStatus(t, m.Path("left")).Nlink)
	})
	t.Run("extended attributes", func(t *testing.T) {
		buffer := make([]byte, 64)
		require.NoError(t, unix.Setxattr(m.Directory, "user.a", []byte("value"), unix.XATTR_CREATE))
		require.NoError(t, unix.Setxattr(m.Directory, "user.empty", nil, 0))
		require.ErrorIs(t, unix.Setxattr(m.Directory, "user.a", nil, unix.XATTR_CREATE), syscall.EEXIST)
		_, err := unix.Getxattr(m.Directory, "user.a", buffer[:2])
		require.ErrorIs(t, err, syscall.ERANGE)
		size, err := unix.Getxattr(m.Directory, "user.empty", buffer)
		require.NoError(t, err)
		require.Zero(t, size)
		// The root also has the attribute of the data layer, which programs must not see or copy.
		size, err = unix.Listxattr(m.Directory, buffer)
		require.NoError(t, err)
		require.ElementsMatch(t, []byte("user.a\x00user.empty\x00"), buffer[:size])
		require.NoError(t, unix.Removexattr(m.Directory, "user.a"))
		require.ErrorIs(t, unix.Removexattr(m.Directory, "user.a"), syscall.ENODATA)
	})
	t.Run("statfs", func(t *testing.T) {
		var status unix.Statfs_t
		harness.WaitUntil(t, "statfs counts the inodes", func() bool {
			require.NoError(t, unix.Statfs(m.Directory, &status))
			return status.Files-status.Ffree > 1
		})
		require.EqualValues(t, 255, status.Namelen)
		require.NotZero(t, status.Bavail)
	})
	t.Run("removed but open", func(t *testing.T) {
		require.NoError(t, unix.Mkfifo(m.Path("fifo"), 0o600))
		require.NoError(t, os.Mkdir(m.Path("removed"), 0o755))
		fifo, directory := openFile(t, m.Path("fifo"), os.O_RDWR), openFile(t, m.Path("removed"), os.O_RDONLY)
		require.NoError(t, os.Remove(m.Path("fifo")))
		require.NoError(t, os.Remove(m.Path("removed")))
		require.Zero(t, getOpenStatus(t, fifo).Nlink)
		require.Zero(t, getOpenStatus(t, directory).Nlink)
	})
	t.Run("unsupported", func(t *testing.T) {
		require.ErrorIs(t, tryOpen(m.Directory, unix.O_TMPFILE|os.O_RDWR), syscall.EOPNOTSUPP)
		writeFile(t, m.Path("plain"), "")
		require.Error(t, unix.Renameat2(unix.AT_FDCWD, m.Path("plain"), unix.AT_FDCWD, m.Path("new"), unix.RENAME_WHITEOUT))
		_, err := unix.IoctlGetInt(int(openFile(t, m.Path("plain"), os.O_RDONLY).Fd()), unix.FS_IOC_GETFLAGS)
		require.Error(t, err)
	})
}
