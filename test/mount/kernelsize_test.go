package mount

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

// submitAppend appends data with io_submit(2) and RWF_APPEND, and ignores the result of the write.
func submitAppend(t *testing.T, file *os.File, data []byte) {
	var contextID uintptr
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&contextID)), 0)
	if errno == syscall.ENOSYS {
		t.Skip("the kernel has no io_setup")
	}
	require.Zero(t, errno)
	const commandWrite = 1
	request := &[8]uint64{1: unix.RWF_APPEND << 32, 2: commandWrite | uint64(file.Fd())<<32, 4: uint64(len(data))}
	var pinner runtime.Pinner
	defer pinner.Unpin()
	pinner.Pin(&data[0])
	pinner.Pin(request)
	request[3] = uint64(uintptr(unsafe.Pointer(&data[0])))
	_, _, errno = unix.Syscall(unix.SYS_IO_SUBMIT, contextID, 1, uintptr(unsafe.Pointer(&request)))
	require.Zero(t, errno)
	_, _, errno = unix.Syscall(unix.SYS_IO_DESTROY, contextID, 0, 0) // It waits for the write.
	require.Zero(t, errno)
}

func TestAsynchronousAppendKeepsOtherAppends(t *testing.T) {
	f := startFixture(t)
	file, otherPath := openFile(t, f.mount().Path("log"), os.O_CREATE|os.O_WRONLY), f.mount().Path("log")
	require.NoError(t, writeDurably(otherPath, os.O_APPEND, "first\n"))
	submitAppend(t, file, []byte("second\n"))
	require.NoError(t, file.Sync())
	requireText(t, "first\nsecond\n", otherPath)
}

func appendWithFlag(file *os.File, text string) error {
	for {
		if _, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte(text)}, -1, unix.RWF_APPEND); !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}

func TestAppendFlagOfInvisibleCallerFollowsSizeChanges(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	file, otherPath := openFile(t, f.mountInPIDNamespace().Path("log"), os.O_CREATE|os.O_WRONLY), f.mount().Path("log")
	require.NoError(t, errors.Join(appendWithFlag(file, "truncated"), file.Sync(), os.Truncate(otherPath, 0)))
	getOpenStatus(t, file)
	defer startLoops(t, func() error { return tryOpen(file.Name(), os.O_RDONLY) })()
	expected := ""
	for range 100 {
		require.NoError(t, errors.Join(writeDurably(otherPath, os.O_APPEND, "a"), appendWithFlag(file, "b")))
		expected += "ab"
	}
	requireText(t, expected, file.Name())
}

func TestInvisibleAppendKeepsZerosOfOtherAppend(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	file, otherPath := openFile(t, f.mountInPIDNamespace().Path("log"), os.O_CREATE|os.O_WRONLY), f.mount().Path("log")
	require.NoError(t, errors.Join(writeDurably(otherPath, os.O_APPEND, "\x00\x00a"), appendWithFlag(file, "b"), file.Close()))
	requireText(t, "\x00\x00ab", otherPath)
}

func TestInvisibleOverwriteBelowTheEndIsNoAppend(t *testing.T) {
	const size, start = 4 << 20, 8192
	skipUnlessRoot(t)
	f := startFixture(t)
	m, other := f.mountInPIDNamespace(), f.mount()
	for _, length := range []int{4096, 3 << 19} {
		name := fmt.Sprint(length)
		file, expected := openFile(t, m.Path(name), os.O_CREATE|os.O_RDWR), bytes.Repeat([]byte("o"), size)
		require.NoError(t, writeDurably(other.Path(name), 0, string(expected)))
		getOpenStatus(t, file)
		for offset := start; offset < start+2*length; offset += length {
			count, err := unix.Pwrite(int(file.Fd()), fillRandomly(expected[offset:][:length]), int64(offset))
			require.NoError(t, err)
			require.Equal(t, length, count)
		}
		require.NoError(t, errors.Join(appendWithFlag(file, "tail"), file.Sync()))
		requireBytes(t, append(expected, "tail"...), other.Path(name))
	}
}

func TestLockLowersKernelSize(t *testing.T) {
	f := startFixture(t)
	require.NoError(t, lockAfterTruncations(t, f.mount().Path("spool"), f.mount().Path("spool")))
}

