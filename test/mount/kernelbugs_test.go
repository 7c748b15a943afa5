package mount

import (
	"errors"
	"fmt"
	"math"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

// findViolation repeats attempt for 3 s, and returns its first error.
func findViolation(attempt func(round int64) error) (violation error) {
	for round, deadline := int64(1), time.Now().Add(3*time.Second); violation == nil && time.Now().Before(deadline); round++ {
		violation = attempt(round)
	}
	return violation
}

func TestKnownBugDirectoryFlockCoversOneMount(t *testing.T) {
	f := startFixture(t)
	lock := func() error {
		return unix.Flock(int(openFile(t, f.mount().Directory, os.O_RDONLY).Fd()), unix.LOCK_EX|unix.LOCK_NB)
	}
	require.NoError(t, lock())
	var violation error
	if lock() == nil {
		violation = errors.New("two mounts hold LOCK_EX on one directory")
	}
	knownbug.ExpectFailure(t, "directory-flock-is-local", violation)
}

func TestKnownBugMovedDirectoryKeepsFormerPath(t *testing.T) {
	f := startFixture(t)
	m := f.mount()
	require.NoError(t, os.Mkdir(m.Path("old"), 0o755))
	directory := openFile(t, m.Path("old"), os.O_RDONLY)
	require.NoError(t, f.openFileSystem().Rename(t.Context(), "old", "new"))
	var violation error
	if path := readDescriptorPath(t, directory); path == m.Path("old") {
		violation = fmt.Errorf("the path is still %q", path)
	}
	knownbug.ExpectFailure(t, "getcwd-after-remote-move", violation)
}

// The source and the target never exist together. The caller may change nothing, so EACCES stands for success.
func TestKnownBugRenameOutsideThePIDNamespaceIsRefused(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	m, other := f.mountInPIDNamespace(), f.openFileSystem()
	writeFile(t, m.Path("a"), "")
	defer startLoops(t, func() error {
		return errors.Join(other.Rename(t.Context(), "a", "b"), other.Rename(t.Context(), "b", "a"))
	})()
	runAs(t, otherID, otherID, nil, func() {
		knownbug.ExpectFailure(t, "rename-refused-for-former-state", findViolation(func(int64) error {
			return ignoreErrnos(unix.Renameat2(unix.AT_FDCWD, m.Path("a"), unix.AT_FDCWD, m.Path("b"), unix.RENAME_NOREPLACE), syscall.ENOENT, syscall.EACCES)
		}))
	})
}

func TestKnownBugFchmodUsesFormerOwner(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	file := openFile(t, f.mount().Path("file"), os.O_RDWR|os.O_CREATE)
	require.NoError(t, os.Chown(f.mount().Path("file"), ownerID, ownerID))
	runAs(t, ownerID, ownerID, nil, func() { knownbug.ExpectFailure(t, "fchmod-uses-former-owner", file.Chmod(0o600)) })
}

func TestKnownBugBlockCountIncludesHoles(t *testing.T) {
	file := openFile(t, startFixture(t).mount().Path("sparse"), os.O_RDWR|os.O_CREATE)
	writeAt(t, file, "x", 1<<30)
	var violation error
	if getOpenStatus(t, file).Blocks > 1<<20 {
		violation = errors.New("st_blocks includes a hole of 1 GiB")
	}
	knownbug.ExpectFailure(t, "holes-count-as-data", violation)
}

func TestKnownBugInodeNumbersExceed32Bits(t *testing.T) {
	m := startFixture(t).mount()
	knownbug.ExpectFailure(t, "inode-numbers-exceed-32-bits", findViolation(func(round int64) error {
		path := m.Path(fmt.Sprint(round))
		require.NoError(t, os.Mkdir(path, 0o755))
		if number := getStatus(t, path).Ino; number > math.MaxUint32 {
			return fmt.Errorf("inode number %d overflows a 32-bit stat", number)
		}
		return nil
	}))
}
