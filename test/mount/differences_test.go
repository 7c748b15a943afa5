package mount

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

// These tests pin the section "Differences from a local disk" of docs/mount.md. knowndifferences_test.go has its wrong answers.

func TestExitingJobWaitsForItsCommit(t *testing.T) {
	terminateJob(t, 0, func(job *os.Process, exited <-chan error) {
		time.Sleep(500 * time.Millisecond)
		_ = job.Kill()              // The job may have exited.
		time.Sleep(4 * time.Second) // It exceeds the wait of a job that a signal has ended.
		require.Empty(t, exited)
	})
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

func TestInvisibleSetxattrAfterOtherAppendEnds(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	file, otherPath := openFile(t, f.mountInPIDNamespace().Path("file"), os.O_CREATE|os.O_RDWR), f.mount().Path("file")
	require.NoError(t, errors.Join(file.Chmod(0o664), writeDurably(otherPath, os.O_APPEND, "x")))
	require.NoError(t, unix.Fsetxattr(int(file.Fd()), "user.a", nil, 0)) // It can wait for its own lock, up to a timeout.
	require.EqualValues(t, 1, getOpenStatus(t, file).Size)
}

// findViolationBesideReplacements repeats an invisible call while eight clients replace its path.
func findViolationBesideReplacements(t *testing.T, call func(path string) error) error {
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
	return findViolation(func(int64) error { return call(path) })
}

func TestInvisibleCallOnReplacedNameIsStaleOnlyForChanges(t *testing.T) {
	require.NoError(t, findViolationBesideReplacements(t, func(path string) error {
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
