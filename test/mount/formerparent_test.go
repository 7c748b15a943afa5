package mount

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestDotDotDoesNotReachFormerParent(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	m, other := f.mountSubdirectory(), f.openFileSystem()
	runScript(t, `cd "$1"; mkdir -p old/work/sub new; touch old/x new/x old/work/x; ln -s ../x old/work/link`, m.Directory)
	work, sub := int(openFile(t, m.Path("old/work"), os.O_RDONLY).Fd()), int(openFile(t, m.Path("old/work/sub"), os.O_RDONLY).Fd())
	require.NoError(t, other.Rename(t.Context(), "inside/old/work", "work"))
	var status unix.Stat_t
	for _, path := range []string{"..", "../x", "sub/../../x", "link"} {
		require.ErrorIs(t, unix.Fstatat(work, path, &status, 0), syscall.ESTALE, path)
		require.ErrorIs(t, unix.Fstatat(sub, "../"+path, &status, 0), syscall.ESTALE, path)
	}
	require.ErrorIs(t, unix.Unlinkat(work, "../x", 0), syscall.ESTALE)
	require.ErrorIs(t, unix.Renameat(work, "x", work, "../x"), syscall.ESTALE)
	_, err := unix.Readlinkat(work, "link", make([]byte, 16))
	require.NoError(t, errors.Join(err, unix.Fstatat(work, "link", &status, unix.AT_SYMLINK_NOFOLLOW), unix.Fstat(work, &status),
		unix.Fstatat(work, "sub/../x", &status, 0), unix.Fstatat(sub, "../x", &status, 0), unix.Symlinkat("../x", work, "second")))

	require.NoError(t, other.Rename(t.Context(), "work", "inside/new/work"))
	expected := getStatus(t, m.Path("new/work/../x")).Ino // This lookup moves the dentry.
	require.NoError(t, unix.Fstatat(work, "../x", &status, 0))
	require.Equal(t, expected, status.Ino)
}

// mountSubdirectory mounts /inside. No lookup can move the dentry of a directory that has left it.
func (f fixture) mountSubdirectory() *harness.Mount {
	require.NoError(f.T, getError(f.openFileSystem().Mkdir(f.T.Context(), "inside", 0o755)))
	return f.StartMount(fileSystemName+":/inside", "--data-dir", f.dataDirectory)
}

func TestDotDotOfMovedDirectoryReachesNewParent(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	subdirectory, other := f.mountSubdirectory(), f.mount()
	for index, root := range []string{subdirectory.Directory, f.mount().Path("inside"), f.mountInPIDNamespace().Path("inside")} {
		root, otherRoot := fmt.Sprint(root, "/", index), other.Path(fmt.Sprint("inside/", index))
		runScript(t, `mkdir "$1"; cd "$1"; mkdir -p old/first old/second/sub old/third new/deep; touch old/x new/deep/x; ln -s ../x old/third/link`, otherRoot)
		first, sub, third := openFile(t, root+"/old/first", os.O_RDONLY), openFile(t, root+"/old/second/sub", os.O_RDONLY), openFile(t, root+"/old/third", os.O_RDONLY)
		runScript(t, `cd "$1"; mv old/first old/second new/deep; mv old/third new/deep/renamed`, otherRoot)
		for directory, path := range map[*os.File]string{sub: "../../x", third: "link"} {
			var status unix.Stat_t
			require.NoError(t, unix.Fstatat(int(directory.Fd()), path, &status, 0), path)
			require.Equal(t, getStatus(t, otherRoot+"/new/deep/x").Ino, status.Ino, path)
		}
		require.Equal(t, root+"/new/deep/renamed", readDescriptorPath(t, third))
		require.NoError(t, unix.Unlinkat(int(first.Fd()), "../x", 0))
		requireAbsent(t, otherRoot+"/new/deep/x")
		getStatus(t, otherRoot+"/old/x")
	}
}

func TestDotDotLeavesMovedBindMount(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	runScript(t, `mkdir -p "$1/old/work" "$1/new" "$3/bound"; touch "$3/outside"
		unshare -m sh -ec 'mount --bind "$1/old/work" "$3/bound"; cd "$3/bound"; mv "$2/old/work" "$2/new"; cat ../outside' sh "$@"`,
		f.mount().Directory, f.mount().Directory, t.TempDir())
}

