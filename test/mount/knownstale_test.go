package mount

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

// In these bugs the kernel answers from a former state, or sends the same requests for two calls. Each test also requires the
// remedy of docs/mount.md.

// compareResult returns the violation of a known bug. actual must be one of the two results.
func compareResult(t *testing.T, description string, actual, expected, known any) error {
	t.Helper()
	if require.Contains(t, []any{expected, known}, actual, description); actual != expected {
		return fmt.Errorf("%s gave %#v; expected %#v", description, actual, expected)
	}
	return nil
}

// The mount's next poll may precede the read.
func TestKnownBugMappingReturnsPadding(t *testing.T) {
	f := startFixture(t)
	m, other := f.mount(), f.mount()
	knownbug.RequireFailure(t, "sendfile-gets-zeros", findViolationWithin(50, func(round int64) error {
		name := fmt.Sprint(round)
		writeFile(t, other.Path(name), "a")
		file := openFile(t, m.Path(name), os.O_RDONLY)
		mapping := mapForReading(t, file, 2)
		require.Equal(t, "a\x00", readMapping(t, mapping))
		require.NoError(t, writeDurably(other.Path(name), os.O_APPEND, "b"))
		violation := compareResult(t, "the mapping", readMapping(t, mapping), "ab", "a\x00")
		getOpenStatus(t, file)
		require.Equal(t, "ab", readMapping(t, mapping))
		return violation
	}))
}

// The mount's next poll may precede the store.
func TestKnownBugStoreOfFormerValueIsLost(t *testing.T) {
	f := startFixture(t)
	m, other := f.mount(), f.mount()
	knownbug.RequireFailure(t, "msync-drops-stored-bytes", findViolationWithin(50, func(round int64) error {
		name := fmt.Sprint(round)
		writeFile(t, other.Path(name), "1999")
		mapping := mapFile(t, openFile(t, m.Path(name), os.O_RDWR), len("1999"))
		require.Equal(t, "1999", readMapping(t, mapping))
		require.NoError(t, writeDurably(other.Path(name), 0, "2000"))
		copy(mapping, "1998")
		require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
		return compareText(t, "1998", other.Path(name))
	}))
}

func TestKnownBugInvisibleLargeReadMixesVersions(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	m := f.mountInPIDNamespace()
	writeFile(t, m.Path("file"), strings.Repeat("0", largeReadLength))
	descriptor, buffer := int(openFile(t, m.Path("file"), os.O_RDONLY).Fd()), make([]byte, largeReadLength)
	defer startLoops(t, f.newOverwriter("file"))()
	knownbug.ExpectFailure(t, "large-read-mixes-versions", findViolation(func(int64) error {
		require.NoError(t, getError(unix.Pread(descriptor, buffer, 0)))
		if count := bytes.Count(buffer, buffer[:1]); count < len(buffer) {
			return fmt.Errorf("only %d of %d bytes have one version", count, len(buffer))
		}
		return nil
	}))
}

func TestKnownBugMovedDirectoryKeepsFormerPath(t *testing.T) {
	f := startFixture(t)
	m := f.mount()
	require.NoError(t, os.Mkdir(m.Path("old"), 0o755))
	directory := openFile(t, m.Path("old"), os.O_RDONLY)
	require.NoError(t, f.openFileSystem().Rename(t.Context(), "old", "new"))
	knownbug.RequireFailure(t, "dotdot-resolves-to-former-parent", compareResult(t, "/proc", readDescriptorPath(t, directory), m.Path("new"), m.Path("old")))
	getStatus(t, m.Path("new"))
	require.Equal(t, m.Path("new"), readDescriptorPath(t, directory))
}

