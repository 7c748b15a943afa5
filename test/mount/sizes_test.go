package mount

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// writeDurably opens path with flags, and writes, syncs and closes it.
func writeDurably(path string, flags int, text string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|flags, 0o666)
	if err != nil {
		return err
	}
	_, err = file.WriteString(text)
	return errors.Join(err, file.Sync(), file.Close())
}

func TestSizeTruncationKeepsConcurrentAppend(t *testing.T) {
	f := startFixture(t)
	a, b := f.mount(), f.mount()
	for index := range 60 {
		name := fmt.Sprint(index)
		writeFile(t, a.Path(name), "former")
		var group errgroup.Group
		group.Go(func() error { return os.Truncate(a.Path(name), 0) })
		group.Go(func() error { return writeDurably(b.Path(name), os.O_APPEND, "record") })
		require.NoError(t, group.Wait())
		data, err := os.ReadFile(a.Path(name))
		require.NoError(t, err)
		require.Contains(t, []string{"", "record"}, string(data))
	}
}

func TestSizeCloseKeepsTruncationOfOtherMount(t *testing.T) {
	f := startFixture(t)
	a, b := f.mount(), f.mount()
	writer, appender := openFile(t, a.Path("frame"), os.O_CREATE|os.O_WRONLY), openFile(t, a.Path("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND)
	writeAt(t, writer, "former contents", 0)
	writeFile(t, b.Path("frame"), "new")
	require.NoError(t, writer.Close())
	requireText(t, "new", b.Path("frame"))

	_, firstError := appender.WriteString("former line\n")
	require.NoError(t, os.Truncate(b.Path("log"), 0))
	_, secondError := appender.WriteString("new\n")
	require.NoError(t, errors.Join(firstError, secondError, appender.Close()))
	requireText(t, "new\n", b.Path("log"))
}

func TestSizeLimitsReadUnderLock(t *testing.T) {
	f := startFixture(t)
	a, b := f.mount(), f.mount()
	writeFile(t, a.Path("file"), strings.Repeat("x", 100_000))
	reader := openFile(t, a.Path("file"), os.O_RDONLY)
	writeFile(t, b.Path("file"), "short")
	require.NoError(t, unix.Flock(int(reader.Fd()), unix.LOCK_SH))
	data, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, "short", string(data[:min(len(data), 20)]))
}

func TestSizeKeepsConcurrentAppends(t *testing.T) {
	const recordCount = 20
	f := startFixture(t)
	mounts := []*harness.Mount{f.mount(), f.mount()}
	for _, method := range []string{"open", "fcntl", "pwritev2"} {
		for _, recordSize := range []int{1000, 300_000} {
			name := fmt.Sprint(method, recordSize)
			writeFile(t, mounts[0].Path(name), "")
			var group errgroup.Group
			for index, m := range mounts {
				file := openFile(t, m.Path(name), os.O_WRONLY|map[string]int{"open": os.O_APPEND}[method])
				if method == "fcntl" {
					_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, os.O_APPEND)
					require.NoError(t, err)
				}
				record := bytes.Repeat([]byte{'a' + byte(index)}, recordSize)
				group.Go(func() (err error) {
					for count := 0; count < recordCount && err == nil; count++ {
						_, err = unix.Pwritev2(int(file.Fd()), [][]byte{record}, -1, map[string]int{"pwritev2": unix.RWF_APPEND}[method])
					}
					return errors.Join(err, file.Close())
				})
			}
			require.NoError(t, group.Wait())
			data, err := os.ReadFile(mounts[0].Path(name))
			require.NoError(t, err)
			counts := map[byte]int{}
			for ; len(data) >= recordSize; data = data[recordSize:] {
				require.Equal(t, recordSize, bytes.Count(data[:recordSize], data[:1]), "a record of %s is split", name)
				counts[data[0]]++
			}
			require.Equal(t, map[byte]int{'a': recordCount, 'b': recordCount}, counts, name)
		}
	}
}