func TestConcurrentLocksKeepLoweredKernelSize(t *testing.T) {
	f := startFixture(t)
	m, other := f.mount(), f.mount()
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		reader := openFile(t, m.Path(name), os.O_CREATE|os.O_RDONLY)
		stop := startLoops(t, slices.Repeat([]func() error{func() error {
			return unix.FcntlFlock(reader.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: 1, Len: 1})
		}}, 8)...)
		err := lockAfterTruncations(t, m.Path(name), other.Path(name))
		stop()
		require.NoError(t, err)
	}
}

func TestConcurrentLocksKeepOwnTruncation(t *testing.T) {
	path := startFixture(t).mount().Path("file")
	file, reader := openFile(t, path, os.O_CREATE|os.O_RDWR), openFile(t, path, os.O_RDONLY)
	lock := func() error { return tryFlock(reader, syscall.LOCK_SH) }
	defer startLoops(t, lock, lock, lock)()
	for range 200 {
		writeAt(t, file, "former", 0)
		require.NoError(t, file.Truncate(0))
		offset, err := file.Seek(0, unix.SEEK_END)
		require.NoError(t, err)
		require.Zero(t, offset)
	}
}

func TestLockOutsideThePIDNamespaceLowersKernelSize(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	require.NoError(t, lockAfterTruncations(t, f.mountInPIDNamespace().Path("spool"), f.mount().Path("spool")))
}

// lockAfterTruncations returns an error if the kernel's size of path misses a truncation of otherPath after a lock.
func lockAfterTruncations(t *testing.T, path, otherPath string) error {
	writeFile(t, path, "header")
	file, header := openFile(t, path, os.O_RDWR), openFile(t, path, os.O_WRONLY)
	defer startLoops(t, func() error {
		_, err := header.WriteAt([]byte("h"), 0)
		return errors.Join(err, unix.FcntlFlock(header.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Len: 1}))
	})()
	for range 20 {
		writeAt(t, file, "record", int64(len("header")))
		require.NoError(t, errors.Join(tryFlock(file, syscall.LOCK_UN), os.Truncate(otherPath, int64(len("header"))), tryFlock(file, syscall.LOCK_EX)))
		var cached unix.Statx_t
		require.NoError(t, unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &cached))
		if cached.Size != uint64(len("header")) {
			return fmt.Errorf("the kernel has the former size %d", cached.Size)
		}
	}
	return nil
}

func TestLockKeepsSizeBesideAttributeChanges(t *testing.T) {
	f := startSerialFixture(t)
	require.NoError(t, checkSizeBesideAttributeChanges(t, f.mount(), f.mount()))
}

func TestLockKeepsSizeBesideInvisibleAttributeChanges(t *testing.T) {
	f := startSerialFixture(t)
	isolated := f.StartMountInPIDNamespace(fileSystemName, "--data-dir", f.dataDirectory)
	require.NoError(t, checkSizeBesideAttributeChanges(t, isolated, f.mount()))
}

// newCommandOnProcessor returns a command that runs on the first processor of the test.
func newCommandOnProcessor(t *testing.T, arguments ...string) *exec.Cmd {
	var allowed unix.CPUSet
	assert.NoError(t, unix.SchedGetaffinity(0, &allowed))
	processor := 0
	for !allowed.IsSet(processor) {
		processor++
	}
	return exec.Command("taskset", append([]string{"-c", fmt.Sprint(processor)}, arguments...)...)
}

// runOnProcessor returns a function that runs such a command.
func runOnProcessor(t *testing.T, arguments ...string) func() error {
	return func() error { return newCommandOnProcessor(t, arguments...).Run() }
}

func TestLockKeepsSizeBesideStarvedTruncation(t *testing.T) {
	f := startSerialFixture(t)
	require.NoError(t, checkSizeBesideStarvedTruncation(t, f, f.mount().Path("file")))
}

func TestLockKeepsSizeBesideStarvedInvisibleTruncation(t *testing.T) {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	require.NoError(t, checkSizeBesideStarvedTruncation(t, f, f.mountInPIDNamespace().Path("file")))
}

// Like a mount of another user than root, this one may not mount its connection again.
func TestLockKeepsSizeBesideStarvedTruncationInCoveredUnprivilegedMount(t *testing.T) {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	denyFsopen(t)
	m := f.mountInPIDNamespace()
	root := openFile(t, m.Directory, unix.O_PATH)
	require.NoError(t, unix.Mount("tmpfs", m.Directory, "tmpfs", 0, ""))
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(m.Directory, unix.MNT_DETACH)) })
	require.NoError(t, checkSizeBesideStarvedTruncation(t, f, fmt.Sprintf("/proc/%d/fd/%d/file", os.Getpid(), root.Fd())))
}

