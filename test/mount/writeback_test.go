package mount

import (
	"bytes"
	"io"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// startSerialFixture is startFixture for a test whose descriptors no child of a parallel test may close.
func startSerialFixture(t *testing.T) fixture {
	harness.SkipWithoutFUSE(t)
	f := fixture{harness.StartCluster(t, localcluster.Config{}), t.TempDir()}
	f.RequireSuccess("fs", "create", fileSystemName)
	return f
}

// TestSynchronousWriteSurvivesMountCrash kills the mount after write(2) has returned.
func TestSynchronousWriteSurvivesMountCrash(t *testing.T) {
	f := startSerialFixture(t)
	for name, flags := range map[string]int{
		"sync": unix.O_SYNC, "append_sync": unix.O_APPEND | unix.O_SYNC, "append_dsync": unix.O_APPEND | unix.O_DSYNC,
	} {
		writer := f.mount()
		descriptor, err := unix.Open(writer.Path(name), unix.O_CREAT|unix.O_WRONLY|unix.O_CLOEXEC|flags, 0o644)
		require.NoError(t, err)
		_, err = unix.Write(descriptor, []byte("committed record\n"))
		require.NoError(t, err)
		writer.Stop(syscall.SIGKILL)
		unix.Close(descriptor)
		data, err := os.ReadFile(f.mount().Path(name))
		require.NoError(t, err)
		assert.Equal(t, "committed record\n", string(data), "file %q", name)
	}
}

// TestLockPublishesMappedWrites changes a shared mapping under flock(2) on one mount, and reads under the lock on another.
func TestLockPublishesMappedWrites(t *testing.T) {
	f := startSerialFixture(t)
	first, second := f.mount(), f.mount()
	writeFile(t, first.Path("counter"), "old")
	writer, reader := openFile(t, first.Path("counter"), os.O_RDWR), openFile(t, second.Path("counter"), os.O_RDWR)
	mapping, err := unix.Mmap(int(writer.Fd()), 0, 3, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { assert.NoError(t, unix.Munmap(mapping)) }()
	require.NoError(t, unix.Flock(int(writer.Fd()), unix.LOCK_EX))
	copy(mapping, "new")
	require.NoError(t, unix.Flock(int(writer.Fd()), unix.LOCK_UN))
	require.NoError(t, unix.Flock(int(reader.Fd()), unix.LOCK_EX))
	data, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, "new", string(data))
}

// TestWriterLearnsOfWritebackError checks that a writer's fsync(2) or close(2) fails when its bytes were lost.
func TestWriterLearnsOfWritebackError(t *testing.T) {
	f, storage := startFaultyFixture(t)
	m := f.mount()
	for name, intervene := range map[string]func(path string){
		"nothing":       func(string) {},
		"stat":          func(path string) { _, _ = os.Stat(path) },
		"reader_fsync":  nil,
		"child_close":   func(string) { runScript(t, "true") },
		"another_fsync": nil,
	} {
		path := m.Path(name)
		writer := openFile(t, path, os.O_CREATE|os.O_WRONLY)
		if intervene == nil {
			other := openFile(t, path, map[string]int{"another_fsync": os.O_WRONLY}[name])
			intervene = func(string) { assert.ErrorIs(t, other.Sync(), syscall.ENOSPC) }
		}
		storage.isFull.Store(true)
		writeAt(t, writer, "frame", 0)
		intervene(path)
		storage.isFull.Store(name == "nothing")
		assert.ErrorIs(t, writer.Sync(), syscall.ENOSPC, name)
		assert.ErrorIs(t, writer.Close(), syscall.ENOSPC, name)
		storage.isFull.Store(false)
		requireText(t, "", path)
	}
}

func TestMappedPageKeepsWritesOfOtherMount(t *testing.T) {
	f := startSerialFixture(t)
	a, b := f.mount(), f.mount()
	writeFile(t, a.Path("file"), "head")
	mapping := mapFile(t, openFile(t, a.Path("file"), os.O_RDWR), 4)
	mapping[3] = 'D'
	require.NoError(t, writeDurably(b.Path("file"), 0, "H"))
	require.NoError(t, writeDurably(b.Path("file"), os.O_APPEND, "tail"))
	getStatus(t, a.Path("file"))
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	requireText(t, "HeaDtail", b.Path("file"))

	mapping[0] = 'h'
	require.NoError(t, os.Truncate(b.Path("file"), 2))
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	requireText(t, "he", b.Path("file"))

	// This page is read after an append that the kernel does not know.
	writeFile(t, a.Path("grown"), "head")
	mapping = mapFile(t, openFile(t, a.Path("grown"), os.O_RDWR), 4)
	require.NoError(t, writeDurably(b.Path("grown"), os.O_APPEND, "tail"))
	mapping[0] = 'H'
	getStatus(t, a.Path("grown"))
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	requireText(t, "Headtail", b.Path("grown"))
}

func TestMappedPagePastTheCopyLimitIsMerged(t *testing.T) {
	const copyLimit = 256 << 20
	f := startSerialFixture(t)
	a, b := f.mount(), f.mount()
	large := openFile(t, a.Path("large"), os.O_CREATE|os.O_RDWR)
	require.NoError(t, large.Truncate(copyLimit))
	require.Equal(t, copyLimit, bytes.Count(mapFile(t, large, copyLimit), []byte{0}))
	firstPage := string(make([]byte, os.Getpagesize())) // It is always in memory.
	writeFile(t, a.Path("file"), firstPage+"ab")
	mapping := mapFile(t, openFile(t, a.Path("file"), os.O_RDWR), len(firstPage)+2)[len(firstPage):]
	mapping[1] = 'B'
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	require.NoError(t, writeDurably(b.Path("file"), 0, firstPage+"A"))
	mapping[1] = 'C'
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	requireText(t, firstPage+"AC", b.Path("file"))
}

func TestMappedPageWithHoleKeepsWritesOfOtherMount(t *testing.T) {
	f := startSerialFixture(t)
	a, b := f.mount(), f.mount()
	writeFile(t, a.Path("file"), "abcde")
	file := openFile(t, a.Path("file"), os.O_RDWR)
	mapping := mapFile(t, file, 5)
	require.Equal(t, "abcde", string(mapping))
	require.NoError(t, unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 1, 3))
	require.NoError(t, writeDurably(b.Path("file"), 0, "AB"))
	copy(mapping[3:], "dE")
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	requireText(t, "AB\x00dE", b.Path("file"))
}

func TestWriteClearsSetUserIDBitThatFollowedOpen(t *testing.T) {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	path, otherPath := f.mount().Path("file"), f.mount().Path("file")
	writeFile(t, path, "old")
	file := openFile(t, path, os.O_WRONLY)
	require.NoError(t, unix.Chmod(otherPath, 0o4777))
	runAs(t, 1000, 1000, nil, func() { writeAt(t, file, "new", 0) })
	require.NoError(t, file.Sync())
	requireText(t, "new", otherPath)
	require.Zero(t, getStatus(t, otherPath).Mode&unix.S_ISUID)
}
