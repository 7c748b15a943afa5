package mount

import (
	"bytes"
	"os"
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

func TestPartialWriteReportsItsCount(t *testing.T) {
	path := startSmallStorageFixture(t).mount().Path("log")
	record := bytes.Repeat([]byte("x"), 100_000)
	count, err := openFile(t, path, os.O_CREATE|os.O_WRONLY|os.O_APPEND).Write(record)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.NoError(t, os.Truncate(path, int64(count+1)))
	requireText(t, string(record[:count])+"\x00", path)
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
