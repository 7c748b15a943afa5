package mount

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRootAtXattrNameLimitCanBeMountedAndRestored(t *testing.T) {
	f := startFixture(t)
	f.waitForClusterVersion2()
	fileSystem := f.openFileSystem()
	for index := range 256 {
		require.NoError(t, fileSystem.SetXattr(t.Context(), "/", fmt.Sprintf("user.%0250d", index), nil, 0))
	}
	require.ErrorIs(t, fileSystem.SetXattr(t.Context(), "/", "user.excess", nil, 0), syscall.ENOSPC)
	_, dumpPath := f.dumpFrame(t)
	f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
	f.RequireSuccess("load", fileSystemName, dumpPath)
	m := f.mount()
	requireText(t, "original", m.Path("frame"))
	size, err := syscall.Listxattr(m.Path(""), make([]byte, 64<<10))
	require.NoError(t, err)
	require.Equal(t, 64<<10, size)
}
