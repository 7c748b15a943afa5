package mount

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/mount/contents"
)

// acceptShortFrame restores the file "frame" with size 8 over the later contents "latest", and accepts those.
func (f fixture) acceptShortFrame(t *testing.T) {
	f.waitForClusterVersion2()
	m, dumpPath := f.dumpFrame(t)
	writeFile(t, m.Path("frame"), "latest")
	require.Zero(t, m.Stop(syscall.SIGTERM))
	f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
	f.RequireSuccess("load", fileSystemName, dumpPath)
	require.Zero(t, f.mount().Stop(syscall.SIGTERM))
	require.NoError(t, f.openFileSystem().WithCredentials(client.Credentials{}).RemoveXattr(t.Context(), "/", contents.RestoresXattr))
}

func TestSecondRestoreKeepsAcceptedFile(t *testing.T) {
	f := startFixture(t)
	f.acceptShortFrame(t)
	require.Zero(t, f.mount().Stop(syscall.SIGTERM))
	requireText(t, "latest\x00\x00", f.mountRestoredDump(t))
}

func TestUncommittedWriteKeepsAcceptedFile(t *testing.T) {
	f := startSerialFixture(t)
	f.acceptShortFrame(t)
	victim, path := f.mount(), f.mount().Path("frame")
	writeAt(t, openFile(t, victim.Path("frame"), os.O_WRONLY), "L", 0)
	requireText(t, "Latest\x00\x00", path)
	victim.Stop(syscall.SIGKILL)
	requireText(t, "Latest\x00\x00", f.mount().Path("frame"))
	require.NoError(t, writeDurably(path, 0, "LA"))
	requireText(t, "LAtest\x00\x00", path)
}

func TestHoleAfterErasedBytesIsReadable(t *testing.T) {
	f := startFixture(t)
	f.waitForClusterVersion2()
	path, readerPath, fileSystem := f.mount().Path("frame"), f.mount().Path("frame"), f.openFileSystem()
	writeFile(t, path, "ab")
	contentPath := f.listContentFiles()[0]
	writeFile(t, contentPath, "ab, and uncommitted bytes")
	require.NoError(t, writeDurably(path, 0, "AB"))
	require.NoError(t, errors.Join(os.Truncate(path, 2), os.Truncate(path, 4)))
	requireText(t, "AB\x00\x00", readerPath)

	// A mount of the first release erases a discarded range without a commit.
	writeFile(t, path, "pixels")
	require.NoError(t, errors.Join(fileSystem.Truncate(t.Context(), "/frame", 1), fileSystem.Truncate(t.Context(), "/frame", 3)))
	require.NoError(t, os.Truncate(contentPath, 1))
	f.RequireSuccess("fsck")
	root := fileSystem.WithCredentials(client.Credentials{})
	require.NoError(t, root.AcknowledgeDiscarded(t.Context(), getStatus(t, path).Ino, client.ByteRange{Start: 1, End: 6}))
	requireText(t, "p\x00\x00", readerPath)

	// Its truncations keep the layout.
	writeFile(t, path, "pixels")
	require.NoError(t, os.Truncate(contentPath, 2))
	for _, size := range []uint64{2, 3} {
		_, err := fileSystem.SetAttr(t.Context(), "/frame", client.AttributeChange{Fields: client.FieldSize | client.FieldContentsTruncated, Size: size})
		require.NoError(t, err)
	}
	requireText(t, "pi\x00", readerPath)
}

func TestAcceptedLaterContentsArePadded(t *testing.T) {
	f := startFixture(t)
	f.waitForClusterVersion2()
	m, dumpPath := f.dumpFrame(t)
	writeFile(t, m.Path("frame"), "latest")
	require.Zero(t, m.Stop(syscall.SIGTERM))
	f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
	f.RequireSuccess("load", fileSystemName, dumpPath)
	requireUnreadable(t, f.mount().Path("frame"))
	require.NoError(t, f.openFileSystem().WithCredentials(client.Credentials{}).RemoveXattr(t.Context(), "/", contents.RestoresXattr))
	requireText(t, "latest\x00\x00", f.mount().Path("frame"))
}

func TestUncommittedTruncationOfFirstReleaseKeepsFileReadable(t *testing.T) {
	f := startFixture(t)
	f.waitForClusterVersion2()
	writeFile(t, f.mount().Path("frame"), "pixels")
	require.NoError(t, os.Truncate(f.listContentFiles()[0], 5)) // That mount does this before its commit.
	data := make([]byte, 5)
	_, err := openFile(t, f.mount().Path("frame"), os.O_RDONLY).ReadAt(data, 0)
	require.NoError(t, err)
	require.Equal(t, "pixel", string(data))
}
