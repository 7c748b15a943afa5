package mount

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func requireOpenText(t *testing.T, expected string, file *os.File) {
	t.Helper()
	data, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<20))
	require.NoError(t, err)
	require.Equal(t, expected, string(data), file.Name())
	require.EqualValues(t, len(expected), getOpenStatus(t, file).Size, file.Name())
}

func readXattrs(t *testing.T, file *os.File) map[string]string {
	values, buffer := map[string]string{}, make([]byte, 256)
	size, err := unix.Flistxattr(int(file.Fd()), buffer)
	require.NoError(t, err, file.Name())
	for name := range strings.FieldsFuncSeq(string(buffer[:size]), func(character rune) bool { return character == 0 }) {
		size, err := unix.Fgetxattr(int(file.Fd()), name, buffer)
		require.NoError(t, err, name)
		values[name] = string(buffer[:size])
	}
	return values
}

func TestPausedMountKeepsUnlinkedFiles(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for a session to expire")
	}
	if runInChildProcess(t) { // The children of parallel tests would block in closing the descriptors of the paused mount.
		return
	}
	f := startFixture(t)
	m, other, fileSystem := f.mount(), f.mount(), f.openFileSystem()
	create := func(name string, flags int) *os.File { return openFile(t, m.Path(name), os.O_CREATE|os.O_RDWR|flags) }
	empty, dirty, sparse, shrunk, shared := create("empty", os.O_APPEND), create("dirty", 0), create("sparse", 0), create("shrunk", 0), create("shared", 0)
	remote := openFile(t, other.Path("shared"), os.O_WRONLY|os.O_SYNC)
	readOnly := openFile(t, m.Path("read-only"), os.O_CREATE|os.O_RDONLY)
	writeFile(t, other.Path("input"), "text")
	input := openFile(t, m.Path("input"), os.O_RDONLY)
	var numbers []uint64
	for _, file := range []*os.File{empty, dirty, sparse, shrunk, shared, readOnly, input} {
		if file == dirty || file == readOnly {
			require.NoError(t, errors.Join(unix.Setxattr(file.Name(), "user.kept", []byte("value"), 0), unix.Setxattr(file.Name(), "user.removed", nil, 0)))
		}
		numbers = append(numbers, getOpenStatus(t, file).Ino)
		require.NoError(t, os.Remove(file.Name()))
	}
	require.NoError(t, errors.Join(unix.Fremovexattr(int(dirty.Fd()), "user.removed"), unix.Fremovexattr(int(readOnly.Fd()), "user.removed")))
	writeAt(t, shrunk, "former", 0)
	require.NoError(t, errors.Join(unix.Fsetxattr(int(shrunk.Fd()), "user.take", nil, 0), shrunk.Truncate(1), shrunk.Truncate(2), sparse.Truncate(12288)))
	mapping, err := unix.Mmap(int(sparse.Fd()), 0, 8192, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	mapping[0] = 'a'
	writeAt(t, dirty, "before", 0)
	m.SendSignal(syscall.SIGSTOP)
	defer m.SendSignal(syscall.SIGCONT)
	writeAt(t, remote, "unseen", 0)
	for _, number := range numbers {
		harness.WaitUntil(t, "the servers have deleted the inode", func() bool {
			_, err := fileSystem.LstatAt(t.Context(), number, "")
			return errors.Is(err, syscall.ESTALE)
		})
	}
	m.SendSignal(syscall.SIGCONT)

	requireOpenText(t, "before", dirty)
	writeAt(t, dirty, " and after", 6)
	require.NoError(t, errors.Join(dirty.Sync(), dirty.Chmod(0o600), unix.Flock(int(dirty.Fd()), unix.LOCK_EX), dirty.Truncate(10), dirty.Truncate(11)))
	requireOpenText(t, "before and\x00", dirty)
	require.EqualValues(t, syscall.S_IFREG|0o600, getOpenStatus(t, dirty).Mode)
	require.Zero(t, getOpenStatus(t, dirty).Nlink)
	requireOpenText(t, "f\x00", shrunk)
	for _, text := range []string{"a", "\x00", "b"} {
		_, err := empty.WriteString(text)
		require.NoError(t, err)
	}
	requireOpenText(t, "a\x00b", empty)
	mapping[4096] = 'b'
	require.NoError(t, errors.Join(unix.Msync(mapping, unix.MS_SYNC), unix.Munmap(mapping)))
	requireOpenText(t, "a"+strings.Repeat("\x00", 4095)+"b"+strings.Repeat("\x00", 8191), sparse)
	_, err = shared.ReadAt(make([]byte, 1), 0)
	require.ErrorIs(t, err, syscall.ESTALE)
	require.Equal(t, map[string]string{"user.take": ""}, readXattrs(t, shrunk))
	for _, file := range []*os.File{dirty, readOnly} {
		descriptor := int(file.Fd())
		require.Equal(t, map[string]string{"user.kept": "value"}, readXattrs(t, file))
		require.ErrorIs(t, unix.Fsetxattr(descriptor, "user.kept", nil, unix.XATTR_CREATE), syscall.EEXIST)
		require.NoError(t, errors.Join(unix.Fsetxattr(descriptor, "user.new", []byte("later"), 0), unix.Fremovexattr(descriptor, "user.kept")))
		require.Equal(t, map[string]string{"user.new": "later"}, readXattrs(t, file))
	}
	for file, expected := range map[*os.File]string{readOnly: "", input: "text"} {
		require.NoError(t, file.Chmod(0o600))
		require.EqualValues(t, syscall.S_IFREG|0o600, getOpenStatus(t, file).Mode)
		data, err := os.ReadFile(fmt.Sprintf("/proc/self/fd/%d", file.Fd()))
		require.NoError(t, err)
		require.Equal(t, expected, string(data))
	}

	require.NoError(t, errors.Join(input.Close(), readOnly.Close(), empty.Close(), sparse.Close(), shrunk.Close(), shared.Close(), remote.Close()))
	harness.WaitUntil(t, "the closed files are reclaimed", func() bool { return len(f.listContentFiles()) == 1 })
	f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
	harness.WaitUntil(t, "a write fails with ESTALE", func() bool {
		_, err := dirty.WriteString("x")
		return errors.Is(err, syscall.ESTALE)
	})
}