// denyFsopen makes fsopen(2) fail with EPERM in the processes that the goroutine of t starts. Its thread ends with the test.
func denyFsopen(t *testing.T) {
	runtime.LockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // The number of the system call.
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FSOPEN, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	_, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&program)))
	require.Zero(t, errno)
}

func checkSizeBesideStarvedTruncation(t *testing.T, f fixture, path string) error {
	file, otherPath := openFile(t, path, os.O_CREATE|os.O_RDWR), f.mount().Path("file")
	result := make(chan error, 1)
	command := newCommandOnProcessor(t, "chrt", "--idle", "0", "perl", "-e", `$| = 1; open(F, "+<", $ARGV[0]); print "\n"; <STDIN>; truncate(F, 1) or die`, file.Name())
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	require.NoError(t, errors.Join(inputError, outputError, command.Start()))
	_, outputError = output.Read(make([]byte, 1))
	resumeServers := f.pauseServers()
	require.NoError(t, errors.Join(outputError, input.Close()))
	waitUntilBlocked(t, command.Process)
	go func() { result <- command.Wait() }()
	// The load ends by itself, since a lock that waits for the truncation returns only afterwards.
	runBusyLoop, deadline := runOnProcessor(t, "sh", "-c", "i=0; while [ $((i+=1)) -lt 100000 ]; do :; done"), time.Now().Add(4*time.Second)
	stop := startLoops(t, slices.Repeat([]func() error{func() error {
		if time.Now().Before(deadline) {
			return runBusyLoop()
		}
		time.Sleep(10 * time.Millisecond)
		return nil
	}}, 12)...)
	time.Sleep(200 * time.Millisecond)
	resumeServers()
	harness.WaitUntil(t, "the truncation is committed", func() bool { return getStatus(t, otherPath).Size == 1 })
	err := errors.Join(os.Truncate(otherPath, 2), tryFlock(file, syscall.LOCK_EX))
	stop()
	var cached unix.Statx_t
	require.NoError(t, errors.Join(err, <-result, unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &cached)))
	if cached.Size != 2 {
		err = fmt.Errorf("the kernel has size %d instead of 2, and discards mapped writes past its size", cached.Size)
	}
	return err
}

// The GETATTR of fsetxattr(2) equals that of a stat(2) beside a starved fchmod(2), which must not raise the size below a mapping.
func TestInvisibleSetxattrOfMappedFileLosesNoStore(t *testing.T) {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	file, otherPath := openFile(t, f.mountInPIDNamespace().Path("file"), os.O_CREATE|os.O_RDWR), f.mount().Path("file")
	writeAt(t, file, "a", 0)
	mapping := mapFile(t, file, 2)
	require.EqualValues(t, 'a', mapping[0])
	require.NoError(t, errors.Join(file.Chmod(0o664), writeDurably(otherPath, os.O_APPEND, "b")))
	if err := unix.Fsetxattr(int(file.Fd()), "user.a", nil, 0); err != nil {
		require.ErrorIs(t, err, syscall.ESTALE)
	}
	require.EqualValues(t, 2, getOpenStatus(t, file).Size)
	require.NoError(t, unix.Fsetxattr(int(file.Fd()), "user.a", nil, 0))
	mapping[1] = 'B'
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	requireText(t, "aB", otherPath)
}

func checkSizeBesideAttributeChanges(t *testing.T, a, b *harness.Mount) error {
	file, other := openFile(t, a.Path("file"), os.O_CREATE|os.O_RDWR), openFile(t, b.Path("file"), os.O_WRONLY)
	// The busy loop delays touch, which applies its reply only when it runs.
	defer startLoops(t, runOnProcessor(t, "sh", "-c", "i=0; while [ $((i+=1)) -lt 200000 ]; do :; done"),
		runOnProcessor(t, append([]string{"chrt", "--batch", "0", "touch", "-c"}, slices.Repeat([]string{file.Name()}, 20)...)...))()
	for size := range int64(100) {
		require.NoError(t, errors.Join(other.Truncate(size), tryFlock(file, syscall.LOCK_EX)))
		time.Sleep(10 * time.Millisecond)
		var cached unix.Statx_t
		require.NoError(t, unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &cached))
		if cached.Size != uint64(size) {
			return fmt.Errorf("the kernel has size %d instead of %d, and discards mapped writes past its size", cached.Size, size)
		}
	}
	return nil
}

