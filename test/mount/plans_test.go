package mount

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

// createSubtree creates path/e/f/g with a file and a link. Every inode has the group version. Only version 1 has the directory sub.
func createSubtree(path string, version int) (err error) {
	names := []string{"", "/e", "/e/f", "/e/f/g", "/e/f/g/file", "/e/f/g/sub"}
	for _, name := range names[:7-version] {
		if strings.HasSuffix(name, "file") {
			err = errors.Join(err, unix.Mknod(path+name, unix.S_IFREG|0o755, 0))
		} else {
			err = errors.Join(err, unix.Mkdir(path+name, 0o755))
		}
		err = errors.Join(err, unix.Chown(path+name, otherID, version))
	}
	return errors.Join(err, unix.Symlink(fmt.Sprint("target", version), path+"/e/f/g/link"))
}

func describeStatus(descriptor int, path string, flags int) string {
	var status unix.Stat_t
	err := unix.Fstatat(descriptor, path, &status, flags)
	return fmt.Sprintf("%v %o %d %d", err, status.Mode, status.Gid, status.Nlink)
}

func describePath(path string) string { return describeStatus(unix.AT_FDCWD, path, 0) }

func describeOpened(path string, flags int) any {
	descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o644)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	return describeStatus(descriptor, "", unix.AT_EMPTY_PATH)
}

func describeTree(root string) (lines []string) {
	_ = filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		var status unix.Stat_t
		if err = errors.Join(err, unix.Lstat(path, &status)); status.Mode&unix.S_IFMT != unix.S_IFREG {
			status.Size = 0
		}
		lines = append(lines, fmt.Sprintf("%s %v %o %d", path[len(root):], err, status.Mode, status.Size))
		return nil
	})
	return lines
}

// callArguments leads to the directory g of createSubtree. The working directory is its parent.
type callArguments struct {
	path, outerLinkPath, boundPath string
	directory, file, pathFile      int
}

func callWithDescriptor(descriptor int, err error, call func(descriptor int) error) error {
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	return call(descriptor)
}

