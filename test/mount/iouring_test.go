package mount

import (
	"encoding/binary"
	"errors"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// statWithIOURing submits one IORING_OP_STATX to a new ring, whose worker thread resolves path.
func statWithIOURing(t *testing.T, path string) (*unix.Statx_t, error) {
	const (
		opcodeStatx, enterGetEvents, offsetOfEntries, ringSize = 21, 1, 0x10000000, 512
		// These are indexes of struct io_uring_params.
		submissionTail, completionEntries = 11, 25
	)
	var parameters [30]uint32
	ring, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&parameters)), 0)
	if errno == unix.ENOSYS || errno == unix.EPERM {
		t.Skipf("io_uring is disabled: %v", errno)
	}
	require.Zero(t, errno)
	defer unix.Close(int(ring))
	rings, ringsError := unix.Mmap(int(ring), 0, ringSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	entry, entryError := unix.Mmap(int(ring), offsetOfEntries, 64, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, errors.Join(ringsError, entryError))
	defer func() { assert.NoError(t, errors.Join(unix.Munmap(rings), unix.Munmap(entry))) }()

	var pinner runtime.Pinner
	defer pinner.Unpin()
	status, name := new(unix.Statx_t), unsafe.StringData(path+"\x00")
	pinner.Pin(status)
	pinner.Pin(name)
	entry[0] = opcodeStatx
	binary.NativeEndian.PutUint64(entry[8:], uint64(uintptr(unsafe.Pointer(status))))
	binary.NativeEndian.PutUint64(entry[16:], uint64(uintptr(unsafe.Pointer(name))))
	binary.NativeEndian.PutUint32(entry[24:], unix.STATX_BASIC_STATS)
	binary.NativeEndian.PutUint32(rings[parameters[submissionTail]:], 1)
	completion := rings[parameters[completionEntries]:]
	binary.NativeEndian.PutUint64(entry[32:], 1)      // The completion repeats this user_data.
	for binary.NativeEndian.Uint64(completion) == 0 { // A signal ends the wait early.
		_, _, errno = unix.Syscall6(unix.SYS_IO_URING_ENTER, ring, 1, 1, enterGetEvents, 0, 0)
		require.Contains(t, []syscall.Errno{0, unix.EINTR}, errno)
	}
	if result := int32(binary.NativeEndian.Uint32(completion[8:])); result < 0 {
		return nil, syscall.Errno(-result)
	}
	return status, nil
}

// The first change meets live grants, which a caller that the mount cannot read must end.
func TestStatThroughIOURingSeesOtherClients(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	m, other := f.mount("--http-listen", "127.0.0.1:0"), f.openFileSystem()
	path := m.Path("a/b/c/file")
	require.NoError(t, errors.Join(os.MkdirAll(m.Path("a/b/c"), 0o755), unix.Mknod(path, unix.S_IFREG|0o644, 0)))
	runtime.LockOSThread() // The worker ends with the thread that has submitted its request.
	defer runtime.UnlockOSThread()
	obtainGrants(t, m, path)
	for version := range int64(10) {
		require.NoError(t, other.Rename(t.Context(), "a/b", "a/moved"))
		_, err := statWithIOURing(t, path)
		require.ErrorIs(t, err, unix.ENOENT)
		require.NoError(t, other.Rename(t.Context(), "a/moved", "a/b"))
		for _, name := range []string{"a/b/c/file", "a/b"} {
			require.NoError(t, other.Chtimes(t.Context(), name, time.Unix(0, 0), time.Unix(version, 0)))
			status, err := statWithIOURing(t, m.Path(name))
			require.NoError(t, err)
			require.Equal(t, version, status.Mtime.Sec, name)
		}
	}
}
