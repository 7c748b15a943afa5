package mount

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/contents"
	"github.com/mulberry-render-works/rangefs/internal/knownbug"
)

func TestShortContentFileIsRefused(t *testing.T) {
	f := startFixture(t)
	f.waitForClusterVersion2()
	m := f.mount()
	writeFile(t, m.Path("written"), "pixels")
	writeFile(t, m.Path("truncated"), "pixels and more")
	require.NoError(t, os.Truncate(m.Path("truncated"), 6))
	require.Zero(t, m.Stop(syscall.SIGTERM))
	waitForStorageClock(t)
	moved := f.copyDataDirectory(t)
	runScript(t, `truncate -s 3 "$@"`, moved.listContentFiles()...)
	m = moved.mount()
	for _, name := range []string{"written", "truncated"} {
		requireUnreadable(t, m.Path(name))
		require.ErrorIs(t, writeDurably(m.Path(name), os.O_APPEND, "text"), syscall.EIO)
	}
	f.RequireFailure(1, "2 problems", "fsck")
	writeFile(t, m.Path("written"), "latest")
	requireText(t, "latest", m.Path("written"))
	runScript(t, `truncate -s 6 "$@"`, moved.listContentFiles()...)
	requireText(t, "pix\x00\x00\x00", m.Path("truncated"))
}

func TestKnownBugShortContentFileOfFirstReleaseReadsAsZeros(t *testing.T) {
	f := startFixture(t)
	path := f.mount().Path("frame")
	writeFile(t, path, "pixels")
	require.NoError(t, contents.SetLayout(t.Context(), f.openFileSystem(), getStatus(t, path).Ino))
	require.NoError(t, os.Truncate(f.listContentFiles()[0], 3))
	knownbug.ExpectFailure(t, "short-content-file", checkRestoredText("pixels", f.mount().Path("frame")))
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

// rollBackWithinSecond commits "pixels", and gives the content file formerText and the whole second of that commit.
func rollBackWithinSecond(t *testing.T, formerText string) (framePath string) {
	f := startFixture(t)
	f.waitForClusterVersion2()
	m := f.mount()
	writeFile(t, m.Path("frame"), "pixels")
	m.Stop(syscall.SIGKILL)
	contentPath := f.listContentFiles()[0]
	committedTime := getStatus(t, contentPath).Mtim
	writeFile(t, contentPath, formerText)
	require.NoError(t, os.Chtimes(contentPath, time.Time{}, time.Unix(committedTime.Sec, 0)))
	return f.mount().Path("frame")
}

func TestRollbackToShorterFileWithinOneTimestampIsDetected(t *testing.T) {
	requireUnreadable(t, rollBackWithinSecond(t, "old"))
}

func TestKnownBugRollbackWithinOneTimestampIsMissed(t *testing.T) {
	knownbug.ExpectFailure(t, "rollback-within-one-timestamp", checkRestoredText("pixels", rollBackWithinSecond(t, "former")))
}
