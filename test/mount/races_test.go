package mount

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

// startLoops repeats each action on its own goroutine. The result stops them and requires that none has failed.
func startLoops(t *testing.T, actions ...func() error) (stop func()) {
	var isDone atomic.Bool
	var group errgroup.Group
	for _, action := range actions {
		group.Go(func() (err error) {
			for !isDone.Load() && err == nil {
				err = action()
			}
			return err
		})
	}
	return func() {
		isDone.Store(true)
		require.NoError(t, group.Wait())
	}
}

func ignoreErrnos(err error, ignored ...syscall.Errno) error {
	for _, errno := range ignored {
		if errors.Is(err, errno) {
			return nil
		}
	}
	return err
}

// The kernel decrements its link count after an unlink, even if a reply has already reported the result.
func TestLinkDuringUnlinkOfAnotherName(t *testing.T) {
	f := startFixture(t)
	m, fileSystem := f.mount(), f.openFileSystem()
	runScript(t, `cd "$1"; mkdir kept links; touch kept/file`, m.Directory)
	var status unix.Stat_t
	stop := startLoops(t, func() error { return unix.Stat(m.Path("kept/file"), &status) },
		func() error { return unix.Access(m.Path("kept/file"), unix.F_OK) })
	defer stop()
	for range 300 {
		_, err := fileSystem.Link(t.Context(), "kept/file", "links/first")
		require.NoError(t, err)
		var group errgroup.Group
		group.Go(func() error { return unix.Unlink(m.Path("links/first")) })
		group.Go(func() error { return unix.Link(m.Path("kept/file"), m.Path("kept/second")) })
		require.NoError(t, group.Wait())
		require.NoError(t, fileSystem.Unlink(t.Context(), "kept/second"))
	}
}

// The kernel can move the dentry of a directory only while no rename runs.
func TestRemotelyMovedDirectoryIsNotStaleDuringRenames(t *testing.T) {
	f := startFixture(t)
	m, fileSystem := f.mount(), f.openFileSystem()
	runScript(t, `cd "$1"; mkdir -p left right; touch left/busy; for i in $(seq 0 40); do mkdir $i; done; mkdir -p 0/moved/child`, m.Directory)
	defer startLoops(t, func() error {
		return errors.Join(unix.Rename(m.Path("left/busy"), m.Path("right/busy")), unix.Rename(m.Path("right/busy"), m.Path("left/busy")))
	})()
	for index := range 40 {
		moved := fmt.Sprint(index+1, "/moved")
		require.NoError(t, fileSystem.Rename(t.Context(), fmt.Sprint(index, "/moved"), moved))
		if index%2 == 0 {
			require.ErrorIs(t, unix.Mkdir(m.Path(moved), 0o755), syscall.EEXIST)
		}
		held := openFile(t, m.Path(moved+"/child"), os.O_RDONLY)
		getStatus(t, m.Path(moved+"/child"))
		path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", held.Fd()))
		require.NoError(t, err)
		require.Equal(t, m.Path(moved+"/child"), path, "a working directory keeps its path")
	}
}

