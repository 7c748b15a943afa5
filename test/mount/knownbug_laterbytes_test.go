package mount

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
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

func TestKnownBugRunningMountOverwritesRestoredCluster(t *testing.T) {
	f := startSerialFixture(t)
	f.waitForClusterVersion2()
	m := f.mount()
	f.restartAfterScript(t, copyNodeScript)
	log := openFile(t, m.Path("log"), os.O_CREATE|os.O_WRONLY)
	f.restartAfterScript(t, restoreNodeScript)
	path := f.mount().Path("frame")
	require.NoError(t, writeDurably(path, os.O_CREATE, "pixels"))
	_, _ = log.WriteString("LOG") // The right result is an error.
	_ = log.Close()
	knownbug.ExpectFailure(t, "restored-cluster-shows-later-contents", compareText(t, "pixels", path))
}

func TestKnownBugRestoredClusterShowsLaterContents(t *testing.T) {
	f := startFixture(t)
	writeAndRestart := func(text, script string) {
		m := f.mount()
		writeFile(t, m.Path("frame"), text)
		require.Zero(t, m.Stop(syscall.SIGTERM))
		f.restartAfterScript(t, script)
	}
	writeAndRestart("pixels", copyNodeScript)
	writeAndRestart("later work", restoreNodeScript)
	knownbug.ExpectFailure(t, "restored-cluster-shows-later-contents", checkRestoredText("pixels", f.mount().Path("frame")))
}

func TestKnownBugExtensionBesideWriterShowsAbandonedWrites(t *testing.T) {
	f := startSerialFixture(t)
	path, otherPath, victim := f.mount().Path("frame"), f.mount().Path("frame"), f.mount()
	writeFile(t, path, "a")
	writeAt(t, openFile(t, otherPath, os.O_WRONLY), "a", 0)
	writeAt(t, openFile(t, victim.Path("frame"), os.O_WRONLY), "b", 1)
	victim.Stop(syscall.SIGKILL)
	committed, err := os.ReadFile(path) // It has one byte unless the kill took 3 s.
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, int64(len(committed))+1))
	knownbug.ExpectFailure(t, "extension-beside-writer-shows-abandoned-writes", compareText(t, string(committed)+"\x00", path))
}

func TestKnownBugRecoveryShowsLaterContents(t *testing.T) {
	f := startFixture(t)
	path, fileSystem := f.mount().Path("frame"), f.openFileSystem()
	writeFile(t, path, "pixels")
	layout, err := fileSystem.GetLayoutAt(t.Context(), client.RootInode, "frame")
	require.NoError(t, err)
	writeFile(t, path, "later work")
	// This is the inode of a survivor that lacks the second write.
	change := client.AttributeChange{Fields: client.FieldLayout | client.FieldSize | client.FieldContentsTruncated, Layout: layout, Size: 6}
	_, err = fileSystem.SetAttr(t.Context(), "/frame", change)
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "recovery-shows-later-contents", checkRestoredText("pixels", f.mount().Path("frame")))
}
