package client_test

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

// twinTree is the same tree in a local directory and in rangefs. Paths start at its directory "work".
type twinTree struct {
	*fixture
	remote          *client.FileSystem
	localBase       int
	treeCount       int
	localDirectory  int
	remoteDirectory uint64
}

// rebuild replaces both trees with new ones.
func (w *twinTree) rebuild() {
	w.treeCount++
	root := fmt.Sprint("tree", w.treeCount)
	work := root + "/work/"
	for _, path := range []string{root, work, work + "d", work + "d/sub", work + "empty", work + "unsearchable"} {
		mode := uint32(0o755)
		if strings.HasSuffix(path, "unsearchable") {
			mode = 0o600
		}
		require.NoError(w.t, unix.Mkdirat(w.localBase, path, mode))
		info := w.check(w.remote.Mkdir(w.ctx, path, os.FileMode(mode)))
		if path == work {
			w.remoteDirectory = info.Inode
		}
	}
	for _, path := range []string{"f", "d/g"} {
		require.NoError(w.t, unix.Mknodat(w.localBase, work+path, unix.S_IFREG|0o644, 0))
		w.check(w.remote.Create(w.ctx, work+path, 0o644))
	}
	for path, target := range map[string]string{
		"to-f": "f", "to-sub": "d/sub", "dangling": "absent", "loop": "loop", "to-f-slash": "f/", "d/up": "../to-sub",
	} {
		require.NoError(w.t, unix.Symlinkat(target, w.localBase, work+path))
		w.check(w.remote.Symlink(w.ctx, target, work+path))
	}
	if w.treeCount > 1 {
		require.NoError(w.t, unix.Close(w.localDirectory))
	}
	var err error
	w.localDirectory, err = unix.Openat(w.localBase, work, unix.O_DIRECTORY, 0)
	require.NoError(w.t, err)
}

func (w *twinTree) compareErrors(description string, expected, actual error) {
	if errno, _ := errors.AsType[syscall.Errno](actual); expected == nil && actual != nil || expected != nil && !errors.Is(expected, errno) {
		w.t.Errorf("%.120s: Linux gives %v, rangefs %.200v", description, expected, actual)
	}
}

func (w *twinTree) compareMutation(description string, expected, actual error) {
	w.compareErrors(description, expected, actual)
	if expected == nil || actual == nil {
		w.rebuild()
	}
}

func (w *twinTree) openLocal(path string, flags int) error {
	descriptor, err := unix.Openat(w.localDirectory, path, flags, 0o644)
	if err == nil {
		return unix.Close(descriptor)
	}
	return err
}

func (w *twinTree) compareReads(path string) {
	for flags, stat := range map[int]func() (client.FileInfo, error){
		0:                        func() (client.FileInfo, error) { return w.remote.StatAt(w.ctx, w.remoteDirectory, path) },
		unix.AT_SYMLINK_NOFOLLOW: func() (client.FileInfo, error) { return w.remote.LstatAt(w.ctx, w.remoteDirectory, path) },
	} {
		var expected unix.Stat_t
		info, err := stat()
		w.compareErrors(fmt.Sprintf("stat %d %q", flags, path), unix.Fstatat(w.localDirectory, path, &expected, flags), err)
		require.Equal(w.t, expected.Mode&(unix.S_IFMT|0o700), info.Attributes.Mode&(unix.S_IFMT|0o700), path)
	}
	w.compareErrors("readlink "+path, getError(unix.Readlinkat(w.localDirectory, path, make([]byte, 100))),
		getError(w.remote.ReadlinkAt(w.ctx, w.remoteDirectory, path)))
	w.compareErrors("readdir "+path, w.openLocal(path, unix.O_DIRECTORY), getError(w.remote.ReadDirAt(w.ctx, w.remoteDirectory, path)))
	w.compareErrors("utimes "+path, unix.UtimesNanoAt(w.localDirectory, path, nil, 0), getError(w.remote.SetAttrAt(
		w.ctx, w.remoteDirectory, path, client.AttributeChange{Fields: client.FieldAccessTimeNow | client.FieldModifyTimeNow})))
}

func (w *twinTree) compareMutations(path string) {
	w.compareMutation("create "+path, w.openLocal(path, unix.O_CREAT|unix.O_EXCL), getError(w.remote.CreateAt(w.ctx, w.remoteDirectory, path, 0o644)))
	w.compareMutation("mkdir "+path, unix.Mkdirat(w.localDirectory, path, 0o755), getError(w.remote.MkdirAt(w.ctx, w.remoteDirectory, path, 0o755)))
	w.compareMutation("mknod "+path, unix.Mknodat(w.localDirectory, path, unix.S_IFIFO, 0),
		getError(w.remote.MknodAt(w.ctx, w.remoteDirectory, path, client.Node{Mode: unix.S_IFIFO})))
	w.compareMutation("symlink "+path, unix.Symlinkat("x", w.localDirectory, path), getError(w.remote.SymlinkAt(w.ctx, "x", w.remoteDirectory, path)))
	w.compareMutation("unlink "+path, unix.Unlinkat(w.localDirectory, path, 0), w.remote.UnlinkAt(w.ctx, w.remoteDirectory, path))
	w.compareMutation("rmdir "+path, unix.Unlinkat(w.localDirectory, path, unix.AT_REMOVEDIR), w.remote.RmdirAt(w.ctx, w.remoteDirectory, path))
}

