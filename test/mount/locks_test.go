package mount

import (
	"bufio"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

func setRangeLock(file *os.File, command int, lockType int16, start, length int64) error {
	for {
		err := unix.FcntlFlock(file.Fd(), command, &unix.Flock_t{Type: lockType, Start: start, Len: length})
		if !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}

func tryFlock(file *os.File, operation int) error {
	return unix.Flock(int(file.Fd()), operation|unix.LOCK_NB)
}

// delayReleases fills the kernel's queue of background requests with reads that wait until resume is called.
func (s *faultyStorage) delayReleases(t *testing.T, m *harness.Mount) (resume func()) {
	const requestCount, stride = 128, 1 << 20
	file := openFile(t, m.Path(rand.Text()), os.O_CREATE|os.O_RDWR)
	for index := range int64(requestCount + 1) { // The kernel has the last page already.
		writeAt(t, file, "x", index*stride)
	}
	blocked := addBlockage(t, &s.blockedReads, getOpenStatus(t, file).Ino)
	for index := range int64(requestCount) {
		require.NoError(t, unix.Fadvise(int(file.Fd()), index*stride, 1, unix.FADV_WILLNEED))
	}
	blocked.waitForCalls(1)
	return blocked.resume
}

// The kernel reuses the owner id of a closed descriptor. A mount in a PID namespace cannot tell OFD locks from others.
func TestLateReleaseEndsOnlyItsOwnLocks(t *testing.T) {
	const closedCount = 20
	f, storage := startFaultyFixture(t)
	observer := f.mount()
	for index, m := range []*harness.Mount{f.mount(), f.StartMountInPIDNamespace(fileSystemName, "--data-dir", f.dataDirectory)} {
		for _, command := range []int{unix.F_OFD_SETLK, unix.F_SETLK} {
			name := fmt.Sprint(index, "-", command)
			other, resume := openFile(t, observer.Path(name), os.O_CREATE|os.O_RDWR), storage.delayReleases(t, m)
			for offset := range int64(closedCount + 1) {
				file := openFile(t, m.Path(name), os.O_RDWR)
				require.NoError(t, errors.Join(setRangeLock(file, command, unix.F_WRLCK, offset, 1), tryFlock(file, unix.LOCK_SH)))
				if offset < closedCount {
					require.NoError(t, file.Close())
				}
			}
			resume()
			harness.WaitUntil(t, "the locks of the closed descriptors have ended", func() bool {
				return setRangeLock(other, command, unix.F_WRLCK, 0, closedCount) == nil
			})
			require.ErrorIs(t, setRangeLock(other, command, unix.F_WRLCK, closedCount, 1), syscall.EAGAIN, name)
			require.ErrorIs(t, tryFlock(other, unix.LOCK_EX), syscall.EAGAIN, name)
		}
	}
}

// lockAfterClose returns the result and the duration of a flock(2) whose conflict is a closed descriptor.
func lockAfterClose(t *testing.T, releaseDelay time.Duration) (time.Duration, error) {
	f, storage := startFaultyFixture(t)
	m := f.mount()
	holder, contender := openFile(t, m.Path("lock"), os.O_CREATE), openFile(t, f.mount().Path("lock"), os.O_RDONLY)
	require.NoError(t, tryFlock(holder, unix.LOCK_EX))
	resume := storage.delayReleases(t, m)
	defer resume()
	start := time.Now()
	require.NoError(t, holder.Close())
	defer time.AfterFunc(releaseDelay, resume).Stop()
	err := tryFlock(contender, unix.LOCK_EX)
	return time.Since(start), err
}

func TestLockWaitsForReleaseOfClosedDescriptor(t *testing.T) {
	if duration, err := lockAfterClose(t, 20*time.Millisecond); err != nil {
		require.GreaterOrEqual(t, duration, 250*time.Millisecond, "flock failed early with %v", err)
	}
}

func TestLockQueryWaitsForReleaseOfClosedDescriptor(t *testing.T) {
	f, storage := startFaultyFixture(t)
	m := f.mount()
	holder, contender := openFile(t, m.Path("lock"), os.O_CREATE), openFile(t, f.mount().Path("lock"), os.O_RDONLY)
	require.NoError(t, setRangeLock(holder, unix.F_OFD_SETLK, unix.F_RDLCK, 0, 0))
	resume := storage.delayReleases(t, m)
	defer resume()
	getOpenStatus(t, holder) // Its request follows those of the reads.
	start, query := time.Now(), unix.Flock_t{Type: unix.F_WRLCK}
	require.NoError(t, holder.Close())
	defer time.AfterFunc(100*time.Millisecond, resume).Stop()
	if require.NoError(t, unix.FcntlFlock(contender.Fd(), unix.F_OFD_GETLK, &query)); query.Type != unix.F_UNLCK {
		require.GreaterOrEqual(t, time.Since(start), 250*time.Millisecond, "F_OFD_GETLK reported the lock early")
	}
}

func TestWaitingReleasesDoNotBlockOtherFiles(t *testing.T) {
	f, storage := startFaultyFixture(t)
	m := f.mount()
	writer := openFile(t, m.Path("blocked"), os.O_CREATE|os.O_RDWR)
	var mappings [][]byte
	for range 130 {
		file := openFile(t, m.Path("blocked"), os.O_RDWR)
		mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_PRIVATE)
		require.NoError(t, errors.Join(err, file.Close()))
		mappings = append(mappings, mapping)
	}
	number := getOpenStatus(t, writer).Ino
	storage.blockCommits(t, number)
	writeAt(t, writer, "x", 0)
	for _, mapping := range mappings {
		require.NoError(t, unix.Munmap(mapping))
	}
	holder, contender := openFile(t, m.Path("lock"), os.O_CREATE), openFile(t, m.Path("lock"), os.O_RDONLY)
	require.NoError(t, errors.Join(tryFlock(holder, unix.LOCK_EX), holder.Close()))
	harness.WaitUntil(t, "the lock has ended", func() bool { return tryFlock(contender, unix.LOCK_EX) == nil })
}

func TestUnlockFollowsDelayedCommit(t *testing.T) {
	f, storage := startFaultyFixture(t)
	m, observer := f.mount("--timeout", "2s"), f.mount()
	for name, unlock := range map[string]func(*os.File) error{
		"unlock": func(file *os.File) error { return setRangeLock(file, unix.F_SETLK, unix.F_UNLCK, 0, 0) },
		"close":  (*os.File).Close,
	} {
		holder, contender := openFile(t, m.Path(name), os.O_CREATE|os.O_RDWR), openFile(t, observer.Path(name), os.O_RDWR)
		number := getOpenStatus(t, holder).Ino
		require.NoError(t, setRangeLock(holder, unix.F_SETLK, unix.F_WRLCK, 0, 0))
		blocked := storage.blockCommits(t, number)
		writeAt(t, holder, "record", 0)
		require.ErrorIs(t, unlock(holder), syscall.ETIMEDOUT)
		require.ErrorIs(t, setRangeLock(contender, unix.F_SETLK, unix.F_WRLCK, 0, 0), syscall.EAGAIN, name)
		blocked.resume()
		harness.WaitUntil(t, "the lock has ended", func() bool { return setRangeLock(contender, unix.F_SETLK, unix.F_WRLCK, 0, 0) == nil })
		require.EqualValues(t, len("record"), getOpenStatus(t, contender).Size)
	}
}

const lockProcessVariable = "TEST_LOCK_PROCESS"

// With lockProcessVariable, the test binary locks each path on its standard input. Its exit code is the first errno.
func init() {
	if os.Getenv(lockProcessVariable) == "" {
		return
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		descriptor, _ := unix.Open(lines.Text(), unix.O_RDWR|unix.O_CREAT, 0o666)
		err := unix.FcntlFlock(uintptr(descriptor), unix.F_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK})
		if errno, isFailed := errors.AsType[syscall.Errno](err); isFailed {
			os.Exit(int(errno))
		}
		fmt.Println()
	}
	os.Exit(0)
}