func TestCallsOnRemotelyReplacedNameAreNeverStale(t *testing.T) {
	f := startFixture(t)
	m, fileSystem := f.mount(), f.openFileSystem()
	file, link := m.Path("file"), m.Path("link")
	runScript(t, `touch "$1"; ln -s target "$2"`, file, link)
	var writers []func() error
	for index := range 8 {
		temporary := fmt.Sprint("temporary", index)
		writers = append(writers, func() error {
			_, err := fileSystem.Create(t.Context(), temporary, 0o644)
			err = errors.Join(err, fileSystem.Rename(t.Context(), temporary, "file"))
			_, linkError := fileSystem.Symlink(t.Context(), "target", temporary)
			return errors.Join(err, linkError, fileSystem.Rename(t.Context(), temporary, "link"))
		})
	}
	defer startLoops(t, writers...)()
	var group errgroup.Group
	for name, call := range map[string]func() error{
		"chmod":       func() error { return unix.Chmod(file, 0o600) },
		"truncate":    func() error { return unix.Truncate(file, 1) },
		"open":        func() error { return tryOpen(file, unix.O_WRONLY|unix.O_TRUNC) },
		"setxattr":    func() error { return unix.Setxattr(file, "user.take", nil, 0) },
		"removexattr": func() error { return ignoreErrnos(unix.Removexattr(file, "user.take"), syscall.ENODATA) },
		"link":        func() error { return ignoreErrnos(unix.Link(file, file+".link"), syscall.ENOENT, syscall.EEXIST) },
		"listxattr":   func() error { _, err := unix.Listxattr(file, nil); return err },
		"readlink":    func() error { _, err := os.Readlink(link); return err },
	} {
		group.Go(func() error {
			for range 100 {
				if err := call(); err != nil {
					return fmt.Errorf("%s: %w", name, err)
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func TestRetryNeverRedirectsCallOnDescriptor(t *testing.T) {
	f := startFixture(t)
	m, other := f.mount(), f.mount()
	writeFile(t, m.Path("file"), "")
	// The first ESTALE makes the mount take the thread's next lookup for the kernel's retry.
	runScript(t, `perl -e '
		for (1..2) {
			sysopen(my $handle, $ARGV[0], 010000000) or die "open: $!";
			system("touch $ARGV[1].new; mv $ARGV[1].new $ARGV[1]");
			chmod(0600, "/proc/self/fd/" . fileno($handle)) and die "chmod reached the replacement";
		}' "$1" "$2"`, m.Path("file"), other.Path("file"))
	require.EqualValues(t, unix.S_IFREG|0o644, getStatus(t, m.Path("file")).Mode)
}

// A rename into an open directory that another client has moved leaves the kernel with a false ancestor.
func TestFalseAncestorDoesNotRefuseRename(t *testing.T) {
	f := startFixture(t)
	m, fileSystem := f.mount(), f.openFileSystem()
	for round := range 20 {
		root := fmt.Sprint("round", round)
		runScript(t, `mkdir "$1"; cd "$1"; mkdir -p outer/inner source/child`, m.Path(root))
		inner := openFile(t, m.Path(root+"/outer/inner"), os.O_RDONLY)
		require.NoError(t, fileSystem.Rename(t.Context(), root+"/outer/inner", root+"/inner"))
		var group errgroup.Group
		group.Go(func() error { return unix.Renameat(unix.AT_FDCWD, m.Path(root+"/source"), int(inner.Fd()), "source") })
		err := unix.Renameat2(unix.AT_FDCWD, m.Path(root+"/source/child"), unix.AT_FDCWD, m.Path(root+"/outer"), unix.RENAME_EXCHANGE)
		require.NoError(t, errors.Join(ignoreErrnos(err, syscall.ENOENT), group.Wait()))
	}
}

func TestRenameBetweenOpenDirectoryAndItsFormerAncestor(t *testing.T) {
	f := startFixture(t)
	m, fileSystem := f.mount(), f.openFileSystem()
	for root, rename := range map[string]func(outer string, inner int) error{
		"into":  func(outer string, inner int) error { return unix.Renameat(unix.AT_FDCWD, outer, inner, "new") },
		"over":  func(outer string, inner int) error { return unix.Renameat(unix.AT_FDCWD, outer, inner, "child") },
		"below": func(outer string, inner int) error { return unix.Renameat(unix.AT_FDCWD, outer, inner, "child/new") },
		"again": func(outer string, inner int) error {
			return unix.Renameat(unix.AT_FDCWD, outer, inner, "child/same/same")
		},
		"from": func(outer string, inner int) error { return unix.Renameat(inner, "child", unix.AT_FDCWD, outer) },
		"apart": func(outer string, inner int) error {
			return unix.Renameat(inner, "child", unix.AT_FDCWD, outer+"/child")
		},
	} {
		require.NoError(t, os.MkdirAll(m.Path(root+"/outer/inner/child"), 0o755))
		if root == "again" {
			require.NoError(t, os.Mkdir(m.Path(root+"/outer/inner/child/same"), 0o755))
		}
		inner := openFile(t, m.Path(root+"/outer/inner"), os.O_RDONLY)
		require.NoError(t, fileSystem.Rename(t.Context(), root+"/outer/inner", root+"/inner"))
		require.NoError(t, rename(m.Path(root+"/outer"), int(inner.Fd())), root)
	}
}

// Scenario 11.
func TestCrossedMovesLeaveEveryDirectoryReachable(t *testing.T) {
	roundCount := 1000
	if testing.Short() {
		roundCount = 50
	}
	f := startTinyFixture(t)
	a, b := f.mount(), f.mount()
	runScript(t, `cd "$1"; mkdir -p a/c b/d/e`, a.Directory)
	for range roundCount {
		var first, second error
		var movers sync.WaitGroup
		movers.Go(func() { first = unix.Rename(a.Path("a"), a.Path("b/d/e/a")) })
		movers.Go(func() { second = unix.Rename(b.Path("b/d"), b.Path("a/c/d")) })
		movers.Wait()
		require.NoError(t, ignoreErrnos(errors.Join(first, second), syscall.ENOENT, syscall.EINVAL))
		require.NotEqual(t, first == nil, second == nil, "results: %v, %v", first, second)
		if first == nil {
			getStatus(t, b.Path("b/d/e/a/c"))
			require.NoError(t, unix.Rename(b.Path("b/d/e/a"), b.Path("a")))
		} else {
			getStatus(t, a.Path("a/c/d/e"))
			require.NoError(t, unix.Rename(a.Path("a/c/d"), a.Path("b/d")))
		}
	}
	f.RequireSuccess("fsck", fileSystemName)
}

// Scenario 21. A stopped process misses the revocations as one that is cut off does, and also resumes with its
// cache intact and calls waiting.
func TestMountThatMissedRevocationsServesNoOldState(t *testing.T) {
	f := startFixture(t)
	a, b := f.mount(), f.mount()
	runScript(t, `cd "$1"; mkdir -p shot/old; touch shot/deleted shot/old/frame`, a.Directory)
	getStatus(t, a.Path("shot/old/frame"))
	getStatus(t, a.Path("shot/deleted"))
	requireAbsent(t, a.Path("shot/created"))
	requireAbsent(t, a.Path("shot/new"))
	var readers errgroup.Group
	func() {
		a.SendSignal(syscall.SIGSTOP)
		defer a.SendSignal(syscall.SIGCONT)
		runScript(t, `cd "$1/shot"; touch created; rm deleted; mv old new`, b.Directory)
		for path, expected := range map[string]error{"created": nil, "deleted": syscall.ENOENT, "old/frame": syscall.ENOENT, "new/frame": nil} {
			readers.Go(func() error {
				if err := unix.Access(a.Path("shot/"+path), unix.F_OK); !errors.Is(err, expected) {
					return fmt.Errorf("%s: expected %s, got %w", path, fmt.Sprint(expected), err)
				}
				return nil
			})
		}
	}()
	require.NoError(t, readers.Wait())
}

// During a truncation, Linux 7.3 reports its own size of the file, which is older than the other client's change.
func TestStatDuringTruncationSeesRemoteSize(t *testing.T) {
	const remoteSize, localSize = 100, 200
	f := startFixture(t)
	m, other := f.mount(), f.mount()
	file := openFile(t, m.Path("file"), os.O_RDWR|os.O_CREATE)
	require.NoError(t, unix.Truncate(other.Path("file"), remoteSize))
	for _, server := range f.listServers() {
		require.NoError(t, f.Pause(server))
	}
	// Both calls wait for the servers. The stat needs one read, and the truncation a commit too.
	var calls errgroup.Group
	var status unix.Stat_t
	for _, call := range []func() error{func() error { return file.Truncate(localSize) }, func() error { return unix.Fstat(int(file.Fd()), &status) }} {
		threadIDs := make(chan int)
		var hasReturned atomic.Bool // A server can answer before it has stopped.
		calls.Go(func() error {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			defer hasReturned.Store(true)
			threadIDs <- unix.Gettid()
			return call()
		})
		path, waitingCount := fmt.Sprintf("/proc/%d/syscall", <-threadIDs), 0
		harness.WaitUntil(t, "the call has waited for a while", func() bool {
			if text, _ := os.ReadFile(path); strings.Contains(string(text), fmt.Sprintf(" %#x ", file.Fd())) {
				waitingCount++
			}
			return waitingCount > 3 || hasReturned.Load()
		})
	}
	for _, server := range f.listServers() {
		require.NoError(t, f.Resume(server))
	}
	require.NoError(t, calls.Wait())
	require.Contains(t, []int64{remoteSize, localSize}, status.Size)
}

// The kernel's retry looks the link up twice and forgets the first reply, which must not discard its target.
func TestReadlinkOfRemotelyReplacedLinkIsNeverStale(t *testing.T) {
	f := startFixture(t)
	m, other := f.mount(), f.openFileSystem()
	require.NoError(t, os.Symlink("target", m.Path("link")))
	var loops []func() error
	for index := range 4 {
		temporary := fmt.Sprint("temporary", index)
		loops = append(loops, func() error {
			_, err := other.Symlink(t.Context(), "target", temporary)
			return errors.Join(err, other.Rename(t.Context(), temporary, "link"))
		})
	}
	for range 8 {
		loops = append(loops, func() error { _, err := os.Readlink(m.Path("link")); return err })
	}
	defer startLoops(t, loops...)()
	time.Sleep(3 * time.Second)
}

// The kernel reads the attributes of a new file before open(2) returns. ESTALE would make it create the file again.
func TestCreateOfRemotelyUnlinkedNameAppliesOnce(t *testing.T) {
	const createCount = 300
	f := startFixture(t)
	m, other := f.mount(), f.openFileSystem()
	var unlinkCount atomic.Int64
	unlink := func() error {
		err := other.Unlink(t.Context(), "file")
		if err == nil {
			unlinkCount.Add(1)
		}
		return ignoreErrnos(err, syscall.ENOENT)
	}
	stop := sync.OnceFunc(startLoops(t, unlink, unlink, unlink, unlink))
	defer stop()
	for count := 0; count < createCount; {
		err := tryOpen(m.Path("file"), os.O_CREATE|os.O_EXCL)
		if require.NoError(t, ignoreErrnos(err, syscall.EEXIST)); err == nil {
			count++
		}
	}
	stop()
	require.NoError(t, unlink())
	require.EqualValues(t, createCount, unlinkCount.Load())
}

// The name always leads to a file, but only the kernel can follow it once it is a symbolic link.
func TestFileThatBecomesSymlinkIsNeverAbsent(t *testing.T) {
	f := startFixture(t)
	m, other := f.mount(), f.openFileSystem()
	runScript(t, `cd "$1"; touch name target`, m.Directory)
	var loops []func() error
	for index := range 6 {
		temporary := fmt.Sprint("temporary", index)
		loops = append(loops, func() error {
			_, err := other.Create(t.Context(), temporary, 0o644)
			err = errors.Join(err, other.Rename(t.Context(), temporary, "name"))
			_, linkError := other.Symlink(t.Context(), "target", temporary)
			return errors.Join(err, linkError, other.Rename(t.Context(), temporary, "name"))
		}, func() error {
			return errors.Join(unix.Chmod(m.Path("name"), 0o600), ignoreErrnos(unix.Setxattr(m.Path("name"), "user.take", nil, 0), syscall.ESTALE))
		})
	}
	defer startLoops(t, loops...)()
	time.Sleep(3 * time.Second)
}

func TestStatThatEndsAsATruncationBeginsSeesRemoteSize(t *testing.T) {
	t.Run("descriptor", func(t *testing.T) { require.NoError(t, raceStatsWithTruncation(t, true)) })
	t.Run("path", func(t *testing.T) { require.NoError(t, raceStatsWithTruncation(t, false)) })
}

// raceStatsWithTruncation returns an error if a stat misses the extension by another client that preceded it.
func raceStatsWithTruncation(t *testing.T, isOpen bool) error {
	f := startFixture(t)
	m, other := f.mount(), f.openFileSystem()
	path := m.Path("file")
	writeFile(t, path, "")
	stat, truncate := func(status *unix.Stat_t) error { return unix.Stat(path, status) }, func(size int64) error { return unix.Truncate(path, size) }
	if isOpen {
		file := openFile(t, path, os.O_RDWR)
		stat, truncate = func(status *unix.Stat_t) error { return unix.Fstat(int(file.Fd()), status) }, file.Truncate
	}
	return findViolation(func(round int64) error {
		remoteSize := 2 * round
		require.NoError(t, other.Truncate(t.Context(), "file", remoteSize))
		var calls errgroup.Group
		for range 1 + round%4 {
			calls.Go(func() error {
				var status unix.Stat_t
				if err := stat(&status); err != nil || status.Size >= remoteSize {
					return err
				}
				return fmt.Errorf("size %d after an extension to %d", status.Size, remoteSize)
			})
		}
		_ = unix.Nanosleep(&unix.Timespec{Nsec: round % 60 * 10_000}, nil)
		require.NoError(t, truncate(remoteSize+1))
		return calls.Wait()
	})
}
