package mount

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// go-fuse answers the requests for this name in the root by itself.
func TestRootHasNoPhantomName(t *testing.T) {
	m := startFixture(t).mount()
	path := m.Path(".go-fuse-epoll-hack")
	requireAbsent(t, path)
	writeFile(t, path, "text")
	require.NoError(t, os.Rename(path, m.Path("moved")))
	requireText(t, "text", m.Path("moved"))
	requireAbsent(t, path)
}

func TestFileHandlesAreRefused(t *testing.T) {
	skipBeforeLinux(t, 6, 9)
	_, _, err := unix.NameToHandleAt(unix.AT_FDCWD, startFixture(t).mount().Directory, 0)
	require.ErrorIs(t, err, syscall.EOPNOTSUPP)
}

func TestDescriptorWithoutHandleSurvivesUnlink(t *testing.T) {
	skipUnlessRoot(t)
	m := startFixture(t).mount()
	runScript(t, `cd "$1"; printf text >file; mkfifo pipe`, m.Directory)
	file, pipe := openFile(t, m.Path("file"), unix.O_PATH), openFile(t, m.Path("pipe"), os.O_RDWR)
	runScript(t, `cd "$1"; rm file pipe`, m.Directory)
	require.EqualValues(t, 4, getOpenStatus(t, file).Size)
	require.Zero(t, getOpenStatus(t, file).Nlink)
	require.NoError(t, pipe.Chmod(0o600))
	require.EqualValues(t, unix.S_IFIFO|0o600, getOpenStatus(t, pipe).Mode)
}