func TestSizeOfOpenFileIsCommitted(t *testing.T) {
	f := startFixture(t)
	a, b := f.mount(), f.mount()
	writeAt(t, openFile(t, a.Path("log"), os.O_CREATE|os.O_WRONLY), "line\n", 0)
	harness.WaitUntil(t, "the size is committed", func() bool { return getStatus(t, b.Path("log")).Size > 0 })
	a.Stop(syscall.SIGKILL)
	requireText(t, "line\n", b.Path("log"))
}

func TestSizeChangeDoesNotHideLostContentFile(t *testing.T) {
	f := startFixture(t)
	a, b := f.mount(), f.mount()
	writeFile(t, a.Path("file"), "former")
	require.NoError(t, os.Remove(f.listContentFiles()[0]))
	for _, size := range []int64{3, 9} {
		require.ErrorIs(t, os.Truncate(b.Path("file"), size), syscall.EIO)
	}
	_, err := os.ReadFile(b.Path("file"))
	require.ErrorIs(t, err, syscall.EIO)
}

// TestSizeMatchesModelAfterPausesAndKills truncates files to their header and appends to them through a mount that is paused
// and killed, while another mount appends numbered records. A file must hold its header and whole records. The numbered ones must
// be a suffix of those acknowledged, which includes each that began after the last truncation had ended.
func TestSizeMatchesModelAfterPausesAndKills(t *testing.T) {
	const fileCount, header, filler = 6, "header\n", "filler\n"
	f := startFixture(t)
	survivor := f.mount()
	for round := range 3 {
		victim := f.mount()
		var group errgroup.Group
		var isKilled atomic.Bool
		var truncationCount atomic.Int64
		var startedCounts, discardableCounts [fileCount]atomic.Int64
		for index := range fileCount {
			name := fmt.Sprint(round, "-", index)
			writeFile(t, survivor.Path(name), header)
			group.Go(func() (err error) {
				for err == nil {
					if err = writeDurably(victim.Path(name), os.O_APPEND, filler); err == nil && index > 0 {
						err = os.Truncate(victim.Path(name), int64(len(header)))
						discardableCounts[index].Store(startedCounts[index].Load())
						if truncationCount.Add(1); err != nil {
							discardableCounts[index].Store(1 << 30) // An unknown outcome may apply at any time.
						}
					}
				}
				if isKilled.Load() {
					return nil
				}
				return err
			})
			group.Go(func() (err error) {
				for err == nil && !isKilled.Load() {
					err = writeDurably(survivor.Path(name), os.O_APPEND, fmt.Sprintln(startedCounts[index].Add(1)))
				}
				return err
			})
		}
		for range 3 {
			target := truncationCount.Load() + fileCount
			harness.WaitUntil(t, "more files are truncated", func() bool { return truncationCount.Load() >= target })
			victim.SendSignal(syscall.SIGSTOP)
			writeFile(t, survivor.Path("unrelated"), "text")
			victim.SendSignal(syscall.SIGCONT)
		}
		isKilled.Store(true)
		victim.Stop(syscall.SIGKILL)
		require.NoError(t, group.Wait())
		for index := range fileCount {
			data, err := os.ReadFile(survivor.Path(fmt.Sprint(round, "-", index)))
			require.NoError(t, err)
			actual, expected := strings.ReplaceAll(string(data), filler, ""), header
			discardedCount := startedCounts[index].Load() - int64(strings.Count(actual, "\n")-1)
			for number := discardedCount + 1; number <= startedCounts[index].Load(); number++ {
				expected += fmt.Sprintln(number)
			}
			require.Equal(t, expected, actual)
			require.LessOrEqual(t, discardedCount, discardableCounts[index].Load())
		}
	}
}