// Two bugs share this test, since each needs a session to expire.
func TestKnownBugCopyOfExpiredInodeIsIncomplete(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for a session to expire")
	}
	if runInChildProcess(t) { // The children of parallel tests would block in closing the descriptors of the paused mount.
		return
	}
	f := startFixture(t)
	m, other, fileSystem := f.mount(), f.mount(), f.openFileSystem()
	file, remote := openFile(t, m.Path("file"), os.O_CREATE|os.O_RDONLY), openFile(t, other.Path("file"), os.O_RDONLY)
	number := getOpenStatus(t, file).Ino
	require.NoError(t, errors.Join(unix.Setxattr(file.Name(), "user.name", []byte("former"), 0), os.Remove(file.Name())))
	require.NoError(t, unix.Fsetxattr(int(remote.Fd()), "user.name", []byte("later"), 0))
	m.SendSignal(syscall.SIGSTOP)
	defer m.SendSignal(syscall.SIGCONT)
	harness.WaitUntil(t, "the servers have deleted the inode", func() bool {
		_, err := fileSystem.LstatAt(t.Context(), number, "")
		return errors.Is(err, syscall.ESTALE)
	})
	m.SendSignal(syscall.SIGCONT)

	var violation error
	if value := readXattrs(t, file)["user.name"]; value != "later" {
		violation = fmt.Errorf("user.name is %q after another mount set it to \"later\"", value)
	}
	knownbug.ExpectFailure(t, "expired-file-has-former-xattrs", violation)
	knownbug.ExpectFailure(t, "expired-read-only-file-is-stale", os.WriteFile(fmt.Sprintf("/proc/self/fd/%d", file.Fd()), []byte("text"), 0))
}
