package mount

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

// compareText returns an error unless the file at path holds expected.
func compareText(t *testing.T, expected, path string) error {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	if string(data) != expected {
		return fmt.Errorf("the file holds %q; expected %q", data, expected)
	}
	return nil
}

// TestKnownBugSendfileBesideSizeChanges usually gets ESTALE, since an append is in progress. Zeros need a preemption of the reader.
func TestKnownBugSendfileBesideSizeChanges(t *testing.T) {
	f := startFixture(t)
	log, otherPath := openFile(t, f.mount().Path("log"), os.O_CREATE|os.O_RDWR|os.O_APPEND), f.mount().Path("log")
	defer startLoops(t, func() error {
		_, err := log.WriteString("record")
		return err
	})()
	var violation error
	for index := 0; index < 100 && violation == nil; index++ {
		require.NoError(t, os.Truncate(otherPath, 0))
		var text string
		if text, violation = readWithSendfile(t, log); strings.Contains(text, "\x00") {
			violation = errors.New("sendfile returned zeros")
		}
	}
	knownbug.ExpectFailure(t, "sendfile-gets-zeros", violation)
}

func TestKnownBugSyncfsCommitsNothing(t *testing.T) {
	f := startFixture(t)
	file, otherPath := openFile(t, f.mount().Path("file"), os.O_CREATE|os.O_WRONLY), f.mount().Path("file")
	writeAt(t, file, "synced", 0)
	require.NoError(t, unix.Syncfs(int(file.Fd())))
	knownbug.ExpectFailure(t, "syncfs-commits-nothing", compareText(t, "synced", otherPath))
}

// findViolation repeats attempt for 3 s, and returns its first error.
func findViolation(attempt func(round int64) error) (violation error) {
	for round, deadline := int64(1), time.Now().Add(3*time.Second); violation == nil && time.Now().Before(deadline); round++ {
		violation = attempt(round)
	}
	return violation
}

// findViolationWithin is findViolation for a bug that nearly every attempt shows, so that load cannot hide it.
func findViolationWithin(maxRoundCount int64, attempt func(round int64) error) (violation error) {
	for round := int64(1); violation == nil && round <= maxRoundCount; round++ {
		violation = attempt(round)
	}
	return violation
}

func TestKnownBugInodeNumbersExceed32Bits(t *testing.T) {
	m := startFixture(t).mount()
	knownbug.RequireFailure(t, "inode-numbers-exceed-32-bits", findViolationWithin(1000, func(round int64) error {
		path := m.Path(fmt.Sprint(round))
		require.NoError(t, os.Mkdir(path, 0o755))
		if number := getStatus(t, path).Ino; number > math.MaxUint32 {
			return fmt.Errorf("inode number %d overflows a 32-bit stat", number)
		}
		return nil
	}))
}

func TestKnownBugMountHasNoFileHandles(t *testing.T) {
	_, _, err := unix.NameToHandleAt(unix.AT_FDCWD, startFixture(t).mount().Directory, 0)
	knownbug.RequireFailure(t, "file-handles-go-stale", err)
}

// The mount is stopped while the kernel copies the path, and then reads a longer one from the same buffer.
func TestKnownBugRewrittenPathGivesFormerTimes(t *testing.T) {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	m, other := f.mount(), f.openFileSystem()
	require.NoError(t, os.MkdirAll(m.Path("a/b/c"), 0o755))
	require.NoError(t, other.Chtimes(t.Context(), "a", time.Unix(1, 0), time.Unix(1, 0)))
	path, status := []byte(m.Path("a\x00b/c\x00")), new(unix.Statx_t)
	m.SendSignal(syscall.SIGSTOP)
	defer m.SendSignal(syscall.SIGCONT)
	result := startBlockedCall(t, func() error {
		_, _, errno := unix.Syscall6(unix.SYS_STATX, 0, uintptr(unsafe.Pointer(&path[0])), 0, unix.STATX_BASIC_STATS, uintptr(unsafe.Pointer(status)), 0)
		return ignoreErrnos(errno, 0)
	})
	path[len(m.Path("a"))] = '/'
	m.SendSignal(syscall.SIGCONT)
	require.NoError(t, <-result)
	var violation error
	if status.Mtime.Sec != 1 {
		violation = fmt.Errorf("the modification time is %d; expected 1", status.Mtime.Sec)
	}
	knownbug.ExpectFailure(t, "rewritten-path-gives-former-times", violation)
}