func TestSizeLockEndsWithLargeAppend(t *testing.T) {
	f := startFixture(t)
	appender := openFile(t, f.mount().Path("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND)
	for _, size := range []int{100_000, 500_000} {
		_, err := appender.Write(bytes.Repeat([]byte("x"), size))
		require.NoError(t, err)
		lock := unix.Flock_t{Type: unix.F_RDLCK} // A commit may hold the lock in shared mode.
		lockFile := openFile(t, filepath.Join(f.listContentFiles()[0], "../../size.lock"), os.O_RDWR)
		require.NoError(t, unix.FcntlFlock(lockFile.Fd(), unix.F_OFD_GETLK, &lock))
		require.EqualValues(t, unix.F_UNLCK, lock.Type)
	}
}

func TestSizeExtensionHidesWritesOfKilledMount(t *testing.T) {
	f := startSerialFixture(t)
	survivor := f.mount()
	for name, extend := range map[string]func(*os.File){
		"truncate": func(file *os.File) { require.NoError(t, file.Truncate(8)) },
		"write":    func(file *os.File) { writeAt(t, file, "\x00", 7) },
	} {
		victim := f.mount()
		writeAt(t, openFile(t, victim.Path(name), os.O_CREATE|os.O_WRONLY), "former", 0)
		victim.Stop(syscall.SIGKILL)
		committed, err := os.ReadFile(survivor.Path(name)) // It is empty unless the kill took 3 s.
		require.NoError(t, err)
		extend(openFile(t, survivor.Path(name), os.O_WRONLY))
		requireText(t, string(committed)+strings.Repeat("\x00", 8-len(committed)), survivor.Path(name))
	}
}

func TestSizeCommitIsFencedByTruncation(t *testing.T) {
	f := startFixture(t)
	path, fileSystem := f.mount().Path("file"), f.openFileSystem()
	writeFile(t, path, "former")
	info, err := fileSystem.Stat(t.Context(), "/file")
	require.NoError(t, err)
	harness.WaitUntil(t, "the servers have cluster version 2", func() bool {
		writeFile(t, path, "new")
		_, err := fileSystem.SetAttr(t.Context(), "/file", client.AttributeChange{
			Fields: client.FieldSize | client.FieldGrowOnly, Size: 100, ExpectedChangeTime: info.Attributes.ChangeTime,
		})
		return errors.Is(err, syscall.EUCLEAN)
	})
	requireText(t, "new", path)
}

// TestSizePauseKeepsLargeAppendWhole delays a part of an append past the timeout. Its source is a mapping of a paused mount.
func TestSizePauseKeepsLargeAppendWhole(t *testing.T) {
	const headSize, pauseDuration = 300_000, 5500 * time.Millisecond
	f := startSerialFixture(t)
	a, b, source := f.mount(), f.mount(), f.mount()
	writeFile(t, source.Path("tail"), "a")
	parts := [][]byte{bytes.Repeat([]byte("a"), headSize), mapFile(t, openFile(t, source.Path("tail"), os.O_RDWR), 1)}
	appender := openFile(t, a.Path("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND|os.O_SYNC)
	source.SendSignal(syscall.SIGSTOP)
	time.AfterFunc(pauseDuration, func() { source.SendSignal(syscall.SIGCONT) })
	var group errgroup.Group
	group.Go(func() error {
		_, err := unix.Writev(int(appender.Fd()), parts)
		return err
	})
	harness.WaitUntil(t, "the append has begun", func() bool { return getStatus(t, b.Path("log")).Size > 0 })
	require.NoError(t, errors.Join(writeDurably(b.Path("log"), os.O_APPEND, "b"), group.Wait()))
	data, err := os.ReadFile(b.Path("log"))
	require.NoError(t, err)
	require.Equal(t, headSize+1, bytes.IndexByte(data, 'b'))
}

// A mount of the first release stores its writes with no lock and no mode bit.
func TestSizeCommitKeepsWritesOfFirstRelease(t *testing.T) {
	f := startFixture(t)
	files := []*os.File{openFile(t, f.mount().Path("file"), os.O_CREATE|os.O_WRONLY), openFile(t, f.mount().Path("file"), os.O_WRONLY)}
	writeAt(t, files[0], "a", 0)
	contentPath := f.listContentFiles()[0]
	writeAt(t, openFile(t, contentPath, os.O_WRONLY), "released", 2)
	for range 2 {
		writeAt(t, files[0], "a", 0)
		writeAt(t, files[1], "b", 1)
		require.NoError(t, errors.Join(files[0].Sync(), files[1].Sync()))
	}
	requireText(t, "abreleased", contentPath)
}

func TestSizeLockWaiterDoesNotBlockReaders(t *testing.T) {
	require.NoError(t, callBesideBlockedAppend(t, 20*time.Second, func(path string) error {
		_, err := openFile(t, path, os.O_RDONLY).Read(make([]byte, 1))
		return err
	}))
}

func TestKnownBugSizeLockWaiterBlocksRename(t *testing.T) {
	knownbug.ExpectFailure(t, "size-lock-waiter-blocks-readers", callBesideBlockedAppend(t, 2*time.Second, func(path string) error {
		return errors.Join(os.Rename(path, path+".1"), os.Rename(path+".1", path))
	}))
}

// callBesideBlockedAppend returns an error if call takes longer than timeout while an append waits for the size lock.
func callBesideBlockedAppend(t *testing.T, timeout time.Duration, call func(path string) error) error {
	f := startSerialFixture(t)
	m := f.mount()
	writeFile(t, m.Path("log"), "a")
	lock, result := f.holdSizeLock(getStatus(t, m.Path("log")).Ino), make(chan error, 1)
	timer := time.AfterFunc(timeout, func() { lock.Close() })
	go func() { result <- writeDurably(m.Path("log"), os.O_APPEND, "b") }()
	harness.WaitUntil(t, "the append waits for the size lock", func() bool { return f.hasLockWaiter("size.lock") })
	require.NoError(t, call(m.Path("log")))
	hasWaited := !timer.Stop()
	lock.Close()
	require.NoError(t, <-result)
	if requireText(t, "ab", m.Path("log")); hasWaited {
		return errors.New("the call waited for the size lock")
	}
	return nil
}

func TestAppendFlagOfInvisibleCallerKeepsOtherAppends(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	file, otherPath := openFile(t, f.mountInPIDNamespace().Path("log"), os.O_CREATE|os.O_WRONLY), f.mount().Path("log")
	for range 2 {
		require.NoError(t, writeDurably(otherPath, os.O_APPEND, "first\n"))
		err := error(syscall.EINTR)
		for errors.Is(err, syscall.EINTR) {
			_, err = unix.Pwritev2(int(file.Fd()), [][]byte{[]byte("second\n")}, -1, unix.RWF_APPEND)
		}
		require.NoError(t, err)
	}
	expected := strings.Repeat("first\nsecond\n", 2)
	require.NoError(t, writeDurably(otherPath, os.O_APPEND, "old"))
	writeAt(t, file, "new", int64(len(expected)))
	require.NoError(t, file.Close())
	requireText(t, expected+"new", otherPath)
}

func TestDelayedLargeAppendKeepsSizeLock(t *testing.T) {
	const recordSize = 16 << 20
	f := startFixture(t)
	path, otherPath := f.mount().Path("log"), f.mount().Path("log")
	writeFile(t, path, "h")
	other, appendCount := openFile(t, otherPath, os.O_WRONLY|os.O_APPEND), 0
	lock, result := f.holdSizeLock(getStatus(t, path).Ino), make(chan error, 1)
	go func() { result <- writeDurably(path, os.O_APPEND, strings.Repeat("a", recordSize)) }()
	harness.WaitUntil(t, "the append waits for the size lock", func() bool { return f.hasLockWaiter("size.lock") })
	openFile(t, path, os.O_RDONLY) // It returns once the append waits with the file unlocked.
	stop := startLoops(t, func() error {
		appendCount++
		return appendWithFlag(other, "b")
	})
	err := errors.Join(lock.Close(), <-result)
	stop()
	require.NoError(t, errors.Join(err, other.Sync()))
	data, err := os.ReadFile(otherPath)
	require.NoError(t, err)
	require.Equal(t, appendCount, strings.Count(string(data), "b"))
	require.Equal(t, recordSize, strings.Count(string(data), "a"))
	require.Equal(t, recordSize-1, strings.LastIndex(string(data), "a")-strings.Index(string(data), "a"), "the record is not contiguous")
}