func (w *twinTree) comparePair(oldPath, newPath string) {
	w.compareMutation(fmt.Sprintf("link %.40q %.40q", oldPath, newPath), unix.Linkat(w.localDirectory, oldPath, w.localDirectory, newPath, 0),
		getError(w.remote.LinkAt(w.ctx, w.remoteDirectory, oldPath, w.remoteDirectory, newPath)))
	for flags, options := range []client.RenameOptions{{}, {NoReplace: true}, {Exchange: true}} {
		w.compareMutation(fmt.Sprintf("rename %d %.40q %.40q", flags, oldPath, newPath),
			unix.Renameat2(w.localDirectory, oldPath, w.localDirectory, newPath, uint(flags)),
			w.remote.RenameAt(w.ctx, w.remoteDirectory, oldPath, w.remoteDirectory, newPath, options))
	}
}

func TestPathResolutionMatchesLinux(t *testing.T) {
	long := strings.Repeat("n", 256)
	pairPaths := []string{
		"f", "f/", "d", "d/", "empty/", "absent", "absent/", "absent/x", "f/x", ".", "d/..", "to-sub", "to-sub/", "loop/x",
		"unsearchable/x", "unsearchable/.", long, "d/sub/new",
	}
	paths := append([]string{
		"..", "./", "f/.", "f/..", "d//g", "d/./g", "d/sub/../g", "d/sub/.", "to-f", "to-f/", "to-f-slash", "to-sub/.", "to-sub/..",
		"to-sub/../g", "to-sub/new", "d/up/../g", "d/sub/../up/", "dangling", "dangling/", "dangling/x", "loop", "loop/", "absent/.",
		"absent/../f", "unsearchable", "unsearchable/", "unsearchable/..", "unsearchable/x/", "unsearchable/" + long, long[1:], long + "/",
		long + "/x", "absent/" + long, "f/" + long, "d/" + long + "/..", strings.Repeat("./", 2047) + "f", strings.Repeat("./", 2047) + "/f",
	}, pairPaths...)
	for _, disableCache := range []bool{false, true} {
		t.Run(fmt.Sprint("DisablePathCache=", disableCache), func(t *testing.T) {
			localPath := t.TempDir()
			runWithDefaults(t, func(t *testing.T, f *fixture) {
				owner := f.open(client.Config{DisablePathCache: disableCache})
				require.NoError(t, owner.Chmod(f.ctx, "/", 0o777))
				require.NoError(t, os.Chmod(localPath, 0o777))
				w := &twinTree{fixture: f, remote: owner.WithCredentials(client.Credentials{UID: 1000, GID: 1000})}
				var err error
				w.localBase, err = unix.Open(localPath, unix.O_DIRECTORY, 0)
				require.NoError(t, err)
				defer func() { _, _ = unix.Close(w.localBase), unix.Close(w.localDirectory) }()
				if os.Geteuid() == 0 {
					// The file system user belongs to the thread. Root would pass every permission check.
					runtime.LockOSThread()
					defer runtime.UnlockOSThread()
					require.NoError(t, unix.Setfsuid(1000))
					defer func() { require.NoError(t, unix.Setfsuid(0)) }()
				}
				w.rebuild()
				for _, path := range paths {
					w.compareReads(path)
					w.compareMutations(path)
				}
				for _, oldPath := range pairPaths {
					for _, newPath := range pairPaths {
						w.comparePair(oldPath, newPath)
					}
				}
			})
		})
	}
}

func TestRootEmptyPathAndSymlinkLimit(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		require.ErrorIs(t, getError(u.Mkdir(f.ctx, "/", 0o755)), syscall.EEXIST)
		require.ErrorIs(t, getError(u.Create(f.ctx, "//", 0o644)), syscall.EEXIST)
		require.ErrorIs(t, u.Rmdir(f.ctx, "/"), syscall.EBUSY)
		require.ErrorIs(t, u.Unlink(f.ctx, "/"), syscall.EISDIR)
		require.ErrorIs(t, u.Rename(f.ctx, "/", "x"), syscall.EBUSY)
		require.Equal(t, client.RootInode, f.check(u.Stat(f.ctx, "/../..")).Inode)
		require.ErrorIs(t, getError(u.Stat(f.ctx, "a\x00b")), syscall.EINVAL)
		for _, err := range []error{
			getError(u.Stat(f.ctx, "")), getError(u.Create(f.ctx, "", 0)), getError(u.MkdirAll(f.ctx, "", 0)), u.Chmod(f.ctx, "", 0),
			getError(u.ReadDir(f.ctx, "")), getError(u.Link(f.ctx, "", "x")), getError(u.Symlink(f.ctx, "", "x")), u.Rename(f.ctx, "", "x"),
		} {
			require.ErrorIs(t, err, syscall.ENOENT)
		}

		directory := f.createRemoteDirectory(u, "d")
		file := f.check(u.Create(f.ctx, "\xff\xfe", 0o644))
		target := "/\xff\xfe"
		for count := 1; count <= 41; count++ {
			f.check(u.Symlink(f.ctx, target, fmt.Sprint("d/", count)))
			target = fmt.Sprint(count)
		}
		require.Equal(t, file.Inode, f.check(u.StatAt(f.ctx, directory.Inode, "40")).Inode)
		require.ErrorIs(t, getError(u.Stat(f.ctx, "d/41")), syscall.ELOOP)

		// This link's inode stays in the partition of d, so its target needs a second request.
		require.NoError(t, u.Rename(f.ctx, "d/1", "moved"))
		require.NoError(t, u.Truncate(f.ctx, "moved", 7))
		require.EqualValues(t, 7, f.check(u.StatAt(f.ctx, file.Inode, "")).Size())
	})
}
