package mount

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

func TestImportedContentsFailUntilReplaced(t *testing.T) {
	f := startFixture(t)
	a, b, source := f.mount(), f.mount(), t.TempDir()
	fileSystem := f.openFileSystem().WithCredentials(client.Credentials{})
	names := []string{"replaced", "emptied"}
	for _, name := range names {
		writeFile(t, filepath.Join(source, name), "pixels")
	}
	writeFile(t, source+"/empty", "")
	f.RequireSuccess("import", source, fileSystemName+":/")
	for _, name := range names {
		require.NoError(t, tryFlock(openFile(t, a.Path(name), os.O_RDONLY), syscall.LOCK_EX), name)
		require.ErrorIs(t, tryFlock(openFile(t, b.Path(name), os.O_RDONLY), syscall.LOCK_SH), syscall.EAGAIN, name)
		require.EqualValues(t, 1, getStatus(t, a.Path(name)).Blocks, "tar(1) would take the file for a hole")
		_, err := os.ReadFile(a.Path(name))
		require.ErrorIs(t, err, syscall.EIO, name)
		_, err = openFile(t, a.Path(name), os.O_WRONLY|os.O_APPEND).WriteString("more")
		require.ErrorIs(t, err, syscall.EIO, name)
		require.ErrorIs(t, os.Truncate(a.Path(name), 3), syscall.EIO, name)
	}

	for _, name := range names[:1] {
		writeFile(t, a.Path(name), "new")
		require.NoError(t, os.Truncate(a.Path(name), 4))
		requireText(t, "new\x00", b.Path(name))
	}
	require.NoError(t, fileSystem.Truncate(t.Context(), "emptied", 0))
	require.NoError(t, writeDurably(a.Path("emptied"), 0, "\x00"))
	for _, name := range []string{"emptied", "empty"} {
		require.NoError(t, fileSystem.Truncate(t.Context(), name, 2))
		requireText(t, "\x00\x00", b.Path(name))
	}
}
