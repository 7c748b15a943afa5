package mount

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

// Each change follows a read of the old state on the other mount, so that any cache would hold it.
func TestOtherMountSeesEachChangeAtOnce(t *testing.T) {
	f := startTinyFixture(t)
	a, b := f.mount(), f.mount()
	for round := range 10 {
		directory := fmt.Sprint("shot", round)
		file, moved := directory+"/frame", directory+".moved"
		requireAbsent(t, b.Path(directory))
		require.NoError(t, os.Mkdir(a.Path(directory), 0o755))
		requireAbsent(t, b.Path(file))
		require.Empty(t, listNames(t, b.Path(directory)))
		before, opened := getStatus(t, b.Path(directory)), openFile(t, b.Path(directory), os.O_RDONLY)

		writeFile(t, a.Path(file), "first")
		requireText(t, "first", b.Path(file))
		names, err := opened.Readdirnames(0)
		require.NoError(t, err)
		require.Equal(t, []string{"frame"}, names)
		require.NotEqual(t, before.Mtim, getStatus(t, b.Path(directory)).Mtim)

		// The same size, so only the open can invalidate the kernel's pages.
		writeAt(t, openFile(t, a.Path(file), os.O_WRONLY|os.O_SYNC), "FIRST", 0)
		requireText(t, "FIRST", b.Path(file))

		handle := openFile(t, b.Path(file), unix.O_PATH)
		require.NoError(t, os.Chmod(a.Path(file), 0o600))
		require.EqualValues(t, unix.S_IFREG|0o600, getOpenStatus(t, handle).Mode)
		require.NoError(t, os.Chmod(a.Path(directory), 0o700))
		require.EqualValues(t, unix.S_IFDIR|0o700, getStatus(t, b.Path(directory)).Mode)

		_, err = unix.Getxattr(b.Path(file), "user.take", nil)
		require.ErrorIs(t, err, syscall.ENODATA)
		require.NoError(t, unix.Setxattr(a.Path(file), "user.take", []byte("12"), 0))
		size, err := unix.Getxattr(b.Path(file), "user.take", nil)
		require.NoError(t, err)
		require.Equal(t, 2, size)

		writeFile(t, a.Path(directory+"/temporary"), "second version")
		require.NoError(t, os.Rename(a.Path(directory+"/temporary"), a.Path(file)))
		requireText(t, "second version", b.Path(file))

		// Scenario 12: b has the old directory in its path cache.
		require.NoError(t, os.Rename(a.Path(directory), a.Path(moved)))
		require.ErrorIs(t, tryOpen(b.Path(directory+"/late"), os.O_CREATE), syscall.ENOENT)
		requireText(t, "second version", b.Path(moved+"/frame"))
		require.NoError(t, os.Symlink(moved, a.Path(directory)))
		requireText(t, "second version", b.Path(file))

		require.NoError(t, os.Remove(a.Path(file)))
		requireAbsent(t, b.Path(file))
		require.NoError(t, os.Remove(a.Path(moved)))
		requireAbsent(t, b.Path(moved))
		a, b = b, a
	}
}

func TestRacingCreates(t *testing.T) {
	f := startFixture(t)
	mounts := []*harness.Mount{f.mount(), f.mount(), f.mount()}
	for round := range 100 {
		var group errgroup.Group
		var winnerCount atomic.Int32
		for _, m := range mounts {
			group.Go(func() error {
				err := tryOpen(m.Path(fmt.Sprint("exclusive", round)), os.O_CREATE|os.O_EXCL)
				if err == nil {
					winnerCount.Add(1)
				} else if !errors.Is(err, syscall.EEXIST) {
					return err
				}
				return nil
			})
		}
		require.NoError(t, group.Wait())
		require.EqualValues(t, 1, winnerCount.Load())

		// Without O_EXCL, the losers open the file of the winner.
		shared := fmt.Sprint("shared", round)
		for index, m := range mounts {
			group.Go(func() error {
				file, err := os.OpenFile(m.Path(shared), os.O_CREATE|os.O_WRONLY, 0o666)
				if err != nil {
					return err
				}
				_, err = file.WriteAt([]byte{byte('a' + index)}, int64(index))
				return errors.Join(err, file.Close())
			})
		}
		require.NoError(t, group.Wait())
		requireText(t, "abc", mounts[0].Path(shared))
	}
}

