package mount

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTruncationByGoAPILeavesNoFormerBytes(t *testing.T) {
	f := startFixture(t)
	a, b, readOnly, fileSystem := f.mount(), f.mount(), f.mount("-o", "ro"), f.openFileSystem()
	truncate := func(path string, sizes ...int64) {
		for _, size := range sizes {
			require.NoError(t, fileSystem.Truncate(t.Context(), path, size))
		}
	}
	requireEverywhere := func(expected, path string) {
		t.Helper()
		for _, directory := range []string{readOnly.Directory, b.Directory, a.Directory} {
			requireText(t, expected, directory+"/"+path)
		}
	}
	for _, path := range []string{"api", "mount", "hole", "open"} {
		writeFile(t, a.Path(path), "former")
	}

	truncate("api", 4, 5, 2, 7)
	requireEverywhere("fo\x00\x00\x00\x00\x00", "api")
	names, err := fileSystem.ListXattrs(t.Context(), "api")
	require.NoError(t, err)
	require.Empty(t, names)

	truncate("mount", 1)
	require.NoError(t, os.Truncate(b.Path("mount"), 4))
	requireEverywhere("f\x00\x00\x00", "mount")

	// Two mounts write into the truncated range, and neither replaces the bytes of the other.
	first, second := openFile(t, a.Path("hole"), os.O_WRONLY), openFile(t, b.Path("hole"), os.O_WRONLY)
	truncate("hole", 0)
	writeAt(t, first, "A", 1)
	writeAt(t, second, "B", 4)
	require.NoError(t, first.Close())
	require.NoError(t, second.Close())
	requireEverywhere("\x00A\x00\x00B", "hole")

	// The truncation falls between two writes of one descriptor.
	writer := openFile(t, a.Path("open"), os.O_WRONLY)
	writeAt(t, writer, "F", 0)
	require.NoError(t, writer.Sync())
	truncate("open", 2)
	writeAt(t, writer, "E", 4)
	require.NoError(t, writer.Close())
	truncate("open", 6)
	requireEverywhere("Fo\x00\x00E\x00", "open")
	f.RequireSuccess("fsck", fileSystemName)
}

func TestExtensionShowsNoWritesOfKilledMount(t *testing.T) {
	f := startSerialFixture(t)
	survivor, other, fileSystem := f.mount(), f.mount(), f.openFileSystem()
	for name, extend := range map[string]func(*os.File){
		"truncate": func(file *os.File) { require.NoError(t, file.Truncate(8)) },
		"write":    func(file *os.File) { writeAt(t, file, "\x00", 7) },
		"api":      func(*os.File) { require.NoError(t, fileSystem.Truncate(t.Context(), "api", 8)) },
	} {
		victim := f.mount()
		writeFile(t, survivor.Path(name), "f")
		writeAt(t, openFile(t, other.Path(name), os.O_WRONLY), "f", 0)
		writeAt(t, openFile(t, victim.Path(name), os.O_WRONLY), "ormer", 1)
		victim.Stop(syscall.SIGKILL)
		committed, err := os.ReadFile(survivor.Path(name)) // It has one byte unless the kill took 3 s.
		require.NoError(t, err)
		extend(openFile(t, survivor.Path(name), os.O_WRONLY))
		requireText(t, string(committed)+strings.Repeat("\x00", 8-len(committed)), survivor.Path(name))
	}
}