// The lookup of an invisible caller gives the new path an alias, which takes the place of the directory's dentry.
func TestKnownBugInvisibleDotDotReachesFormerParent(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	m := f.mountInPIDNamespace()
	runScript(t, `cd "$1"; mkdir -p old/work new; touch new/x`, m.Directory)
	directory := openFile(t, m.Path("old/work"), os.O_RDONLY)
	require.NoError(t, f.openFileSystem().Rename(t.Context(), "old/work", "new/work"))
	openFile(t, m.Path("new/work"), os.O_RDONLY)
	err := unix.Fstatat(int(directory.Fd()), "../x", &unix.Stat_t{}, 0)
	knownbug.RequireFailure(t, "dotdot-resolves-to-former-parent", compareResult(t, "stat of ../x", err, nil, unix.ENOENT))
}

// renameInvisibly repeats a rename as a user who may change nothing, so EACCES stands for success. Another client keeps
// moving the file between the source and the target, which never exist together.
func renameInvisibly(t *testing.T, flags uint, opensTarget bool, isViolation func(error, time.Duration) bool) (violation error) {
	skipUnlessRoot(t)
	f := startFixture(t)
	m, other := f.mountInPIDNamespace(), f.openFileSystem()
	writeFile(t, m.Path("a"), "")
	loops := []func() error{func() error {
		return errors.Join(other.Rename(t.Context(), "a", "b"), other.Rename(t.Context(), "b", "a"))
	}}
	if opensTarget {
		loops = append(loops, func() error { return ignoreErrnos(tryOpen(m.Path("b"), os.O_RDONLY), unix.ENOENT, unix.ESTALE) })
	}
	defer startLoops(t, loops...)()
	repeatUnprivileged(t, func() {
		startedAt := time.Now()
		if err := unix.Renameat2(unix.AT_FDCWD, m.Path("a"), unix.AT_FDCWD, m.Path("b"), flags); isViolation(err, time.Since(startedAt)) {
			violation = cmp.Or(err, errors.New("the rename reported success"))
		} else {
			require.NoError(t, ignoreErrnos(err, syscall.ENOENT, syscall.EACCES))
		}
	})
	return violation
}

func TestKnownBugInvisibleRenameFailsForFormerState(t *testing.T) {
	knownbug.ExpectFailure(t, "rename-refused-for-former-state", renameInvisibly(t, unix.RENAME_NOREPLACE, false, func(err error, _ time.Duration) bool {
		return errors.Is(err, unix.EEXIST)
	}))
}

// TestKnownBugInvisibleRenameIsSkipped has the rename that stalls for 1 s.
func TestInvisibleRenameIsNotSkippedBesideOpens(t *testing.T) {
	require.NoError(t, renameInvisibly(t, 0, true, func(err error, duration time.Duration) bool { return err == nil && duration < time.Second }))
}

// A pause of the mount must fall between the two lookups of one of the renames, none of which has the permission.
func TestKnownBugInvisibleRenameIsSkipped(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	m, other := f.mountInPIDNamespace(), f.openFileSystem()
	var violations [32]error
	var loops []func() error
	for index := range violations {
		source, target := fmt.Sprint(index, "/a"), fmt.Sprint(index, "/b")
		require.NoError(t, os.Mkdir(m.Path(fmt.Sprint(index)), 0o755))
		writeFile(t, m.Path(source), "")
		loops = append(loops, func() error {
			return errors.Join(other.Rename(t.Context(), source, target), other.Rename(t.Context(), target, source))
		}, func() error {
			runAs(t, otherID, otherID, nil, func() {
				if unix.Rename(m.Path(source), m.Path(target)) == nil {
					violations[index] = errors.New("the rename reported success")
				}
			})
			return nil
		})
	}
	stop := startLoops(t, loops...)
	for range 2 {
		time.Sleep(50 * time.Millisecond)
		m.SendSignal(syscall.SIGSTOP)
		time.Sleep(1100 * time.Millisecond)
		m.SendSignal(syscall.SIGCONT)
	}
	stop()
	knownbug.ExpectFailure(t, "invisible-rename-is-skipped", cmp.Or(violations[:]...))
}

