package mount

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// Other clients exchange a name faster than a lookup and a commit take, with files of which half are open on the mount.
func TestUnlinkOfContendedNameKeepsOpenFiles(t *testing.T) {
	const roundCount, fileCount = 16, 64
	f := startFixture(t)
	m, other := f.mount(), f.openFileSystem()
	var exchanges []func() error
	for index := range fileCount {
		exchanges = append(exchanges, func() error {
			return ignoreErrnos(other.RenameAt(t.Context(), client.RootInode, fmt.Sprint(index), client.RootInode, "name", client.RenameOptions{Exchange: true}), syscall.ENOENT)
		})
		writeFile(t, m.Path(fmt.Sprint(index)), "")
	}
	var files []*os.File
	for index := range fileCount / 2 {
		files = append(files, openFile(t, m.Path(fmt.Sprint(index)), os.O_RDWR))
	}
	for range roundCount {
		writeFile(t, m.Path("name"), "")
		stop := startLoops(t, exchanges...)
		err := unix.Unlink(m.Path("name"))
		stop()
		require.NoError(t, err)
	}
	for _, file := range files {
		_, err := file.WriteString("text")
		require.NoError(t, errors.Join(err, file.Close()))
	}
}

func TestPathDescriptorKeepsFinalAttributesOfRemovedFile(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	fileSystem := f.openFileSystem()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for _, m := range []*harness.Mount{f.mount(), f.mountInPIDNamespace()} {
		writer, file := openFile(t, m.Path("open"), os.O_CREATE|os.O_WRONLY), openFile(t, m.Path("open"), unix.O_PATH)
		number := getOpenStatus(t, file).Ino
		require.NoError(t, os.Remove(file.Name()))
		writeAt(t, writer, "text", 0)
		require.NoError(t, errors.Join(writer.Chmod(0o600), writer.Close()))
		harness.WaitUntil(t, "the servers have deleted the inode", func() bool {
			_, err := fileSystem.LstatAt(t.Context(), number, "")
			return errors.Is(err, syscall.ESTALE)
		})
		status := getOpenStatus(t, file)
		require.EqualValues(t, 4, status.Size)
		require.EqualValues(t, unix.S_IFREG|0o600, status.Mode)
		require.Zero(t, status.Nlink)

		// The last request of this thread is the lookup of the file.
		writeFile(t, m.Path("closed"), "text")
		file = openFile(t, m.Path("closed"), unix.O_PATH)
		runScript(t, `rm "$1"`, file.Name())
		require.EqualValues(t, 4, getOpenStatus(t, file).Size)
	}
}

func TestReadOfReplacedFileWithXattrsIsNeverStale(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	mounts := []*harness.Mount{f.mount(), f.mount(), f.mount()}
	writeFile(t, mounts[0].Path("published"), "text")
	var loops []func() error
	for index, m := range mounts {
		draft, published := m.Path(fmt.Sprint(index)), m.Path("published")
		read := func() error { _, err := os.ReadFile(published); return err }
		loops = append(loops, read, read, func() error {
			return errors.Join(os.WriteFile(draft, []byte("text"), 0o666), unix.Setxattr(draft, "user.take", nil, 0), unix.Rename(draft, published))
		})
	}
	defer startLoops(t, loops...)()
	require.NoError(t, findViolation(func(int64) error { return compareText(t, "text", mounts[0].Path("published")) }))
}

// TestUnlinkRetainsInodeThatReplacedItsLookup unlinks a name while another mount exchanges the two files that are open here.
func TestUnlinkRetainsInodeThatReplacedItsLookup(t *testing.T) {
	f := startFixture(t)
	a, b := f.mount(), f.mount()
	defer startLoops(t, func() error {
		return ignoreErrnos(unix.Renameat2(unix.AT_FDCWD, b.Path("x"), unix.AT_FDCWD, b.Path("y"), unix.RENAME_EXCHANGE), syscall.ENOENT)
	})()
	for range 60 {
		files := []*os.File{openFile(t, a.Path("x"), os.O_CREATE|os.O_RDWR), nil}
		require.NoError(t, os.WriteFile(a.Path("z"), nil, 0o666))
		files[1] = openFile(t, a.Path("z"), os.O_RDWR)
		require.NoError(t, errors.Join(unix.Rename(a.Path("z"), a.Path("y")), unix.Unlink(a.Path("x"))))
		for _, file := range files {
			_, err := file.WriteString("text")
			require.NoError(t, errors.Join(err, file.Close()))
		}
	}
}
