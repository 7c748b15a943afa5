package mount

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
	"github.com/mulberry-render-works/rangefs/internal/tool/dump"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
	"github.com/mulberry-render-works/rangefs/test/harness"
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

// restoreLastCommits restores a dump whose time precedes commitFiles, and whose cut follows it. It returns the restored mount.
func (f fixture) restoreLastCommits(t *testing.T, commitFiles, changeFiles func(*harness.Mount)) *harness.Mount {
	m, dumpTime := f.mount(), time.Now()
	waitForStorageClock(t)
	commitFiles(m)
	cluster := cut.Connect(rpc.TransportConfig{Logger: slog.New(slog.DiscardHandler)}, f.Managers(), clock.System{})
	defer cluster.Pool.Close()
	output := openFile(t, filepath.Join(t.TempDir(), "dump"), os.O_CREATE|os.O_WRONLY)
	options := dump.Options{HasStorageTime: true, RecordCut: func(context.Context, time.Duration) (time.Time, error) { return dumpTime, nil }}
	_, err := dump.Write(t.Context(), cluster, fileSystemName, output, options)
	require.NoError(t, err)
	waitForStorageClock(t)
	changeFiles(m)
	require.Zero(t, m.Stop(syscall.SIGTERM))
	f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
	f.RequireSuccess("load", fileSystemName, output.Name())
	return f.mount()
}

func TestRestoreKeepsCommitsJustBeforeCut(t *testing.T) {
	f := startFixture(t)
	m := f.restoreLastCommits(t, func(m *harness.Mount) {
		for _, name := range []string{"appended", "truncated", "changed"} {
			writeFile(t, m.Path(name), "pixels")
		}
	}, func(m *harness.Mount) { writeFile(t, m.Path("changed"), "latest") })
	requireText(t, "pixels", m.Path("appended"))
	requireUnreadable(t, m.Path("changed"))
	require.NoError(t, writeDurably(m.Path("appended"), os.O_APPEND, "!"))
	requireText(t, "pixels!", m.Path("appended"))
	require.NoError(t, errors.Join(os.Truncate(m.Path("truncated"), 3), os.Truncate(m.Path("truncated"), 4)))
	requireText(t, "pix\x00", m.Path("truncated"))
}

func TestKnownBugRestoreRefusesLastCommitOfFirstRelease(t *testing.T) {
	f := startFixture(t)
	m := f.restoreLastCommits(t, func(m *harness.Mount) {
		writeFile(t, m.Path("frame"), "first")
		f.writeAsFirstRelease(t, "pixels")
	}, func(*harness.Mount) {})
	_, violation := os.ReadFile(m.Path("frame"))
	knownbug.ExpectFailure(t, "restore-refuses-last-commits", violation)
}
