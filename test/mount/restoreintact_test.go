package mount

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/inode"
)

// writeAsFirstRelease writes and commits the only file, /frame, as a mount of the first release does.
func (f fixture) writeAsFirstRelease(t *testing.T, text string) {
	writeFile(t, f.listContentFiles()[0], text)
	change := client.AttributeChange{Fields: client.FieldSize | client.FieldGrowOnly, Size: uint64(len(text))}
	_, err := f.openFileSystem().SetAttr(t.Context(), "/frame", change)
	require.NoError(t, err)
}

// mountRestoredDump replaces the file system with its dump, and mounts that.
func (f fixture) mountRestoredDump(t *testing.T) (framePath string) {
	dumpPath := f.dumpWithClockOffset(t, 0)
	f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
	f.RequireSuccess("load", fileSystemName, dumpPath)
	return f.mount().Path("frame")
}

func TestUnansweredDumpKeepsCommitOfFirstRelease(t *testing.T) {
	f := startFixture(t)
	f.waitForClusterVersion2()
	m := f.mount()
	writeFile(t, m.Path("frame"), "first")
	m.Stop(syscall.SIGKILL)
	waitForStorageClock(t)
	f.writeAsFirstRelease(t, "later")
	requireText(t, "later", f.mountRestoredDump(t))
}

func TestCommitReplacesOutdatedLayout(t *testing.T) {
	f := startFixture(t)
	f.waitForClusterVersion2()
	path, fileSystem := f.mount().Path("frame"), f.openFileSystem().WithCredentials(client.Credentials{})
	writeFile(t, path, "first")
	f.writeAsFirstRelease(t, "later")
	names, err := fileSystem.ListXattrs(t.Context(), "/frame")
	require.NoError(t, err)
	require.Empty(t, names)
	writeFile(t, path, "third")
	_, err = fileSystem.GetXattr(t.Context(), "/frame", inode.OutdatedLayoutXattr)
	require.ErrorIs(t, err, syscall.ENODATA)
}

func TestRestoreKeepsWriteInTheSecondOfACommit(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"first release", "crash", "crash and truncation"} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.waitForClusterVersion2()
			m := f.mount()
			writeFile(t, m.Path("frame"), "first")
			contentPath := f.listContentFiles()[0]
			committedTime := getStatus(t, contentPath).Mtim
			if name == "first release" {
				f.writeAsFirstRelease(t, "later")
			} else {
				writeFile(t, contentPath, "later")
				require.NoError(t, os.Chmod(contentPath, 0o700)) // The mode counts one writer.
			}
			require.NoError(t, os.Chtimes(contentPath, time.Time{}, time.Unix(committedTime.Sec, 0)))
			if name == "crash and truncation" {
				require.NoError(t, os.Truncate(m.Path("frame"), 5))
			}
			require.Zero(t, m.Stop(syscall.SIGTERM))
			requireText(t, "later", f.mountRestoredDump(t))
		})
	}
}