var coherenceCalls = map[string]func(a callArguments) any{
	"stat file":      func(a callArguments) any { return describePath(a.path + "/file") },
	"stat absent":    func(a callArguments) any { return describePath(a.path + "/absent") },
	"stat directory": func(a callArguments) any { return describePath(a.path) },
	"stat ancestor":  func(a callArguments) any { return describePath(strings.TrimSuffix(a.path, "/d/e/f/g")) },
	"open file":      func(a callArguments) any { return describeOpened(a.path+"/file", unix.O_RDONLY) },
	"create":         func(a callArguments) any { return describeOpened(a.path+"/new", unix.O_CREAT|unix.O_EXCL) },
	"create over":    func(a callArguments) any { return describeOpened(a.path+"/sub", unix.O_CREAT|unix.O_WRONLY) },
	"O_PATH":         func(a callArguments) any { return describeOpened(a.path, unix.O_PATH) },
	"unlink":         func(a callArguments) any { return unix.Unlink(a.path + "/file") },
	"unlink sub":     func(a callArguments) any { return unix.Unlink(a.path + "/sub") },
	"rename":         func(a callArguments) any { return unix.Rename(a.path+"/file", a.path+"/new") },
	"chmod":          func(a callArguments) any { return unix.Chmod(a.path+"/file", 0o600) },
	"truncate":       func(a callArguments) any { return unix.Truncate(a.path+"/file", 7) },
	"rmdir":          func(a callArguments) any { return unix.Rmdir(a.path + "/sub") },
	"mkdir":          func(a callArguments) any { return unix.Mkdir(a.path+"/sub", 0o755) },
	"mknod":          func(a callArguments) any { return unix.Mkfifo(a.path+"/new", 0o644) },
	"symlink":        func(a callArguments) any { return unix.Symlink("target", a.path+"/new") },
	"link":           func(a callArguments) any { return unix.Link(a.path+"/file", a.path+"/new") },
	"statfs":         func(a callArguments) any { return unix.Statfs(a.path, &unix.Statfs_t{}) },
	"access": func(a callArguments) any {
		return unix.Faccessat2(unix.AT_FDCWD, a.path+"/sub", unix.X_OK, unix.AT_EACCESS)
	},
	"chdir":      func(a callArguments) any { return fmt.Sprint(unix.Chdir(a.path), describePath(".")) },
	"dot-dot":    func(a callArguments) any { return describePath(a.path + "/sub/../file") },
	"dots":       func(a callArguments) any { return describePath(a.path + "/./sub/.") },
	"outer link": func(a callArguments) any { return describePath(a.outerLinkPath) },
	"bind mount": func(a callArguments) any { return describePath(a.boundPath) },
	"inner link": func(a callArguments) any { return describePath(strings.Replace(a.path, "/b/c/", "/shortcut/", 1)) },
	"/proc":      func(a callArguments) any { return describePath("/proc/self/root" + a.path) },
	"readlink": func(a callArguments) any {
		target, err := os.Readlink(a.path + "/link")
		return fmt.Sprint(target, errors.Unwrap(err))
	},
	"realpath": func(a callArguments) any {
		resolved, err := filepath.EvalSymlinks(a.path + "/sub")
		return fmt.Sprint(strings.Contains(resolved, "/other/"), errors.Unwrap(err))
	},
	"list": func(a callArguments) any {
		entries, err := os.ReadDir(a.path)
		return fmt.Sprint(len(entries), errors.Unwrap(err))
	},
	"execve": func(a callArguments) any { // The file is empty, so no process starts.
		_, err := syscall.ForkExec(a.path+"/file", nil, nil)
		return err
	},
	"bind": func(a callArguments) any {
		descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		return callWithDescriptor(descriptor, err, func(int) error { return unix.Bind(descriptor, &unix.SockaddrUnix{Name: a.path + "/new"}) })
	},
	"inotify": func(a callArguments) any {
		descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC)
		return callWithDescriptor(descriptor, err, func(int) error {
			_, err := unix.InotifyAddWatch(descriptor, a.path+"/sub", unix.IN_CREATE)
			return err
		})
	},
	"fstat file":      func(a callArguments) any { return describeStatus(a.file, "", unix.AT_EMPTY_PATH) },
	"fstat O_PATH":    func(a callArguments) any { return describeStatus(a.pathFile, "", unix.AT_EMPTY_PATH) },
	"fstat directory": func(a callArguments) any { return describeStatus(a.directory, "", unix.AT_EMPTY_PATH) },
	"getdents": func(a callArguments) any {
		length, err := unix.Getdents(a.directory, make([]byte, 4096))
		return fmt.Sprint(length, err)
	},
	"fchdir":             func(a callArguments) any { return unix.Fchdir(a.directory) },
	"fchmod":             func(a callArguments) any { return unix.Fchmod(a.directory, 0o775) },
	"relative stat":      func(callArguments) any { return describePath("g/file") },
	"relative directory": func(callArguments) any { return describePath("g/sub") + describePath(".") + describePath("../f/g") },
	"relative open":      func(callArguments) any { return describeOpened("g/file", unix.O_RDONLY) },
	"mkdirat":            func(a callArguments) any { return unix.Mkdirat(a.directory, "new", 0o755) },
	"unlinkat":           func(a callArguments) any { return unix.Unlinkat(a.directory, "file", 0) },
}

// coherenceChanges receive the path of the directory c.
var coherenceChanges = map[string]func(c string) error{
	"rename":  func(c string) error { return unix.Rename(c+"/d", c+"/old") },
	"replace": func(c string) error { return errors.Join(unix.Rename(c+"/d", c+"/old"), createSubtree(c+"/d", 2)) },
	"link": func(c string) error {
		return errors.Join(unix.Rename(c+"/d", c+"/old"), createSubtree(c+"/other", 2), unix.Symlink("other", c+"/d"))
	},
	"deny":   func(c string) error { return unix.Chmod(c, 0o700) },
	"permit": func(c string) error { return unix.Chmod(c, 0o755) },
	"rmdir":  func(c string) error { return unix.Rmdir(c + "/d/e/f/g/sub") },
	"attributes": func(c string) error {
		return errors.Join(unix.Chown(c+"/d/e/f/g/file", otherID, 3), unix.Mkdir(c+"/sibling", 0o755))
	},
}

// coherenceView holds four paths of one directory. The calls use the first three.
type coherenceView struct {
	reader, outerLink, bound, writer string
	// prepare, unless it is nil, receives the path of a file before each change.
	prepare func(path string)
}