// startLockProcess returns a process that has locked path, and its standard input.
func startLockProcess(t *testing.T, path string) (*exec.Cmd, io.WriteCloser) {
	command := exec.CommandContext(t.Context(), "/proc/self/exe")
	command.Env = append(os.Environ(), lockProcessVariable+"=1")
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	require.NoError(t, errors.Join(inputError, outputError, command.Start()))
	_, inputError = fmt.Fprintln(input, path)
	_, outputError = output.Read(make([]byte, 1))
	require.NoError(t, errors.Join(inputError, outputError))
	return command, input
}

func TestGetLockNamesLocalProcess(t *testing.T) {
	path := startFixture(t).mount().Path("lock")
	holder, input := startLockProcess(t, path)
	conflict := unix.Flock_t{Type: unix.F_RDLCK, Start: 4}
	require.NoError(t, unix.FcntlFlock(openFile(t, path, os.O_RDWR).Fd(), unix.F_GETLK, &conflict))
	require.Equal(t, unix.Flock_t{Type: unix.F_WRLCK, Pid: int32(holder.Process.Pid)}, conflict)
	require.NoError(t, errors.Join(input.Close(), holder.Wait()))
}

// Linux defines a process id of zero or less for a remote lock.
func TestGetLockNamesNoProcessOfAnotherMount(t *testing.T) {
	f := startFixture(t)
	holder, input := startLockProcess(t, f.mount().Path("lock"))
	conflict := unix.Flock_t{Type: unix.F_RDLCK, Start: 4}
	require.NoError(t, unix.FcntlFlock(openFile(t, f.mount().Path("lock"), os.O_RDWR).Fd(), unix.F_GETLK, &conflict))
	require.Equal(t, unix.Flock_t{Type: unix.F_WRLCK}, conflict)
	require.NoError(t, errors.Join(input.Close(), holder.Wait()))
}

