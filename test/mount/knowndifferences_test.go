package mount

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

// These rows of "Differences from a local disk" in docs/mount.md are wrong answers, or a hang.

func TestKnownBugInvisibleEmptyChownSucceeds(t *testing.T) {
	skipUnlessRoot(t)
	path := startFixture(t).mountInPIDNamespace().Path("program")
	runScript(t, `touch "$1"; chmod 6755 "$1"`, path)
	runAs(t, ownerID, ownerID, nil, func() { require.ErrorIs(t, unix.Chown(path, -1, -1), unix.EPERM) })
	openFile(t, path, os.O_WRONLY)
	var err error
	runAs(t, ownerID, ownerID, nil, func() { err = unix.Chown(path, -1, -1) })
	knownbug.RequireFailure(t, "empty-chown-ignores-ownership", compareResult(t, "chown", err, unix.EPERM, nil))
	require.EqualValues(t, unix.S_IFREG|0o6755, getStatus(t, path).Mode)
}

func TestKnownBugOffsetAfterAppend(t *testing.T) {
	f := startFixture(t)
	file := openFile(t, f.mount().Path("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND)
	require.NoError(t, writeDurably(f.mount().Path("log"), os.O_APPEND, "a"))
	require.NoError(t, getError(file.WriteString("b")))
	offset, err := file.Seek(0, io.SeekCurrent)
	require.NoError(t, err)
	knownbug.RequireFailure(t, "offset-after-append", compareResult(t, "lseek", int(offset), 2, 1))
	requireText(t, "ab", file.Name())
}

func TestKnownBugDirectoryFlockCoversOneMount(t *testing.T) {
	f := startFixture(t)
	lock := func() error {
		return unix.Flock(int(openFile(t, f.mount().Directory, os.O_RDONLY).Fd()), unix.LOCK_EX|unix.LOCK_NB)
	}
	require.NoError(t, lock())
	knownbug.RequireFailure(t, "directory-flock-is-local", compareResult(t, "the second flock", lock(), unix.EAGAIN, nil))
}

func TestKnownBugInvisibleAppendMissesTruncation(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	file, otherPath := openFile(t, f.mountInPIDNamespace().Path("log"), os.O_CREATE|os.O_WRONLY), f.mount().Path("log")
	require.NoError(t, errors.Join(appendWithFlag(file, "old"), file.Sync(), os.Truncate(otherPath, 0), appendWithFlag(file, "new"), file.Sync()))
	data, err := os.ReadFile(otherPath)
	require.NoError(t, err)
	knownbug.RequireFailure(t, "invisible-append-misses-truncation", compareResult(t, "the read", string(data), "new", "\x00\x00\x00new"))
}

func TestKnownBugInvisibleVectorAppendIsSplit(t *testing.T) {
	const vectorCount = 1024
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	log := openFile(t, f.mountInPIDNamespace().Path("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND|unix.O_DSYNC)
	other := openFile(t, f.mount().Path("log"), os.O_WRONLY|os.O_APPEND|unix.O_DSYNC)
	defer startLoops(t, func() error { return appendWithFlag(other, "b") })()
	knownbug.ExpectFailure(t, "invisible-vector-append-is-split", findViolation(func(round int64) error {
		require.NoError(t, getError(unix.Writev(int(log.Fd()), slices.Repeat([][]byte{[]byte("a")}, vectorCount))))
		data, err := os.ReadFile(other.Name())
		require.NoError(t, err)
		require.EqualValues(t, vectorCount*round, bytes.Count(data, []byte("a")))
		if count := bytes.Count(data, bytes.Repeat([]byte("a"), vectorCount)); int64(count) < round {
			return fmt.Errorf("%d of %d records are whole", count, round)
		}
		return nil
	}))
}

func TestKnownBugInvisibleCallOnReplacedNameIsStale(t *testing.T) {
	violation := findViolationBesideReplacements(t, func(path string) error { return unix.Chmod(path, 0o600) })
	require.NoError(t, ignoreErrnos(violation, unix.ESTALE))
	knownbug.ExpectFailure(t, "invisible-call-on-replaced-name-is-stale", violation)
}

func TestKnownBugInvisibleDeadlockIsNotDetected(t *testing.T) {
	m := startFixture(t).mountInPIDNamespace()
	exitCodes := startDeadlock(t, m, m)
	time.Sleep(3 * time.Second) // It covers two searches.
	knownbug.RequireFailure(t, "invisible-deadlock-is-not-detected", compareResult(t, "the check for an ended process", len(exitCodes) > 0, true, false))
}
