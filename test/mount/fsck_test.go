package mount

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

func TestFsckNamesEachFileThatCannotBeRead(t *testing.T) {
	f := startFixture(t)
	m := f.mount()
	// A file has several objects if a parallel test forks during its write, since the child closes the descriptor.
	objects := map[string][]string{}
	for _, name := range []string{"intact", "flipped", "short", "missing"} {
		require.NoError(t, os.WriteFile(m.Path(name), make([]byte, 3<<20), 0o644))
		objects[name] = f.listObjects(getStatus(t, m.Path(name)).Ino)
	}
	require.Zero(t, m.Stop(syscall.SIGTERM))
	require.Contains(t, f.RequireSuccess("fsck"), "0 problems")

	for name, damage := range map[string]func(stored []byte) []byte{
		"flipped": func(stored []byte) []byte { stored[len(stored)*2/3] ^= 1; return stored },
		"short":   func(stored []byte) []byte { return stored[:len(stored)-1] },
	} {
		for _, path := range objects[name] {
			stored, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, damage(stored), 0o600))
		}
	}
	for _, path := range objects["missing"] {
		require.NoError(t, os.Remove(path))
	}
	source := t.TempDir()
	writeFile(t, filepath.Join(source, "imported"), "text")
	f.RequireSuccess("import", source, fileSystemName+":/tree")

	output := f.RequireFailure(1, "found 4 problems", "fsck").Stdout
	m = f.mount()
	for _, name := range []string{"flipped", "short", "missing", "tree/imported"} {
		require.Contains(t, output, `"/`+name+`": `)
		requireUnreadable(t, m.Path(name))
	}
}

func TestFsckSaysThatUnreachableContentsAreUnchecked(t *testing.T) {
	f := startFixture(t)
	m := f.mount()
	writeFile(t, m.Path("file"), "text")
	require.Zero(t, m.Stop(syscall.SIGTERM))
	require.NoError(t, os.Rename(f.dataDirectory, filepath.Join(t.TempDir(), "moved")))
	f.RequireSuccess("fsck", "--data-dir", "")
	output := f.RequireFailure(1, "were not checked", "fsck").Stdout
	require.Contains(t, output, "unchecked contents")
	require.NotContains(t, output, "0 problems")
	f.RequireFailure(1, "does not hold the contents", "fsck", "--data-dir", t.TempDir())
}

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