func TestDotDotSucceedsBesideRenamesOfTheSameMount(t *testing.T) {
	m := startFixture(t).mount()
	runScript(t, `cd "$1"; mkdir -p old/work new; touch old/x new/x`, m.Directory)
	work := int(openFile(t, m.Path("old/work"), os.O_RDONLY).Fd())
	statSibling := func() error { return unix.Fstatat(work, "../x", &unix.Stat_t{}, 0) }
	defer startLoops(t, statSibling, statSibling)()
	for range 50 {
		require.NoError(t, errors.Join(unix.Rename(m.Path("old/work"), m.Path("new/work")), unix.Rename(m.Path("new/work"), m.Path("old/work"))))
	}
}

// renameBesideStat moves directories from old to new while other threads stat their former paths, and returns the first error of check.
func renameBesideStat(t *testing.T, check func(directory *os.File) error) (err error) {
	m := startFixture(t).mount()
	runScript(t, `cd "$1"; mkdir old new; touch new/x`, m.Directory)
	old := int(openFile(t, m.Path("old"), os.O_RDONLY).Fd())
	for index := 0; index < 40 && err == nil; index++ {
		name := fmt.Sprint(index)
		require.NoError(t, unix.Mkdirat(old, name, 0o755))
		directory := openFile(t, m.Path("old/"+name), os.O_RDONLY)
		statFormerPath := func() error {
			_ = unix.Fstatat(old, name, &unix.Stat_t{}, 0)
			return nil
		}
		stop := startLoops(t, statFormerPath, statFormerPath)
		err = unix.Renameat(old, name, unix.AT_FDCWD, m.Path("new/"+name))
		stop()
		require.NoError(t, err)
		err = check(directory)
	}
	return err
}

func TestDotDotSucceedsAfterRenameBesideStat(t *testing.T) {
	require.NoError(t, renameBesideStat(t, func(directory *os.File) error { return unix.Fstatat(int(directory.Fd()), "../x", &unix.Stat_t{}, 0) }))
}

// openMovedDirectoryWithLinks returns the descriptor of a directory that another client has moved out of the mount. Only its former parent contains x.
func openMovedDirectoryWithLinks(t *testing.T) int {
	skipUnlessRoot(t)
	f := startFixture(t)
	m := f.mountSubdirectory()
	runScript(t, `cd "$1"; mkdir -p old/work/a/b/c; touch old/x; cd old/work; touch x a/x
		ln -s a/b/c deep; ln -s . self; ln -s ../.. a/b/top; ln -s top/../x a/b/chain`, m.Directory)
	work := int(openFile(t, m.Path("old/work"), os.O_RDONLY).Fd())
	require.NoError(t, f.openFileSystem().Rename(t.Context(), "inside/old/work", "work"))
	return work
}

func TestDotDotAfterSymlinkInMovedDirectory(t *testing.T) {
	work := openMovedDirectoryWithLinks(t)
	for path, expected := range map[string]error{
		"deep/../../x": nil, "deep/../../../x": nil, "a/b/top/x": nil,
		"deep/../../../../x": syscall.ESTALE, "a/b/top/../x": syscall.ESTALE, "self/../x": syscall.ESTALE, "self/..": syscall.ESTALE,
		"a/b/chain": syscall.ESTALE,
	} {
		require.ErrorIs(t, unix.Fstatat(work, path, &unix.Stat_t{}, 0), expected, path)
	}
}

func TestDotDotAfterFailedMoveDoesNotReachFormerParent(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	m, other := f.mount(), f.openFileSystem()
	runScript(t, `cd "$1"; mkdir old new a b; touch old/x a/x`, m.Directory)
	defer startLoops(t, func() error {
		return errors.Join(unix.Rename(m.Path("a/x"), m.Path("b/y")), unix.Rename(m.Path("b/y"), m.Path("a/x")))
	})()
	var violation error
	for index := 0; index < 10 && violation == nil; index++ {
		source, target := fmt.Sprintf("old/%d", index), fmt.Sprintf("new/%d", index)
		require.NoError(t, os.Mkdir(m.Path(source), 0o755))
		directory := openFile(t, m.Path(source), os.O_RDONLY)
		require.NoError(t, other.Rename(t.Context(), source, target))
		if unix.Stat(m.Path(target), &unix.Stat_t{}) == nil && unix.Fstatat(int(directory.Fd()), "../x", &unix.Stat_t{}, 0) == nil {
			violation = fmt.Errorf("../x in %s resolves to old/x", target)
		}
	}
	require.NoError(t, violation)
}
