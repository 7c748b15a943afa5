package mount

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

const (
	copyNodeScript    = `cp -a "$1" "$1.copy"`
	restoreNodeScript = `rm -r "$1"; mv "$1.copy" "$1"`
)

// restartAfterScript runs script on the data directory of each node while the cluster is stopped.
func (f fixture) restartAfterScript(t *testing.T, script string) {
	require.NoError(t, f.KillAll())
	require.NoError(t, localcluster.RemoveCounters(f.Directory()))
	for _, node := range f.Nodes() {
		runScript(t, script, node.DataDirectory)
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
