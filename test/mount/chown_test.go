package mount

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestChownWithoutIDsClearsSetIDBits(t *testing.T) {
	path := startFixture(t).mount().Path("program")
	runScript(t, `touch "$1"; chmod 6755 "$1"`, path)
	require.NoError(t, unix.Chown(path, -1, -1))
	require.EqualValues(t, unix.S_IFREG|0o755, getStatus(t, path).Mode)
}

func TestChownWithoutIDsNeedsOwnershipToClearSetIDBits(t *testing.T) {
	skipUnlessRoot(t)
	m := startFixture(t).mount()
	file := openFile(t, m.Path("program"), os.O_CREATE|os.O_RDWR)
	runScript(t, `mkdir -m 6777 "$1"`, m.Path("directory"))
	runAs(t, ownerID, ownerID, nil, func() { require.NoError(t, unix.Chown(m.Path("directory"), -1, -1)) })
	for _, scenario := range []struct {
		mode     uint32
		gid      int
		expected error
	}{{0o4777, 0, unix.EPERM}, {0o2777, ownerID, unix.EPERM}, {0o2666, 0, unix.EPERM}, {0o2666, ownerID, nil}, {0o777, 0, nil}} {
		require.NoError(t, errors.Join(file.Chown(0, scenario.gid), unix.Chmod(file.Name(), scenario.mode)))
		before := getOpenStatus(t, file)
		runAs(t, ownerID, ownerID, nil, func() {
			require.ErrorIs(t, unix.Chown(file.Name(), -1, -1), scenario.expected, "mode %o", scenario.mode)
			require.ErrorIs(t, file.Chown(-1, -1), scenario.expected, "mode %o", scenario.mode)
			after := getOpenStatus(t, file)
			require.Equal(t, before.Mode, after.Mode)
			require.Equal(t, scenario.expected != nil, before.Ctim == after.Ctim)
			writeAt(t, file, "x", 0)
		})
	}
}
