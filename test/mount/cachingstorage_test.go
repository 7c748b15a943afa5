package mount

import (
	"os"
	"syscall"
	"testing"

	gofuse "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// mountOnCachingStorage starts a mount whose view of the data directory drops its cached pages only in open(2).
func (f fixture) mountOnCachingStorage(t *testing.T) (path string) {
	root, err := gofuse.NewLoopbackRoot(f.dataDirectory)
	require.NoError(t, err)
	f.dataDirectory = t.TempDir()
	_, err = gofuse.Mount(f.dataDirectory, root, &gofuse.Options{MountOptions: fuse.MountOptions{
		DirectMountStrict: true, DisabledCapabilities: fuse.CAP_AUTO_INVAL_DATA | fuse.CAP_PASSTHROUGH,
	}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Unmount(f.dataDirectory, unix.MNT_DETACH)) })
	return f.mount().Path("file")
}

func TestCachingStorageIsRevalidated(t *testing.T) {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	path, otherPath := f.mountOnCachingStorage(t), f.mountOnCachingStorage(t)
	writeFile(t, path, "abc")
	file, data := openFile(t, path, os.O_RDWR), make([]byte, 3)
	for _, expected := range []string{"def", "ghi"} {
		require.NoError(t, writeDurably(otherPath, 0, expected))
		require.NoError(t, tryFlock(file, syscall.LOCK_EX))
		_, err := file.ReadAt(data, 0)
		require.NoError(t, err)
		assert.Equal(t, expected, string(data))
		require.NoError(t, tryFlock(file, syscall.LOCK_UN))
	}
	mapping := mapFile(t, file, 3)
	require.NoError(t, storeInMapping(mapping[2:], []byte("I"))) // The page fault waits for the storage, which this process serves.
	require.NoError(t, writeDurably(otherPath, 0, "G"))
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	requireText(t, "GhI", otherPath)
}
