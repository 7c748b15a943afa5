package mount

import (
	"context"
	"errors"
	"os"
	"syscall"
	"testing"

	gofuse "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

func (n *writebackNode) Create(ctx context.Context, name string, flags, mode uint32, out *fuse.EntryOut) (*gofuse.Inode, gofuse.FileHandle, uint32, syscall.Errno) {
	if n.storage.hasCreateConflicts.Load() && flags&syscall.O_EXCL == 0 {
		_ = syscall.Mknod(n.RootData.Path+"/"+n.Path(nil)+"/"+name, syscall.S_IFREG|mode, 0) // A later open reports a failure.
		return nil, nil, 0, syscall.EEXIST
	}
	return n.LoopbackNode.Create(ctx, name, flags, mode, out)
}

func TestFirstWriteSurvivesCreateConflictOfStorage(t *testing.T) {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	var storage *writebackStorage
	f.dataDirectory, storage = mountWritebackStorage(t)
	path := f.mount().Path("log")
	storage.hasCreateConflicts.Store(true)
	err := writeDurably(path, os.O_CREATE|os.O_APPEND, "text")
	storage.hasCreateConflicts.Store(false)
	require.NoError(t, err)
	requireText(t, "text", path)
}

func TestStorageErrorsReachTheWriter(t *testing.T) {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	var storage *writebackStorage
	f.dataDirectory, storage = mountWritebackStorage(t)
	path, otherPath := f.mount().Path("log"), f.mount().Path("log")
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.EDQUOT, syscall.EROFS} {
		writeFile(t, path, "old")
		file := openFile(t, path, os.O_RDWR)
		mapping := mapFile(t, file, 3)
		storage.writeErrno.Store(uintptr(errno))
		mapping[0] = 'O'
		syncError, appendError := file.Sync(), writeDurably(otherPath, os.O_APPEND, "lost")
		storage.writeErrno.Store(0)
		require.Error(t, syncError) // The kernel turns the errno of a write-back into EIO.
		require.ErrorIs(t, appendError, errno)
		require.Error(t, file.Close())
		require.NoError(t, errors.Join(writeDurably(otherPath, os.O_APPEND, "new"), compareText(t, "oldnew", otherPath), os.Remove(path)))
	}
}

func TestOpenDropsPagesOfFailedWriteback(t *testing.T) {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	var storage *writebackStorage
	f.dataDirectory, storage = mountWritebackStorage(t)
	path := f.mount().Path("file")
	writeFile(t, path, "old")
	file := openFile(t, path, os.O_RDWR)
	storage.writeErrno.Store(uintptr(syscall.ENOSPC))
	copy(mapFile(t, file, 3), "new")
	err := file.Sync()
	storage.writeErrno.Store(0)
	require.ErrorIs(t, err, syscall.ENOSPC)
	text, err := readWithSendfile(t, openFile(t, path, os.O_RDONLY))
	require.NoError(t, err)
	require.Equal(t, "old", text)
}
