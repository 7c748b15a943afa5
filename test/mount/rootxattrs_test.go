package mount

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The root's extended attributes also hold the id of the store.
func TestRootAtXattrLimitCanBeMountedAndRestored(t *testing.T) {
	for name, limit := range map[string]struct{ count, digitCount, valueSize int }{"names": {256, 250, 0}, "values": {16, 2, 64 << 10}} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			fileSystem, dumpPath := f.openFileSystem(), filepath.Join(t.TempDir(), "dump")
			for index := range limit.count {
				require.NoError(t, fileSystem.SetXattr(t.Context(), "/", fmt.Sprintf("user.%0*d", limit.digitCount, index), make([]byte, limit.valueSize), 0))
			}
			require.ErrorIs(t, fileSystem.SetXattr(t.Context(), "/", "user.excess", []byte{0}, 0), syscall.ENOSPC)
			m := f.mount()
			writeFile(t, m.Path("frame"), "original")
			require.Zero(t, m.Stop(syscall.SIGTERM))
			f.RequireSuccess("dump", fileSystemName, dumpPath)
			f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
			f.RequireSuccess("load", fileSystemName, dumpPath)
			m = f.mount()
			requireText(t, "original", m.Path("frame"))
			listSize, err := unix.Listxattr(m.Directory, make([]byte, 64<<10))
			require.NoError(t, err)
			require.Equal(t, limit.count*(len("user.")+limit.digitCount+1), listSize)
		})
	}
}

// cp -a copies, and rsync -X removes, every listed extended attribute.
func TestStoreXattrsAreNeitherListedNorWritable(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	m := f.mount()
	writeFile(t, m.Path("frame"), "text")
	listSize, err := unix.Listxattr(m.Directory, nil)
	require.NoError(t, err)
	require.Zero(t, listSize)
	for _, name := range []string{"trusted.rangefs.store", "trusted.rangefs.restores", "system.rangefs.volume"} {
		require.ErrorIs(t, unix.Setxattr(m.Directory, name, []byte("[]"), 0), syscall.ENOTSUP, name)
		_ = unix.Removexattr(m.Directory, name) // It must have no effect.
	}
	requireText(t, "text", f.mount().Path("frame"))
}