func TestFailedAsynchronousWriteKeepsOtherWrites(t *testing.T) {
	f := startSerialFixture(t)
	file, otherPath := openFile(t, f.mount().Path("log"), os.O_CREATE|os.O_WRONLY), f.mount().Path("log")
	writeFile(t, otherPath, "synced")
	submitUnreadableAppend(t, file)
	requireText(t, "synced", otherPath)
	require.NoError(t, unix.Ftruncate(int(file.Fd()), 0))
	requireText(t, "", otherPath)
}

func TestInvisibleOverwriteOfOwnWriteSucceeds(t *testing.T) {
	skipUnlessRoot(t)
	file := openFile(t, startFixture(t).mountInPIDNamespace().Path("file"), os.O_CREATE|os.O_WRONLY)
	stat := func() error { return unix.Stat(file.Name(), new(unix.Stat_t)) }
	defer startLoops(t, stat, stat)()
	for index := range int64(600) {
		_, err := unix.Pwrite(int(file.Fd()), []byte("x"), index/2)
		require.NoError(t, err)
	}
}

func TestInvisibleAsynchronousFaultKeepsOtherChanges(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	isolated, other := f.mountInPIDNamespace(), f.mount()
	for _, text := range []string{"synced", "s"} {
		writeFile(t, other.Path(text), "old")
		file := openFile(t, isolated.Path(text), os.O_WRONLY)
		require.NoError(t, file.Truncate(2))
		writeFile(t, other.Path(text), text)
		for range 2 {
			submitUnreadableAppend(t, file)
			requireText(t, text, other.Path(text))
		}
		getOpenStatus(t, file)
		require.NoError(t, file.Truncate(2))
		require.EqualValues(t, 2, getStatus(t, other.Path(text)).Size)
	}
}

func TestInvisibleFaultAfterCapabilityReadKeepsOtherWrites(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	file, otherPath := openFile(t, f.mountInPIDNamespace().Path("log"), os.O_CREATE|os.O_WRONLY), f.mount().Path("log")
	writeFile(t, otherPath, "synced")
	_, err := unix.Fgetxattr(int(file.Fd()), "security.capability", nil)
	require.ErrorIs(t, err, syscall.EOPNOTSUPP)
	submitUnreadableAppend(t, file)
	requireText(t, "synced", otherPath)
}

// allocateInvisibly returns a file to which fallocate(2) gave size 1, and to which another mount then wrote "synced".
func allocateInvisibly(t *testing.T) (file *os.File, otherPath string) {
	skipUnlessRoot(t)
	f := startFixture(t)
	file, otherPath = openFile(t, f.mountInPIDNamespace().Path("log"), os.O_CREATE|os.O_WRONLY), f.mount().Path("log")
	require.NoError(t, unix.Fallocate(int(file.Fd()), 0, 0, 1))
	writeFile(t, otherPath, "synced")
	return file, otherPath
}

func TestInvisibleAsynchronousFaultAfterFallocateKeepsOtherWrites(t *testing.T) {
	file, otherPath := allocateInvisibly(t)
	for range 2 {
		submitUnreadableAppend(t, file)
		requireText(t, "synced", otherPath)
	}
	require.NoError(t, os.Truncate(otherPath, 1))
	if err := file.Truncate(int64(len("synced"))); err != nil { // It would repeat the call after EINTR.
		require.ErrorIs(t, err, syscall.ESTALE)
		getOpenStatus(t, file)
		require.NoError(t, file.Truncate(int64(len("synced"))))
	}
	requireText(t, "s\x00\x00\x00\x00\x00", otherPath)
}

// The request equals the truncation with which the kernel ends a failed asynchronous write.
func TestInvisibleTruncationToFormerSizeIsInterruptedOnce(t *testing.T) {
	file, otherPath := allocateInvisibly(t)
	require.ErrorIs(t, unix.Ftruncate(int(file.Fd()), 1), syscall.EINTR)
	requireText(t, "synced", otherPath)
	require.NoError(t, unix.Ftruncate(int(file.Fd()), 1))
	requireText(t, "s", otherPath)
}

