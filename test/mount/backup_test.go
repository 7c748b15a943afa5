package mount

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// copyTree copies the regular files below source one by one, without their times, and skips those that vanish.
func copyTree(t *testing.T, source, target string) {
	require.NoError(t, filepath.WalkDir(source, func(path string, entry fs.DirEntry, err error) error {
		copied := filepath.Join(target, path[len(source):])
		if err == nil && entry.IsDir() {
			return os.MkdirAll(copied, 0o700)
		}
		var data []byte
		if err == nil {
			data, err = os.ReadFile(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return errors.Join(err, os.WriteFile(copied, data, 0o600))
	}))
}

func TestBackupBesideWritersRestoresCommittedVersions(t *testing.T) {
	const fileCount, recordCount = 8, 2000
	f := startFixture(t, "--trash-retention", "0") // Only the hold may keep removed files.
	f.RequireSuccess("fs", "set", fileSystemName, "--contents-retention", "0s")
	m := f.mount()
	encodeVersion := func(version int64) []byte { return bytes.Repeat(fmt.Appendf(nil, "%09d\n", version), recordCount) }
	var versions [fileCount]atomic.Int64
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var writers errgroup.Group
	for index := range versions {
		file := openFile(t, m.Path(fmt.Sprint(index)), os.O_CREATE|os.O_WRONLY)
		writers.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				_, err = file.WriteAt(encodeVersion(versions[index].Load()+1), 0)
				err = errors.Join(err, file.Sync())
				versions[index].Add(1)
			}
			return err
		})
	}
	// waitForOverwrites returns the synced versions from before two more commits of each file.
	waitForOverwrites := func() (before [fileCount]int64) {
		for index := range versions {
			before[index] = versions[index].Load()
		}
		for index := range versions {
			harness.WaitUntil(t, "the file is overwritten", func() bool { return versions[index].Load() >= before[index]+3 })
		}
		return before
	}
	waitForOverwrites()
	earliest := waitForOverwrites()
	dumpPath, backup := filepath.Join(t.TempDir(), "dump"), t.TempDir()
	f.RequireSuccess("dump", fileSystemName, dumpPath, "--hold", "nightly")
	latest := waitForOverwrites()
	require.Contains(t, f.RequireSuccess("status"), `"nightly"`)
	f.RequireSuccess("gc", fileSystemName, "--retention", "0")
	copyTree(t, f.dataDirectory, backup)
	cancel()
	require.NoError(t, writers.Wait())
	f.RequireSuccess("gc", fileSystemName, "--release", "nightly")
	f.waitUntilCollected(fileCount)

	f.RequireSuccess("load", "restored", dumpPath)
	require.Contains(t, f.RequireSuccess("fsck", "restored", "--data-dir", backup), "0 problems")
	f.RequireFailure(1, fmt.Sprint("found ", fileCount, " problems"), "fsck", "restored", "--data-dir", f.dataDirectory)
	restored := f.StartMount("restored", "--data-dir", backup, "--adopt-data-dir", findAdoptionToken(t, f.RequireMountFailure("restored", "--data-dir", backup)))
	for index := range versions {
		data, err := os.ReadFile(restored.Path(fmt.Sprint(index)))
		require.NoError(t, err)
		var version int64
		_, err = fmt.Sscanf(string(data), "%d", &version)
		require.NoError(t, err)
		require.True(t, bytes.Equal(encodeVersion(version), data), "file %d mixes versions", index)
		require.True(t, earliest[index] <= version && version <= latest[index]+1, "file %d has version %d, expected %d to %d", index, version, earliest[index], latest[index]+1)
	}
}

const (
	copyNodeScript    = `cp -a "$1" "$1.copy"`
	restoreNodeScript = `rm -r "$1"; mv "$1.copy" "$1"`
)

// restartAfterScript runs script on the data directory of each node while the cluster is stopped.
func (f fixture) restartAfterScript(t *testing.T, script string) {
	require.NoError(t, f.KillAll())
	require.NoError(t, localcluster.RemoveCounters(f.Directory()))
	for _, node := range f.Nodes() {
		runScript(t, script, node.StateDirectory)
	}
	f.RestartNodes()
}

// The restored cluster gives the number of an open file to a new one.
func TestRunningMountCannotChangeNewFileOfRestoredCluster(t *testing.T) {
	f := startSerialFixture(t)
	m := f.mount()
	f.restartAfterScript(t, copyNodeScript)
	log := openFile(t, m.Path("log"), os.O_CREATE|os.O_RDWR)
	require.NoError(t, os.Mkdir(m.Path("lost"), 0o755))
	lost := openFile(t, m.Path("lost"), os.O_RDONLY)
	number, directoryNumber := getOpenStatus(t, log).Ino, getOpenStatus(t, lost).Ino
	f.restartAfterScript(t, restoreNodeScript)
	path := f.mount().Path("frame")
	require.NoError(t, writeDurably(path, os.O_CREATE, "pixels"))
	require.Equal(t, number, getStatus(t, path).Ino)
	harness.WaitUntil(t, "a new directory has the number of the lost one", func() bool {
		require.NoError(t, os.Mkdir(path+".directory", 0o755))
		return getStatus(t, path+".directory").Ino == directoryNumber || os.Remove(path+".directory") != nil
	})
	require.ErrorIs(t, unix.Mkdirat(int(lost.Fd()), "child", 0o755), syscall.ESTALE)

	require.ErrorIs(t, log.Chmod(0o600), syscall.ESTALE)
	require.ErrorIs(t, unix.Linkat(int(log.Fd()), "", unix.AT_FDCWD, m.Path("link"), unix.AT_EMPTY_PATH), syscall.ENOENT) // As for a deleted file.
	_, seekError := log.Seek(0, unix.SEEK_HOLE)
	require.ErrorIs(t, seekError, syscall.ESTALE)
	require.ErrorIs(t, log.Truncate(1), syscall.ESTALE)
	require.ErrorIs(t, unix.Fsetxattr(int(log.Fd()), "trusted.name", nil, 0), syscall.ESTALE)
	_, err := log.WriteString("LOG")
	require.Error(t, errors.Join(err, log.Sync()))
	count, _ := log.ReadAt(make([]byte, 6), 0)
	require.Zero(t, count)
	requireText(t, "pixels", m.Path("frame"))
	_, err = log.WriteString("LOG")
	require.Error(t, errors.Join(err, log.Close()))
	requireText(t, "pixels", path)
	require.EqualValues(t, unix.S_IFREG|0o644, getStatus(t, path).Mode)
}

func TestRestoredClusterShowsItsOwnContents(t *testing.T) {
	f := startFixture(t)
	writeAndRestart := func(text, script string) {
		m := f.mount()
		writeFile(t, m.Path("frame"), text)
		require.Zero(t, m.Stop(syscall.SIGTERM))
		f.restartAfterScript(t, script)
	}
	writeAndRestart("pixels", copyNodeScript)
	writeAndRestart("later work", restoreNodeScript)
	requireText(t, "pixels", f.mount().Path("frame"))
	f.RequireFailure(1, "--delete-lost-contents", "gc", fileSystemName, "--sweep", "--retention", "0")
	require.Len(t, f.listObjects(0), 2)
}
