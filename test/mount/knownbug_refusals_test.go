package mount

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

func TestKnownBugInvisibleDeadlockIsNotDetected(t *testing.T) {
	m := startFixture(t).mountInPIDNamespace()
	var violation error
	select {
	case <-startDeadlock(t, m, m):
	case <-time.After(3 * time.Second):
		violation = errors.New("neither process got EDEADLK within 3 s")
	}
	knownbug.ExpectFailure(t, "invisible-deadlock-is-not-detected", violation)
}

func TestKnownBugInvisibleCallOnReplacedNameIsStale(t *testing.T) {
	f := startFixture(t)
	path, other := f.mountInPIDNamespace().Path("file"), f.openFileSystem()
	writeFile(t, path, "")
	var writers []func() error
	for index := range 8 {
		writers = append(writers, func() error {
			_, err := other.Create(t.Context(), fmt.Sprint(index), 0o644)
			return errors.Join(err, other.Rename(t.Context(), fmt.Sprint(index), "file"))
		})
	}
	defer startLoops(t, writers...)()
	knownbug.ExpectFailure(t, "invisible-call-on-replaced-name-is-stale", findViolation(func(int64) error { return unix.Chmod(path, 0o600) }))
}

func TestKnownBugMountHasNoFileHandles(t *testing.T) {
	_, _, err := unix.NameToHandleAt(unix.AT_FDCWD, startFixture(t).mount().Directory, 0)
	knownbug.ExpectFailure(t, "file-handles-go-stale", err)
}

func TestKnownBugReadOnlyMountStaysReadOnly(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	var violation error
	if result := f.Run("mount", fileSystemName, f.mount("-o", "ro").Directory, "-o", "remount,rw"); result.ExitCode != 0 {
		violation = errors.New(result.Stderr)
	}
	knownbug.ExpectFailure(t, "read-only-mount-refuses-remount", violation)
}

func TestKnownBugSQLiteWALCoversOneMount(t *testing.T) {
	const connectionLockOffset = 128
	f := startFixture(t)
	connect := func() error {
		return setRangeLock(openFile(t, f.mount().Path("db-shm"), os.O_CREATE|os.O_RDWR), unix.F_OFD_SETLK, unix.F_RDLCK, connectionLockOffset, 1)
	}
	knownbug.ExpectFailure(t, "sqlite-wal-loses-rows", errors.Join(connect(), connect()))
}
