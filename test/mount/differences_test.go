package mount

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

// These tests pin the section "Differences from a local disk" of docs/mount.md.

func TestInvisibleEmptyChownFailsUnlessFileIsWritten(t *testing.T) {
	skipUnlessRoot(t)
	path := startFixture(t).mountInPIDNamespace().Path("program")
	runScript(t, `touch "$1"; chmod 6755 "$1"`, path)
	runAs(t, ownerID, ownerID, nil, func() { require.ErrorIs(t, unix.Chown(path, -1, -1), unix.EPERM) })
	openFile(t, path, os.O_WRONLY)
	runAs(t, ownerID, ownerID, nil, func() { require.NoError(t, unix.Chown(path, -1, -1)) })
	require.EqualValues(t, unix.S_IFREG|0o6755, getStatus(t, path).Mode)
}

func TestOffsetAfterAppendMissesOtherMounts(t *testing.T) {
	f := startFixture(t)
	file := openFile(t, f.mount().Path("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND)
	require.NoError(t, writeDurably(f.mount().Path("log"), os.O_APPEND, "a"))
	_, err := file.WriteString("b")
	require.NoError(t, err)
	offset, err := file.Seek(0, io.SeekCurrent)
	require.NoError(t, err)
	require.EqualValues(t, 1, offset)
	requireText(t, "ab", file.Name())
}

func TestExitingJobWaitsForItsCommit(t *testing.T) {
	terminateJob(t, 0, func(job *os.Process, exited <-chan error) {
		time.Sleep(500 * time.Millisecond)
		_ = job.Kill()              // The job may have exited.
		time.Sleep(4 * time.Second) // It exceeds the wait of a job that a signal has ended.
		require.Empty(t, exited)
	})
}

func TestDirectoryFlockCoversOneMount(t *testing.T) {
	f := startFixture(t)
	lock := func() error {
		return unix.Flock(int(openFile(t, f.mount().Directory, os.O_RDONLY).Fd()), unix.LOCK_EX|unix.LOCK_NB)
	}
	require.NoError(t, lock())
	require.NoError(t, lock())
}

func TestInvisibleOverwriteOfOtherAppendIsInterruptedOnce(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	file := openFile(t, f.mountInPIDNamespace().Path("file"), os.O_CREATE|os.O_WRONLY)
	require.NoError(t, writeDurably(f.mount().Path("file"), 0, "old"))
	_, err := unix.Pwrite(int(file.Fd()), []byte("new"), 0)
	require.ErrorIs(t, err, syscall.EINTR)
	_, err = unix.Pwrite(int(file.Fd()), []byte("new"), 0)
	require.NoError(t, err)
	requireText(t, "new", file.Name())
}

func TestInvisibleAppendMissesTruncation(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	file, otherPath := openFile(t, f.mountInPIDNamespace().Path("log"), os.O_CREATE|os.O_WRONLY), f.mount().Path("log")
	require.NoError(t, errors.Join(appendWithFlag(file, "old"), file.Sync(), os.Truncate(otherPath, 0), appendWithFlag(file, "new"), file.Sync()))
	requireText(t, "\x00\x00\x00new", otherPath)
}

func TestInvisibleSetxattrAfterOtherAppendEnds(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	file, otherPath := openFile(t, f.mountInPIDNamespace().Path("file"), os.O_CREATE|os.O_RDWR), f.mount().Path("file")
	require.NoError(t, errors.Join(file.Chmod(0o664), writeDurably(otherPath, os.O_APPEND, "x")))
	require.NoError(t, unix.Fsetxattr(int(file.Fd()), "user.a", nil, 0)) // It can wait for its own lock, up to a timeout.
	require.EqualValues(t, 1, getOpenStatus(t, file).Size)
}

func TestInvisibleDeadlockIsNotDetected(t *testing.T) {
	m := startFixture(t).mountInPIDNamespace()
	exitCodes := startDeadlock(t, m, m)
	time.Sleep(3 * time.Second) // It covers two searches.
	require.Empty(t, exitCodes)
}

func TestInvisibleCallOnReplacedNameIsStaleOnlyForChanges(t *testing.T) {
	f := startFixture(t)
	path, other := f.mountInPIDNamespace().Path("file"), f.openFileSystem()
	writeFile(t, path, "")
	var writers []func() error
	for index := range 8 {
		writers = append(writers, func() error {
			_, err := other.Mknod(t.Context(), fmt.Sprint(index), client.Node{Mode: 0o644, Initial: client.AttributeChange{Fields: client.FieldExtents}})
			return errors.Join(err, other.Rename(t.Context(), fmt.Sprint(index), "file"))
		})
	}
	defer startLoops(t, writers...)()
	require.NoError(t, findViolation(func(int64) error {
		return errors.Join(ignoreErrnos(unix.Chmod(path, 0o600), unix.ESTALE), unix.Stat(path, new(unix.Stat_t)), tryOpen(path, os.O_RDONLY))
	}))
}

func TestStatThroughDotDotWaitsForTransactionOfAncestor(t *testing.T) {
	m, _ := startWithUnfinishedTransaction(t)
	require.ErrorIs(t, unix.Stat(m.Path("../"+filepath.Base(m.Directory)+"/file"), &unix.Stat_t{}), syscall.ETIMEDOUT)
}

func TestAnySignalInterruptsInvisibleCallInOutage(t *testing.T) {
	_, err := makeDirectoryInOutage(t, "60s")
	require.ErrorIs(t, err, syscall.EINTR)
}
