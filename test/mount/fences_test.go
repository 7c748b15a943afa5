package mount

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func (f fixture) waitForClusterVersion2() {
	fileSystem := f.openFileSystem()
	harness.WaitUntil(f.T, "the servers have cluster version 2", func() bool {
		_, err := fileSystem.SetAttr(f.T.Context(), "/", client.AttributeChange{Fields: client.FieldOpenForWrite, ExpectedChangeTime: 1})
		return errors.Is(err, syscall.EUCLEAN)
	})
}

// TestUnlinkRetainsInodeThatReplacedItsLookup unlinks a name while another mount exchanges the two files that are open here.
func TestUnlinkRetainsInodeThatReplacedItsLookup(t *testing.T) {
	f := startFixture(t)
	f.waitForClusterVersion2()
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

func TestSizeCommitStaysFencedBesideAttributeChanges(t *testing.T) {
	f := startFixture(t)
	f.waitForClusterVersion2()
	path, fileSystem := f.mount().Path("file"), f.openFileSystem()
	writeFile(t, path, "")
	chmod := func() error {
		_, err := fileSystem.SetAttr(t.Context(), "/file", client.AttributeChange{Fields: client.FieldMode, Mode: 0o644})
		return err
	}
	defer startLoops(t, chmod, chmod, chmod, chmod)()
	require.NoError(t, writeDurably(path, os.O_APPEND, "former"))
	info, err := fileSystem.Stat(t.Context(), "/file")
	require.NoError(t, errors.Join(err, os.Truncate(path, 1)))
	_, err = fileSystem.SetAttr(t.Context(), "/file", client.AttributeChange{
		Fields: client.FieldSize | client.FieldGrowOnly, Size: 100, ExpectedModifyTime: info.Attributes.ModifyTime,
	})
	require.ErrorIs(t, err, syscall.EUCLEAN)
	requireText(t, "f", path)
}

// TestSizeCommitOfMountIsFenced truncates a file between the reads of a commit and its request, as if the mount had lost its lock.
func TestSizeCommitOfMountIsFenced(t *testing.T) {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	f.waitForClusterVersion2()
	var storage *writebackStorage
	f.dataDirectory, storage = mountWritebackStorage(t)
	file, fileSystem := openFile(t, f.mount().Path("file"), os.O_CREATE|os.O_WRONLY), f.openFileSystem()
	truncated := make(chan error, 1)
	storage.afterSizeRead.Store(new(func(contentPath string) {
		_, err := fileSystem.SetAttr(t.Context(), "/file", client.AttributeChange{Fields: client.FieldSize})
		truncated <- errors.Join(err, os.Truncate(contentPath, 0))
	}))
	writeAt(t, file, "former", 0)
	require.NoError(t, file.Close())
	require.Len(t, truncated, 1)
	require.NoError(t, <-truncated)
	require.Zero(t, getStatus(t, file.Name()).Size)
}
