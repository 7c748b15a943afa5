package mount

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// startSmallStorageFixture returns a fixture whose data directory holds 64 KiB.
func startSmallStorageFixture(t *testing.T) fixture {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	require.NoError(t, unix.Mount("tmpfs", f.dataDirectory, "tmpfs", 0, "size=64k"))
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(f.dataDirectory, unix.MNT_DETACH)) })
	return f
}

// mapFile returns a shared, writable mapping that lasts until the test ends.
func mapFile(t *testing.T, file *os.File, length int) []byte {
	mapping, err := unix.Mmap(int(file.Fd()), 0, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, unix.Munmap(mapping)) })
	return mapping
}

func TestFullStorageFailsCloseAndKeepsTheFile(t *testing.T) {
	path := startSmallStorageFixture(t).mount().Path("log")
	writeFile(t, path, "old")
	require.ErrorIs(t, writeDurably(path, os.O_APPEND, strings.Repeat("x", 100_000)), syscall.ENOSPC)
	require.NoError(t, errors.Join(os.Truncate(path, 4), writeDurably(path, os.O_APPEND, "new")))
	requireText(t, "old\x00new", path)
}

func TestWriterLearnsOfLostMappedWrites(t *testing.T) {
	const size = 1 << 20
	path := startSmallStorageFixture(t).mount().Path("file")
	writer := openFile(t, path, os.O_CREATE|os.O_RDWR)
	require.NoError(t, writer.Truncate(size))
	copy(mapFile(t, writer, size), bytes.Repeat([]byte("x"), size))
	_ = tryOpen(path, os.O_RDONLY) // Its close takes the kernel's error.
	require.ErrorIs(t, writer.Close(), syscall.ENOSPC)
}
