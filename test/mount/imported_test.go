package mount

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestImportedContentsFailUntilReplaced(t *testing.T) {
	f := startFixture(t)
	a, b, source := f.mount(), f.mount(), t.TempDir()
	fileSystem := f.openFileSystem().WithCredentials(client.Credentials{})
	names := []string{"replaced", "emptied", "leftover", "deleted"}
	for _, name := range names {
		writeFile(t, filepath.Join(source, name), "pixels")
	}
	writeFile(t, source+"/first_release", "pixels")
	writeFile(t, source+"/empty", "")
	f.RequireSuccess("import", source, fileSystemName+":/")
	storeContents := func(name, text string, modifyTime time.Time) {
		number := getStatus(t, a.Path(name)).Ino
		path := fmt.Sprintf("%s/%s/%02x/%x", f.dataDirectory, listNames(t, f.dataDirectory)[0], number&0xff, number)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		writeFile(t, path, text)
		require.NoError(t, os.Chtimes(path, modifyTime, modifyTime))
	}
	storeContents("leftover", "secret", time.Now().Add(-time.Hour))
	// A mount of the first release replaces the contents but not the layout.
	storeContents("first_release", "newest", time.Now())
	requireText(t, "newest", a.Path("first_release"))
	_, err := os.ReadFile(a.Path("replaced"))
	require.ErrorIs(t, err, syscall.EIO)
	for _, name := range names {
		require.NoError(t, tryFlock(openFile(t, a.Path(name), os.O_RDONLY), syscall.LOCK_EX), name)
		require.ErrorIs(t, tryFlock(openFile(t, b.Path(name), os.O_RDONLY), syscall.LOCK_SH), syscall.EAGAIN, name)
		_, err := os.ReadFile(a.Path(name))
		require.ErrorIs(t, err, syscall.EIO, name)
		_, err = openFile(t, a.Path(name), os.O_WRONLY|os.O_APPEND).WriteString("more")
		require.ErrorIs(t, err, syscall.EIO, name)
		require.ErrorIs(t, os.Truncate(a.Path(name), 3), syscall.EIO, name)
	}

	for _, name := range []string{"replaced", "leftover"} {
		writeFile(t, a.Path(name), "new")
		require.NoError(t, os.Truncate(a.Path(name), 4))
		requireText(t, "new\x00", b.Path(name))
	}
	require.NoError(t, fileSystem.Truncate(t.Context(), "emptied", 0))
	for _, name := range []string{"emptied", "empty"} {
		require.NoError(t, fileSystem.Truncate(t.Context(), name, 2))
		requireText(t, "\x00\x00", b.Path(name))
	}

	require.NoError(t, os.Remove(b.Path("deleted")))
	harness.WaitUntil(t, "the queue of deleted inodes is empty", func() bool {
		for _, err := range fileSystem.ListDeleted(t.Context()) {
			require.NoError(t, err)
			return false
		}
		return true
	})
}