// The inode of a name can be deleted between the kernel's lookup and its next request.
func TestOpenOfReplacedNameIsNeverStale(t *testing.T) {
	a := startFixture(t).mount()
	writeFile(t, a.Path("final"), "version")
	var isDone atomic.Bool
	var group errgroup.Group
	for range 4 {
		group.Go(func() (err error) {
			for !isDone.Load() && err == nil {
				var data []byte
				if data, err = os.ReadFile(a.Path("final")); err == nil && string(data) != "version" {
					err = fmt.Errorf("read %q", data)
				}
			}
			return err
		})
	}
	var writers errgroup.Group
	for writer := range 3 {
		writers.Go(func() (err error) {
			temporary := a.Path(fmt.Sprint("temporary", writer))
			for round := 0; round < 100 && err == nil; round++ {
				err = errors.Join(os.WriteFile(temporary, []byte("version"), 0o666), unix.Rename(temporary, a.Path("final")))
			}
			return err
		})
	}
	err := writers.Wait()
	isDone.Store(true)
	require.NoError(t, errors.Join(err, group.Wait()))
}

func TestStatOfRemotelyReplacedNameIsNeverStale(t *testing.T) {
	f := startFixture(t)
	m, fileSystem := f.mount(), f.openFileSystem()
	writeFile(t, m.Path("final"), "")
	var isDone atomic.Bool
	var readers, writers errgroup.Group
	for index := range 16 {
		readers.Go(func() (err error) {
			for !isDone.Load() && err == nil {
				_, err = os.Stat(m.Path("final"))
			}
			return err
		})
		writers.Go(func() (err error) {
			for round := 0; round < 200 && err == nil; round++ {
				temporary := fmt.Sprint("temporary", index)
				_, err = fileSystem.Create(t.Context(), temporary, 0o644)
				err = errors.Join(err, fileSystem.Rename(t.Context(), temporary, "final"))
			}
			return err
		})
	}
	err := writers.Wait()
	isDone.Store(true)
	require.NoError(t, errors.Join(err, readers.Wait()))
}

func TestEachDirectoryOfAPathAddsTwoServerRequests(t *testing.T) {
	const statCount, depth = 300, 8
	f := startFixture(t)
	f.RequireSuccess("mkdir", "-p", "show:/1/2/3/4/5/6/7")
	f.RequireSuccess("touch", "show:/frame", "show:/1/2/3/4/5/6/7/frame")
	countRequests := func(path string) int {
		m := f.StartMount(fileSystemName)
		for range statCount {
			getStatus(t, m.Path(path))
		}
		require.Zero(t, m.Stop(syscall.SIGTERM))
		match := regexp.MustCompile(`request_count=(\d+) retry_count=(\d+)`).FindStringSubmatch(m.ReadLog())
		require.NotNil(t, match)
		var counts [2]int
		for index := range counts {
			counts[index], _ = strconv.Atoi(match[index+1])
		}
		return counts[0] - counts[1]
	}
	shallowCount, deepCount := countRequests("frame"), countRequests("1/2/3/4/5/6/7/frame")
	require.GreaterOrEqual(t, shallowCount, statCount)
	require.Less(t, deepCount, shallowCount+2*(depth-1)*statCount+statCount/2, "%d stats at depth %d", statCount, depth)
}

// A stat uses the attributes of its own lookup, but never those of an earlier system call.
func TestStatNeverReusesEarlierLookup(t *testing.T) {
	f := startFixture(t)
	m, fileSystem := f.mount(), f.openFileSystem()
	writeFile(t, m.Path("file"), "")
	held := openFile(t, m.Path("file"), unix.O_PATH)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// The stats through these buffers have the same arguments.
	var status unix.Stat_t
	var path [unix.PathMax]byte
	stat := func(text string) syscall.Errno {
		copy(path[:], text+"\x00")
		directory := unix.AT_FDCWD
		_, _, errno := unix.Syscall6(unix.SYS_NEWFSTATAT, uintptr(directory), uintptr(unsafe.Pointer(&path)), uintptr(unsafe.Pointer(&status)), 0, 0, 0)
		return errno
	}
	for index, endAfterLookup := range []func(){
		func() { require.Zero(t, stat(m.Path("file"))) },
		func() { require.Equal(t, syscall.ENOTDIR, stat(m.Path("file/"))) },
		func() { require.Equal(t, syscall.ENOTDIR, stat(m.Path("file/child"))) },
		func() { require.Equal(t, syscall.ENOTDIR, stat(m.Path("file/file"))) },
		func() { require.NoError(t, tryOpen(m.Path("file"), unix.O_PATH)) },
		func() {
			require.NoError(t, unix.Statx(0, m.Path("file"), unix.AT_STATX_DONT_SYNC, unix.STATX_ALL, new(unix.Statx_t)))
		},
	} {
		require.Zero(t, stat(m.Path("file")))
		endAfterLookup()
		require.NoError(t, fileSystem.Truncate(t.Context(), "file", int64(index+1)))
		require.Zero(t, stat(fmt.Sprint("/proc/self/fd/", held.Fd())))
		require.EqualValues(t, index+1, status.Size)
	}
}