func newCoherenceView(t *testing.T, reader, writer string) coherenceView {
	view := coherenceView{reader, harness.CreateMountPoint(t) + ".link", harness.CreateMountPoint(t), writer, nil}
	require.NoError(t, os.Symlink(filepath.Base(reader), view.outerLink))
	t.Cleanup(func() { assert.NoError(t, os.Remove(view.outerLink)) })
	require.NoError(t, unix.Mount(reader, view.bound, "", unix.MS_BIND, ""))
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(view.bound, unix.MNT_DETACH)) })
	return view
}

func newTmpfsView(t *testing.T) coherenceView {
	local := harness.CreateMountPoint(t)
	require.NoError(t, unix.Mount("tmpfs", local, "tmpfs", 0, "mode=755"))
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(local, unix.MNT_DETACH)) })
	return newCoherenceView(t, local, local)
}

// runScenario returns the result of a call after a change, and the final tree. It needs a thread with its own working directory.
func (v coherenceView) runScenario(t *testing.T, name, callName, changeName string) []string {
	root, suffix := v.writer+"/"+name, "/"+name+"/b/c/d/e/f/g"
	assert.NoError(t, errors.Join(os.MkdirAll(root+"/b/c", 0o755), createSubtree(root+"/b/c/d", 1), unix.Symlink("b/c", root+"/shortcut")))
	if changeName == "permit" {
		assert.NoError(t, unix.Chmod(root+"/b/c", 0o700))
	}
	a := callArguments{path: v.reader + suffix, outerLinkPath: v.outerLink + suffix, boundPath: v.bound + suffix}
	a.directory, _ = unix.Open(a.path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	defer unix.Close(a.directory)
	if a.file = -1; callName == "fstat file" { // An open file takes another way through the mount.
		a.file, _ = unix.Open(a.path+"/file", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		defer unix.Close(a.file)
	}
	assert.NoError(t, errors.Join(unix.Chdir(a.path+"/.."), unix.Access(a.path+"/sub", unix.F_OK)))
	a.pathFile, _ = unix.Open(a.path+"/file", unix.O_PATH|unix.O_CLOEXEC, 0)
	defer unix.Close(a.pathFile)
	if v.prepare != nil {
		v.prepare(a.path + "/file")
	}
	assert.NoError(t, coherenceChanges[changeName](root+"/b/c"))
	var result any
	runAs(t, otherID, otherID, nil, func() { result = coherenceCalls[callName](a) })
	assert.NoError(t, unix.Chdir("/"))
	return append(describeTree(root+"/b/c"), fmt.Sprint(result))
}

func compareCallsWithTmpfs(t *testing.T, startMount func(f fixture) *harness.Mount) {
	skipUnlessRoot(t)
	if runInChildProcess(t) { // The threads keep their own working directories.
		return
	}
	f, expected := startFixture(t), newTmpfsView(t)
	actual := newCoherenceView(t, startMount(f).Directory, f.mount().Directory)
	var group sync.WaitGroup
	for changeName := range coherenceChanges {
		group.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			if !assert.NoError(t, unix.Unshare(unix.CLONE_FS)) {
				return
			}
			index := 0
			for callName := range coherenceCalls {
				index++
				name := fmt.Sprint(changeName, index)
				assert.Equal(t, expected.runScenario(t, name, callName, changeName), actual.runScenario(t, name, callName, changeName), "%s after %s", callName, changeName)
			}
		})
	}
	group.Wait()
}

func TestCallsAfterRemoteChangesEqualTmpfs(t *testing.T) {
	compareCallsWithTmpfs(t, func(f fixture) *harness.Mount { return f.mount() })
}

func TestInvisibleCallsAfterRemoteChangesEqualTmpfs(t *testing.T) {
	compareCallsWithTmpfs(t, fixture.mountInPIDNamespace)
}