// startDeadlock makes two processes lock two files in opposite orders, and returns their exit codes.
func startDeadlock(t *testing.T, a, b *harness.Mount) <-chan int {
	first, firstInput := startLockProcess(t, a.Path("first"))
	second, secondInput := startLockProcess(t, b.Path("second"))
	_, firstError := fmt.Fprintln(firstInput, a.Path("second"))
	_, secondError := fmt.Fprintln(secondInput, b.Path("first"))
	require.NoError(t, errors.Join(firstError, secondError, firstInput.Close(), secondInput.Close()))
	exitCodes := make(chan int, 2)
	for _, command := range []*exec.Cmd{first, second} {
		go func() {
			_ = command.Wait() // ProcessState holds the result.
			exitCodes <- command.ProcessState.ExitCode()
		}()
	}
	return exitCodes
}

func TestDeadlockOnOneMountIsDetected(t *testing.T) {
	m := startFixture(t).mount()
	skipUnlessRoot(t)
	exitCodes := startDeadlock(t, m, m)
	harness.WaitUntil(t, "both processes have exited", func() bool { return len(exitCodes) == 2 })
	require.ElementsMatch(t, []int{0, int(syscall.EDEADLK)}, []int{<-exitCodes, <-exitCodes})
}

func TestDeadlockAcrossMountsIsDetected(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	exitCodes := startDeadlock(t, f.mount(), f.mount())
	harness.WaitUntil(t, "both processes have exited", func() bool { return len(exitCodes) == 2 })
	require.ElementsMatch(t, []int{0, int(syscall.EDEADLK)}, []int{<-exitCodes, <-exitCodes})
}

func TestChainOfWaitersAcrossMountsIsNoDeadlock(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	mounts := []*harness.Mount{f.mount(), f.mount()}
	holder, holderInput := startLockProcess(t, mounts[0].Path("0"))
	processes := []*exec.Cmd{holder}
	for index := 1; index <= 3; index++ {
		m := mounts[index%2]
		process, input := startLockProcess(t, m.Path(fmt.Sprint(index)))
		_, err := fmt.Fprintln(input, m.Path(fmt.Sprint(index-1)))
		require.NoError(t, errors.Join(err, input.Close()))
		processes = append(processes, process)
	}
	harness.WaitUntil(t, "the waits are published", func() bool { return f.countWaiters() == 3 })
	time.Sleep(3 * time.Second) // It covers two more searches.
	require.NoError(t, holderInput.Close())
	for _, process := range processes {
		require.NoError(t, process.Wait())
	}
	require.Zero(t, f.countWaiters())
}

func TestUnlockByAnotherThreadWithdrawsWait(t *testing.T) {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	m := f.mount()
	holder, input := startLockProcess(t, m.Path("awaited"))
	awaited, result := openFile(t, m.Path("awaited"), os.O_RDWR), make(chan error, 1)
	go func() { result <- setRangeLock(awaited, unix.F_SETLKW, unix.F_WRLCK, 0, 0) }()
	defer func() { require.NoError(t, errors.Join(input.Close(), holder.Wait(), <-result)) }()
	for _, unlock := range []func(*os.File) error{
		func(file *os.File) error { return setRangeLock(file, unix.F_SETLK, unix.F_UNLCK, 0, 0) }, (*os.File).Close,
	} {
		held := openFile(t, m.Path("held"), os.O_CREATE|os.O_RDWR)
		require.NoError(t, setRangeLock(held, unix.F_SETLK, unix.F_WRLCK, 0, 0))
		harness.WaitUntil(t, "the wait is published", func() bool { return f.countWaiters() == 1 })
		require.NoError(t, unlock(held))
		require.Zero(t, f.countWaiters())
	}
}

func (f fixture) countWaiters() int {
	paths, _ := filepath.Glob(f.dataDirectory + "/*/waiters/*")
	return len(paths)
}

func TestReadOnlyMountLocksUnwrittenFile(t *testing.T) {
	f := startFixture(t)
	writer := openFile(t, f.mount().Path("lock"), os.O_CREATE|os.O_RDWR)
	require.NoError(t, tryFlock(openFile(t, f.mount("-o", "ro").Path("lock"), os.O_RDONLY), unix.LOCK_SH))
	require.ErrorIs(t, tryFlock(writer, unix.LOCK_EX), syscall.EAGAIN)
}