func TestTimesSurviveClose(t *testing.T) {
	f := startFixture(t)
	a, b := f.mount(), f.mount()
	file := openFile(t, a.Path("frame"), os.O_CREATE|os.O_WRONLY)
	writeAt(t, file, "data", 0)
	// git compares the times of fstat before the close with those of a later lstat.
	beforeClose := getOpenStatus(t, file)
	require.NoError(t, file.Close())
	require.Equal(t, beforeClose.Mtim, getStatus(t, b.Path("frame")).Mtim)

	// cp -p and tar set the times between the last write and the close.
	for _, instant := range []time.Time{time.Unix(1e9, 123456789), time.Unix(-1e9, 1), time.Unix(1<<32, 999999999)} {
		file = openFile(t, a.Path("frame"), os.O_WRONLY)
		writeAt(t, file, "more", 4)
		require.NoError(t, os.Chtimes(a.Path("frame"), instant, instant))
		require.NoError(t, file.Close())
		status := getStatus(t, b.Path("frame"))
		expected := unix.NsecToTimespec(instant.UnixNano())
		require.Equal(t, [2]unix.Timespec{expected, expected}, [2]unix.Timespec{status.Atim, status.Mtim})
		require.EqualValues(t, 8, status.Size)
	}
}

func TestRenameOfRemotelyMovedDirectoryIsNotStale(t *testing.T) {
	f := startTinyFixture(t)
	a, b := f.mount(), f.mount()
	runScript(t, `cd "$1"; mkdir -p x/moved/child y z; touch x/moved/file`, a.Directory)
	held := openFile(t, a.Path("x/moved/child"), os.O_RDONLY)
	requirePath := func(expected string) {
		actual, err := os.Readlink(fmt.Sprint("/proc/self/fd/", held.Fd()))
		require.NoError(t, err)
		require.Equal(t, a.Path(expected), actual)
	}
	for range 20 {
		require.NoError(t, unix.Rename(b.Path("x/moved"), b.Path("y/moved")))
		require.ErrorIs(t, unix.Rename(a.Path("y/moved"), a.Path("y/moved/file")), syscall.EINVAL)
		require.NoError(t, unix.Rename(a.Path("y/moved"), a.Path("z/moved")))
		require.NoError(t, unix.Rename(a.Path("z/moved"), a.Path("x/moved")))
		require.Equal(t, getOpenStatus(t, held), getStatus(t, a.Path("x/moved/child")))
		requirePath("x/moved/child")
	}
	// The path of an open directory follows local renames at once.
	for _, move := range [][2]string{{"x/moved", "y/moved"}, {"y/moved", "z/moved"}} {
		require.NoError(t, unix.Rename(a.Path(move[0]), a.Path(move[1])))
		requirePath(move[1] + "/child")
	}
}

func TestEachSuccessfulRenameMovesTheName(t *testing.T) {
	f := startFixture(t)
	a, b := f.mount(), f.mount()
	for name, create := range map[string]string{"file": "touch", "directory": "mkdir"} {
		runScript(t, `mkdir "$1"; $2 "$1/free"`, a.Path(name), create)
		var claimCount, releaseCount atomic.Int64
		var workers sync.WaitGroup
		for _, root := range []string{a.Path(name), b.Path(name)} {
			workers.Go(func() {
				for claimCount.Load() < 200 && !t.Failed() {
					if unix.Rename(root+"/free", root+"/claimed") != nil {
						continue
					}
					claimCount.Add(1)
					if assert.NoError(t, unix.Rename(root+"/claimed", root+"/free"), "both mounts claimed the %s", name) {
						releaseCount.Add(1)
					}
				}
			})
		}
		workers.Wait()
		require.Equal(t, claimCount.Load(), releaseCount.Load())
	}
}

func TestLookupOfFormerAncestorIsNotALoop(t *testing.T) {
	f := startFixture(t)
	a, b := f.mount(), f.mount()
	require.NoError(t, os.MkdirAll(a.Path("outer/inner"), 0o755))
	inner := openFile(t, a.Path("outer/inner"), os.O_RDONLY)
	runScript(t, `cd "$1"; mv outer/inner inner; mv outer inner/outer`, b.Directory)
	var status unix.Stat_t
	require.NoError(t, unix.Fstatat(int(inner.Fd()), "outer", &status, 0))
	require.Equal(t, getStatus(t, b.Path("inner/outer")).Ino, status.Ino)
}