// fetchMetrics needs a mount with --http-listen.
func fetchMetrics(t *testing.T, m *harness.Mount) string {
	response, err := http.Get(regexp.MustCompile(`url=(\S+)`).FindStringSubmatch(m.ReadLog())[1] + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(text)
}

func readCounter(t *testing.T, m *harness.Mount, name string) int {
	count, err := strconv.ParseFloat(regexp.MustCompile(`\nrangefs_mount_` + name + ` (\S+)`).FindStringSubmatch(fetchMetrics(t, m))[1], 64)
	require.NoError(t, err)
	return int(count)
}

// requireRequestCount repeats call until it takes at most expectedCount server requests. Others can come from background work,
// from retries, and from names that are not cached yet.
func requireRequestCount(t *testing.T, m *harness.Mount, expectedCount int, description string, call func() error) {
	t.Helper()
	const maxAttemptCount = 50
	var counts []int
	for range maxAttemptCount {
		before := readCounter(t, m, "requests_total")
		require.NoError(t, call(), description)
		if counts = append(counts, readCounter(t, m, "requests_total")-before); counts[len(counts)-1] <= expectedCount {
			return
		}
	}
	t.Errorf("%s: expected at most %d requests, got %v", description, expectedCount, counts)
}

func TestCallTakesOneReadAtAnyDepth(t *testing.T) {
	m := startFixture(t).mount("--http-listen", "127.0.0.1:0")
	directory, outerLink := m.Path("a/b/c/d/e/f/g/h"), t.TempDir()+"/link"
	require.NoError(t, errors.Join(os.MkdirAll(directory, 0o755), unix.Mknod(directory+"/file", unix.S_IFREG|0o644, 0),
		os.Symlink(m.Path("a"), outerLink), os.Symlink("c/d", m.Path("a/b/relative")), os.Symlink(directory, m.Path("a/absolute"))))
	start := int(openFile(t, m.Path("a/b"), os.O_RDONLY).Fd())
	for path, expectedCount := range map[string]int{
		directory: 1, directory + "/file": 1, directory + "/absent": 1, "./c/d/e/./f/g/h/file": 1, outerLink + "/b/c/d/e/f/g/h/file": 1,
		"relative/e/f/g/h/file": 2, m.Path("a/absolute/file"): 2, directory + "/../h/file": 2,
	} {
		requireRequestCount(t, m, expectedCount, "stat of "+path, func() error { return ignoreErrnos(unix.Fstatat(start, path, &unix.Stat_t{}, 0), unix.ENOENT) })
	}
	requireRequestCount(t, m, 1, "access", func() error { return unix.Access(directory+"/file", unix.R_OK) })
	requireRequestCount(t, m, 1, "open of a directory", func() error { return tryOpen(directory, unix.O_RDONLY) })
	requireRequestCount(t, m, 1, "open", func() error { return tryOpen(directory+"/file", unix.O_RDONLY) })
	path := directory + "/new"
	requireRequestCount(t, m, 4, "create and unlink", func() error { return errors.Join(tryOpen(path, unix.O_CREAT), unix.Unlink(path)) })
	requireRequestCount(t, m, 7, "mknod, rename and unlink", func() error {
		return errors.Join(unix.Mkfifo(path, 0o644), unix.Rename(path, path+"2"), unix.Unlink(path+"2"))
	})
}

// Each of these calls can end before a request that its plan holds, and the next call starts with that request.
func TestPlanDoesNotOutliveItsCall(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	m, other := f.mount(), f.mount()
	runScript(t, `cd "$1"; mkdir -p a/covered/b a/c; touch a/file; ln -s "$2/a" a/up`, other.Directory, m.Directory)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start, covered := int(openFile(t, m.Path("a"), os.O_RDONLY).Fd()), int(openFile(t, m.Path("a/covered"), unix.O_PATH).Fd())
	file, child := int(openFile(t, m.Path("a/file"), unix.O_PATH).Fd()), int(openFile(t, m.Path("a/c"), unix.O_PATH).Fd())
	require.NoError(t, unix.Mount("tmpfs", m.Path("a/covered"), "tmpfs", 0, ""))
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(m.Path("a/covered"), unix.MNT_DETACH)) })
	require.NoError(t, os.Symlink(m.Path("a"), m.Path("a/covered/up")))
	var version int64
	// The change comes from another thread, so that this one makes no other request.
	changeTime := func(path string) {
		done := make(chan error)
		version++
		go func() { done <- unix.UtimesNano(other.Path(path), []unix.Timespec{{}, {Sec: version}}) }()
		require.NoError(t, <-done)
	}
	requireCurrent := func(descriptor int, path string) {
		t.Helper()
		var status unix.Stat_t
		require.NoError(t, unix.Fstatat(descriptor, path, &status, unix.AT_EMPTY_PATH))
		require.EqualValues(t, version, status.Mtim.Sec, path)
	}
	for _, test := range []struct {
		path       string
		flags      int
		changed    string
		descriptor int
	}{
		{"file", unix.O_PATH, "a/file", file}, {"file", unix.O_DIRECTORY, "a/file", file}, {"c", unix.O_PATH, "a/c", child},
		{"c", unix.O_WRONLY, "a/c", child}, {"covered/b", unix.O_RDONLY, "a/covered", covered}, {"c", unix.O_CREAT, "a", start},
	} {
		if descriptor, err := unix.Openat(start, test.path, test.flags|unix.O_CLOEXEC, 0); err == nil {
			defer unix.Close(descriptor)
		}
		changeTime(test.changed)
		requireCurrent(test.descriptor, "")
	}
	for _, path := range []string{".", "c/..", "./c/../.", m.Path("a/up"), m.Path("a/covered/up"), m.Path("a/../../" + filepath.Base(m.Directory) + "/a")} {
		for range 3 {
			changeTime("a")
			requireCurrent(start, path)
		}
	}
}