func TestInvisibleTruncationAfterFailedWriteSucceeds(t *testing.T) {
	f := startSmallStorageFixture(t)
	file, otherPath := openFile(t, f.mountInPIDNamespace().Path("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND|os.O_SYNC), f.mount().Path("log")
	record := slices.Repeat([]byte("x"), 100_000)
	writeFile(t, otherPath, "other")
	_, err := file.Write(record)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.NoError(t, file.Truncate(0)) // It repeats the call after EINTR.
	requireText(t, "", otherPath)
}

// submitUnreadableAppend submits a write that fails with EFAULT.
func submitUnreadableAppend(t *testing.T, file *os.File) {
	unreadable, err := unix.Mmap(-1, 0, 1, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	submitAppend(t, file, unreadable)
	require.NoError(t, unix.Munmap(unreadable))
}

func TestInvisibleExtensionAfterFailedWriteSucceeds(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	file := openFile(t, f.mountInPIDNamespace().Path("file"), os.O_CREATE|os.O_WRONLY)
	require.NoError(t, writeDurably(f.mount().Path("file"), 0, "old"))
	_, err := unix.Pwrite(int(file.Fd()), []byte("new"), 0)
	require.ErrorIs(t, err, syscall.EINTR)
	require.NoError(t, unix.Ftruncate(int(file.Fd()), 100))
}

func TestInterruptedInvisibleAppendKeepsRaisedSize(t *testing.T) {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	file := openFile(t, f.mountInPIDNamespace().Path("log"), os.O_CREATE|os.O_RDWR)
	writeAt(t, openFile(t, f.mount().Path("log"), os.O_WRONLY|os.O_SYNC), "old", 0)
	_, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte("new")}, -1, unix.RWF_APPEND)
	require.ErrorIs(t, err, syscall.EINTR)
	require.EqualValues(t, len("old"), getOpenStatus(t, file).Size)
}

func TestInvisibleAppendBesideLocksKeepsOtherAppends(t *testing.T) {
	const recordCount = 300
	skipUnlessRoot(t)
	f := startFixture(t)
	file := openFile(t, f.mountInPIDNamespace().Path("log"), os.O_CREATE|os.O_WRONLY)
	locked, other := openFile(t, file.Name(), os.O_RDONLY), openFile(t, f.mount().Path("log"), os.O_WRONLY|os.O_APPEND|unix.O_DSYNC)
	require.NoError(t, appendWithFlag(other, "h"))
	stop := startLoops(t, func() error { return appendWithFlag(file, "a") }, func() error { return tryFlock(locked, syscall.LOCK_SH) }, func() error {
		_, err := locked.Seek(0, unix.SEEK_END)
		return err
	})
	defer stop()
	for range recordCount {
		require.NoError(t, appendWithFlag(other, "b"))
	}
	stop()
	data, err := os.ReadFile(other.Name())
	require.NoError(t, err)
	require.Equal(t, recordCount, bytes.Count(data, []byte("b")))
}

// The mount has seen no other writer when it gets the first append.
func TestInvisibleAppendSurvivesALaterAppendOfAnotherMount(t *testing.T) {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	file, otherPath := openFile(t, f.mountInPIDNamespace().Path("log"), os.O_CREATE|os.O_WRONLY), f.mount().Path("log")
	require.NoError(t, errors.Join(appendWithFlag(file, "a"), writeDurably(otherPath, os.O_APPEND, "b"), file.Close()))
	requireText(t, "ab", otherPath)
}

func TestCoreDumpIsBuffered(t *testing.T) {
	if pattern, err := os.ReadFile("/proc/sys/kernel/core_pattern"); err != nil || string(pattern) != "core\n" {
		t.Skipf("kernel.core_pattern is %q, expected core", pattern)
	}
	skipUnlessRoot(t)
	f := startFixture(t)
	directory := f.mount().Path("")
	runScript(t, `cd "$1"; ulimit -c unlimited; sh -c 'text=$(yes | head -c 4000000); kill -SEGV $$' || true`, directory)
	names := listNames(t, directory)
	require.Len(t, names, 1)
	status := getStatus(t, directory+"/"+names[0])
	const pageSize = 4096
	require.Greater(t, status.Size, int64(4_000_000))
	require.Less(t, len(f.listObjects(status.Ino)), int(status.Size/pageSize/20), "one object for each commit")
}