func TestReadersDoNotStarveWriter(t *testing.T) {
	f := startFixture(t)
	m, writer := f.mount(), openFile(t, f.mount().Path("lock"), os.O_CREATE|os.O_RDWR)
	var group sync.WaitGroup
	var isDone atomic.Bool
	var readCount atomic.Int64
	defer group.Wait()
	defer isDone.Store(true)
	for index := range 8 {
		reader := openFile(t, m.Path("lock"), os.O_RDONLY)
		group.Go(func() {
			for !isDone.Load() {
				if unix.Flock(int(reader.Fd()), unix.LOCK_SH) == nil {
					readCount.Add(1)
					time.Sleep(time.Duration(40+3*index) * time.Millisecond)
					_ = tryFlock(reader, unix.LOCK_UN) // A failure blocks the writer.
				}
			}
		})
	}
	harness.WaitUntil(t, "the readers overlap", func() bool { return readCount.Load() > 50 })
	result := make(chan error, 1)
	group.Go(func() { result <- runLocked(writer, func() error { return nil }) })
	harness.WaitUntil(t, "the writer has had the lock", func() bool { return len(result) > 0 })
	require.NoError(t, <-result)
}

func TestReopenedFileIsNoSQLiteIndex(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	for range 2 {
		original := openFile(t, f.mount().Path("file"), os.O_CREATE|os.O_RDWR)
		file := openFile(t, fmt.Sprint("/proc/self/fd/", original.Fd()), os.O_RDWR)
		require.NoError(t, setRangeLock(file, unix.F_OFD_SETLK, unix.F_RDLCK, 128, 1))
	}
}

// A commit that the holder has sent before its crash carries the former version, and so fails whenever it arrives.
func TestLockAfterCrashOfHolderReplacesVersion(t *testing.T) {
	f := startSerialFixture(t)
	victim, fileSystem := f.mount(), f.openFileSystem().WithContents()
	holder, contender := openFile(t, victim.Path("database"), os.O_CREATE|os.O_RDWR), openFile(t, f.mount().Path("database"), os.O_RDWR)
	getVersion := func() uint64 {
		info, err := fileSystem.Stat(t.Context(), "database")
		require.NoError(t, err)
		return info.Contents.Version
	}
	lockAndUnlock := func(file *os.File) {
		require.NoError(t, errors.Join(setRangeLock(file, unix.F_SETLK, unix.F_WRLCK, 0, 1), setRangeLock(file, unix.F_SETLK, unix.F_UNLCK, 0, 0)))
	}
	version := getVersion()
	lockAndUnlock(holder)
	require.NoError(t, setRangeLock(holder, unix.F_SETLK, unix.F_WRLCK, 1, 1))
	lockAndUnlock(contender)
	require.Equal(t, version, getVersion())

	victim.Stop(syscall.SIGKILL)
	lockAndUnlock(contender)
	require.NotEqual(t, version, getVersion())
	version = getVersion()
	lockAndUnlock(contender)
	require.Equal(t, version, getVersion())
}

func TestLockFromBeforeRemountIsFencedAfterCrash(t *testing.T) {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	contender, fileSystem := openFile(t, f.mount().Path("database"), os.O_CREATE|os.O_RDWR), f.openFileSystem().WithContents()
	victim := f.mount("-o", "ro")
	require.NoError(t, tryFlock(openFile(t, victim.Path("database"), os.O_RDONLY), unix.LOCK_EX))
	f.RequireSuccess("mount", fileSystemName, victim.Directory, "-o", "remount,rw")
	before, err := fileSystem.Stat(t.Context(), "database")
	require.NoError(t, err)
	victim.Stop(syscall.SIGKILL)
	require.NoError(t, unix.Flock(int(contender.Fd()), unix.LOCK_EX))
	after, err := fileSystem.Stat(t.Context(), "database")
	require.NoError(t, err)
	require.NotEqual(t, before.Contents.Version, after.Contents.Version)
}

func TestFailedFlockConversionReleasesTheLock(t *testing.T) {
	f := startFixture(t)
	first, second := openFile(t, f.mount().Path("lock"), os.O_CREATE), openFile(t, f.mount().Path("lock"), os.O_RDONLY)
	require.NoError(t, errors.Join(tryFlock(first, unix.LOCK_SH), tryFlock(second, unix.LOCK_SH)))
	require.ErrorIs(t, tryFlock(first, unix.LOCK_EX), syscall.EAGAIN)
	require.NoError(t, tryFlock(second, unix.LOCK_EX))
}