func TestRepeatedFailingCallSeesTheChange(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	m, other := f.mount(), f.openFileSystem()
	runScript(t, `cd "$1"; mkdir a; touch a/file a/source`, m.Directory)
	start := int(openFile(t, m.Path("a"), os.O_RDONLY).Fd())
	// The arguments keep their addresses, so /proc shows the same call each time.
	names, err := unix.Mmap(-1, 0, 64, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { assert.NoError(t, unix.Munmap(names)) }()
	copy(names, "file\x00source\x00target\x00directory\x00fifo")
	getAddress := func(name string) uintptr { return uintptr(unsafe.Pointer(&names[strings.Index(string(names), name)])) }
	for description, arguments := range map[string][4]uintptr{
		"mkdirat": {unix.SYS_MKDIRAT, getAddress("directory")}, "unlinkat": {unix.SYS_UNLINKAT, getAddress("file")},
		"mknodat":  {unix.SYS_MKNODAT, getAddress("fifo"), unix.S_IFIFO},
		"renameat": {unix.SYS_RENAMEAT2, getAddress("source"), uintptr(start), getAddress("target")},
	} {
		runAs(t, otherID, otherID, nil, func() {
			for _, mode := range []fs.FileMode{0o700, 0o755, 0o755, 0o700, 0o755, 0o777} {
				require.NoError(t, other.Chmod(t.Context(), "a", mode))
				_, _, errno := unix.Syscall6(arguments[0], uintptr(start), arguments[1], arguments[2], arguments[3], 0, 0)
				require.Equal(t, mode != 0o777, errno == unix.EACCES, "%s with mode %o: %v", description, mode, errno)
			}
		})
	}
}

func TestNoCallIsStaleWhileAnAncestorIsReplaced(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	m, other := f.mount(), f.mount()
	createVersion := func(path string, version int) {
		require.NoError(t, errors.Join(os.MkdirAll(path+"/e/f", 0o755), unix.Mknod(path+"/e/f/file", unix.S_IFREG|0o644, 0)))
		for _, name := range []string{"", "/e/f", "/e/f/file"} {
			require.NoError(t, unix.Chown(path+name, 0, version))
		}
	}
	path := m.Path("b/c/d")
	createVersion(path, 0)
	parent := int(openFile(t, m.Path("b/c"), os.O_RDONLY).Fd())
	var acknowledged atomic.Uint32
	checkVersion := func(description string, read func(status *unix.Stat_t) error) func() error {
		return func() error {
			var status unix.Stat_t
			expected := acknowledged.Load()
			if err := read(&status); err != nil || status.Gid < expected {
				return fmt.Errorf("%s: expected version %d, got %d and error %w", description, expected, status.Gid, err)
			}
			return nil
		}
	}
	readers := []func() error{
		checkVersion("O_PATH", func(status *unix.Stat_t) error {
			descriptor, err := unix.Open(path+"/e", unix.O_PATH|unix.O_CLOEXEC, 0)
			return callWithDescriptor(descriptor, err, func(int) error { return unix.Fstatat(descriptor, "f", status, 0) })
		}),
		checkVersion("mutation", func(status *unix.Stat_t) error {
			return errors.Join(unix.Mknodat(parent, "temporary", unix.S_IFREG, 0), unix.Renameat(parent, "temporary", parent, "d/e/moved"), unix.Fstatat(parent, "d", status, 0))
		}),
	}
	for _, path := range []string{path + "/e/f/file", path + "/e/f", "d/e/f/file", "/proc/self/root" + path + "/e/f"} {
		readers = append(readers, checkVersion(path, func(status *unix.Stat_t) error { return unix.Fstatat(parent, path, status, 0) }))
	}
	defer startLoops(t, readers...)()
	for version := 1; version <= 100; version++ {
		next := other.Path(fmt.Sprint(version))
		createVersion(next, version)
		require.NoError(t, unix.Renameat2(unix.AT_FDCWD, next, unix.AT_FDCWD, other.Path("b/c/d"), unix.RENAME_EXCHANGE))
		acknowledged.Store(uint32(version))
	}
}

// The kernel follows the link before the mount does, so their paths can differ.
func TestDirectoryBehindAChangingOuterLinkIsCurrent(t *testing.T) {
	f := startFixture(t)
	m, other, link := f.mount(), f.openFileSystem(), t.TempDir()+"/link"
	require.NoError(t, errors.Join(os.MkdirAll(m.Path("a/b/b"), 0o755), os.Symlink(m.Path("a"), link), os.Symlink(m.Path("a/b"), link+"2")))
	defer startLoops(t, func() error {
		return unix.Renameat2(unix.AT_FDCWD, link, unix.AT_FDCWD, link+"2", unix.RENAME_EXCHANGE)
	})()
	for version := range 150 {
		for _, path := range []string{"a", "a/b", "a/b/b"} {
			require.NoError(t, other.Chtimes(t.Context(), path, time.Unix(0, 0), time.Unix(int64(version), 0)))
		}
		var status unix.Stat_t
		if path := link + strings.Repeat("/b", version%2); version%3 == 0 {
			status = getOpenStatus(t, openFile(t, path, unix.O_PATH))
		} else {
			require.NoError(t, unix.Stat(path, &status))
		}
		require.EqualValues(t, version, status.Mtim.Sec)
	}
}

// The walk of a slow thread has found the name absent before another client creates it, and another thread opens it.
func TestOldPlanKeepsNewerDentry(t *testing.T) {
	f := startFixture(t)
	m, other := f.mount(), f.openFileSystem()
	var index atomic.Int32
	slowDirectory := m.Path(strings.Repeat("./", 300))
	statSlowly := func() error {
		return ignoreErrnos(unix.Stat(fmt.Sprint(slowDirectory, index.Load()), &unix.Stat_t{}), unix.ENOENT)
	}
	defer startLoops(t, statSlowly, statSlowly)()
	for range 20 {
		name := fmt.Sprint(index.Add(1))
		require.NoError(t, statSlowly())
		_, err := other.Create(t.Context(), name, 0o644)
		require.NoError(t, err)
		file := openFile(t, m.Path(name), os.O_RDONLY)
		require.NoError(t, errors.Join(statSlowly(), statSlowly()))
		require.Equal(t, file.Name(), readDescriptorPath(t, file))
	}
}

func TestCallsInAnotherRootAreCurrent(t *testing.T) {
	skipUnlessRoot(t)
	if runInChildProcess(t) { // The thread keeps its own root directory.
		return
	}
	f := startFixture(t)
	m, other := f.mount(), f.openFileSystem()
	runScript(t, `cd "$1"; mkdir -p a/b "./$1/a/b"; ln -s /a/b link; ln -s ../../../.. a/b/top`, m.Directory)
	root := int(openFile(t, "/", os.O_RDONLY).Fd())
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	require.NoError(t, errors.Join(unix.Unshare(unix.CLONE_FS), unix.Chroot(m.Directory), unix.Chdir("/")))
	defer func() { require.NoError(t, errors.Join(unix.Fchdir(root), unix.Chroot("."))) }()
	var version int64
	for path, changedPath := range map[string]string{
		"/a/b": "a/b", "/link": "a/b", "link/..": "a", "/../a": "a", "/a/b/top/a": "a", m.Path("a"): m.Path("a"), m.Path("a/b"): m.Path("a/b"),
	} {
		for range 2 {
			version++
			require.NoError(t, other.Chtimes(t.Context(), changedPath, time.Unix(0, 0), time.Unix(version, 0)))
			var status unix.Stat_t
			require.NoError(t, unix.Stat(path, &status), path)
			require.EqualValues(t, version, status.Mtim.Sec, path)
		}
	}
}