func TestKnownBugFchmodUsesFormerOwner(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	file := openFile(t, f.mount().Path("file"), os.O_RDWR|os.O_CREATE)
	require.NoError(t, os.Chown(f.mount().Path("file"), ownerID, ownerID))
	runAs(t, ownerID, ownerID, nil, func() {
		knownbug.RequireFailure(t, "fchmod-uses-former-owner", compareResult(t, "fchmod", unix.Fchmod(int(file.Fd()), 0o600), nil, unix.EPERM))
		getOpenStatus(t, file)
		require.NoError(t, file.Chmod(0o600))
	})
}

func TestKnownBugFgetxattrReturnsFormerACL(t *testing.T) {
	f := startFixture(t)
	file, otherPath := openFile(t, f.mount().Path("file"), os.O_CREATE), f.mount().Path("file")
	readACL := func() string {
		buffer := make([]byte, 1024)
		length, err := unix.Fgetxattr(int(file.Fd()), inode.AccessACLXattr, buffer)
		require.NoError(t, ignoreErrnos(err, unix.ENODATA))
		return string(buffer[:max(length, 0)])
	}
	former, expected := readACL(), newGroupACL(sharedGroupID, 5)
	require.NoError(t, unix.Setxattr(otherPath, inode.AccessACLXattr, expected, 0))
	knownbug.RequireFailure(t, "fgetxattr-returns-former-acl", compareResult(t, "fgetxattr", readACL(), string(expected), former))
	getOpenStatus(t, file)
	require.Equal(t, string(expected), readACL())
}

func TestKnownBugFlockOutlivesClose(t *testing.T) {
	_, err := lockAfterClose(t, time.Minute)
	knownbug.RequireFailure(t, "lock-outlives-close", compareResult(t, "flock", err, nil, syscall.EAGAIN))
}

func TestKnownBugRenamedDirectoryLosesItsPath(t *testing.T) {
	var violation error
	require.NoError(t, renameBesideStat(t, func(directory *os.File) error {
		expected := strings.Replace(directory.Name(), "/old/", "/new/", 1)
		if err := compareResult(t, "/proc", readDescriptorPath(t, directory), expected, expected+" (deleted)"); err != nil {
			violation = err
		}
		getStatus(t, expected)
		require.Equal(t, expected, readDescriptorPath(t, directory))
		return nil
	}))
	knownbug.ExpectFailure(t, "rename-beside-stat-breaks-getcwd", violation)
}

func TestKnownBugCreatedFileLosesItsPath(t *testing.T) {
	path := startFixture(t).mount().Path("file")
	defer startLoops(t, func() error { return ignoreErrnos(unix.Stat(path, &unix.Stat_t{}), unix.ENOENT) })()
	knownbug.ExpectFailure(t, "created-file-shows-as-deleted", findViolation(func(int64) error {
		file, err := os.Create(path)
		require.NoError(t, err)
		defer func() { require.NoError(t, errors.Join(file.Close(), os.Remove(path))) }()
		return compareResult(t, "/proc", readDescriptorPath(t, file), path, path+" (deleted)")
	}))
}

func TestKnownBugCreateOfNameThatBecomesLinkIsStale(t *testing.T) {
	f := startFixture(t)
	m, other := f.mount(), f.openFileSystem()
	writeFile(t, m.Path("target"), "")
	defer startLoops(t, func() error {
		return errors.Join(ignoreErrnos(getError(other.Symlink(t.Context(), "target", "name")), unix.EEXIST), other.Unlink(t.Context(), "name"))
	})()
	knownbug.ExpectFailure(t, "create-of-name-that-becomes-link", findViolation(func(int64) error {
		err := tryOpen(m.Path("name"), os.O_CREATE)
		require.NoError(t, ignoreErrnos(err, unix.ESTALE))
		return err
	}))
}
