package mount

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

const mappedPathVariable = "TEST_MAPPED_PATH"

// With mappedPathVariable, the test binary stores "new" in a shared mapping of that file, prints a newline, and waits for
// the end of its standard input.
func init() {
	path := os.Getenv(mappedPathVariable)
	if path == "" {
		return
	}
	descriptor, _ := unix.Open(path, unix.O_RDWR, 0)
	mapping, err := unix.Mmap(descriptor, 0, len("new"), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		os.Exit(1)
	}
	copy(mapping, "new")
	fmt.Println()
	_, _ = io.Copy(io.Discard, os.Stdin)
	os.Exit(0)
}

func TestJobWithMappedWritesEndsAfterKill(t *testing.T) { killJobWithMappedWrites(t) }

func TestTimeoutKeepsMappedWritesOfKilledJob(t *testing.T) {
	killJobWithMappedWrites(t, "--timeout", "3s")
}

func killJobWithMappedWrites(t *testing.T, flags ...string) {
	f := startFixture(t)
	m, observer := f.mount(flags...), f.mount()
	runScript(t, `printf old >"$1"`, m.Path("mapped")) // No child of a parallel test inherits this descriptor.
	number := getStatus(t, observer.Path("mapped")).Ino
	job := exec.CommandContext(t.Context(), "/proc/self/exe")
	job.Env = append(os.Environ(), mappedPathVariable+"="+m.Path("mapped"))
	_, inputError := job.StdinPipe()
	output, outputError := job.StdoutPipe()
	require.NoError(t, errors.Join(inputError, outputError, job.Start()))
	_, err := output.Read(make([]byte, 1))
	require.NoError(t, err)

	sizeLock := f.holdSizeLock(number)
	require.NoError(t, job.Process.Kill())
	exited := make(chan error, 1)
	go func() { exited <- job.Wait() }()
	harness.WaitUntil(t, "the job has exited", func() bool { return len(exited) > 0 })

	sizeLock.Close()
	harness.WaitUntil(t, "its page is written", func() bool {
		data, _ := os.ReadFile(observer.Path("mapped"))
		return string(data) == "new"
	})
}

func TestSyncWaitsForDeferredWriteback(t *testing.T) {
	f := startSerialFixture(t)
	path, otherPath := f.mount("--timeout", "2s").Path("file"), f.mount().Path("file")
	writeFile(t, otherPath, "old")
	file, contender := openFile(t, path, os.O_RDWR), openFile(t, otherPath, os.O_RDONLY)
	require.NoError(t, tryFlock(file, unix.LOCK_EX))
	mapping := mapFile(t, file, 3)
	copy(mapping, "new")
	sizeLock := f.holdSizeLock(getOpenStatus(t, contender).Ino)
	require.ErrorIs(t, unix.Msync(mapping, unix.MS_SYNC), unix.ETIMEDOUT)
	require.ErrorIs(t, tryFlock(file, unix.LOCK_UN), unix.ETIMEDOUT)
	require.ErrorIs(t, tryFlock(contender, unix.LOCK_EX), unix.EAGAIN)
	sizeLock.Close()
	harness.WaitUntil(t, "the lock has ended", func() bool { return tryFlock(contender, unix.LOCK_EX) == nil })
	requireText(t, "new", otherPath)
	require.NoError(t, file.Sync())
	require.Equal(t, "new", string(mapping))
}

// writeDuringDeferral changes "old" to "olD" through a mapping. While that write-back is deferred, it writes text as a mount
// of the first release would.
func writeDuringDeferral(t *testing.T, text string) (otherPath string, syncError error) {
	f := startSerialFixture(t)
	path, otherPath := f.mount("--timeout", "2s").Path("file"), f.mount().Path("file")
	writeFile(t, otherPath, "old")
	file := openFile(t, path, os.O_RDWR)
	mapFile(t, file, 3)[2] = 'D'
	sizeLock := f.holdSizeLock(getStatus(t, otherPath).Ino)
	require.ErrorIs(t, file.Sync(), unix.ETIMEDOUT)
	require.NoError(t, writeDurably(f.listContentFiles()[0], 0, text))
	sizeLock.Close()
	return otherPath, file.Sync()
}

func TestDeferredWritebackKeepsLaterWrites(t *testing.T) {
	path, err := writeDuringDeferral(t, "two")
	require.ErrorIs(t, err, unix.EIO)
	requireText(t, "two", path)
}

func TestDiscardedWritebackStaysDiscarded(t *testing.T) {
	f := startSerialFixture(t)
	path, otherPath := f.mount("--timeout", "2s").Path("file"), f.mount().Path("file")
	writeFile(t, otherPath, "old.")
	file := openFile(t, path, os.O_RDWR)
	mapping := mapFile(t, file, 4)
	copy(mapping, "OLD")
	sizeLock := f.holdSizeLock(getStatus(t, otherPath).Ino)
	require.ErrorIs(t, file.Sync(), unix.ETIMEDOUT)
	require.NoError(t, errors.Join(writeDurably(f.listContentFiles()[0], 0, "new"), sizeLock.Close()))
	require.ErrorIs(t, file.Sync(), unix.EIO)
	mapping[3] = '!'
	require.ErrorIs(t, file.Sync(), unix.EIO) // The descriptor keeps its error.
	requireText(t, "new!", otherPath)
}

func TestDeferredWritebackIsMergedWithOtherMounts(t *testing.T) {
	f := startSerialFixture(t)
	m, other := f.mount("--timeout", "2s"), f.mount()
	cases := []struct {
		initial, written, expected string
		syncError                  error
	}{
		{"old", "O", "OlD", nil},
		{"", "O", "O\x00D", nil},
		{"old", "two", "two", unix.EIO},
		{"old", "old", "old", unix.EIO},
	}
	var files []*os.File
	var sizeLocks []io.Closer
	var syncs sync.WaitGroup
	for index, c := range cases {
		writeFile(t, other.Path(fmt.Sprint(index)), c.initial)
		require.NoError(t, os.Truncate(other.Path(fmt.Sprint(index)), 3))
		file := openFile(t, m.Path(fmt.Sprint(index)), os.O_RDWR)
		// A write-back needs the exclusive lock, and a write only the shared one.
		files, sizeLocks = append(files, file), append(sizeLocks, f.holdSizeLockInMode(getOpenStatus(t, file).Ino, unix.F_RDLCK))
		mapFile(t, file, 3)[2] = 'D'
		syncs.Go(func() { assert.ErrorIs(t, file.Sync(), unix.ETIMEDOUT) })
	}
	syncs.Wait()
	for index, c := range cases {
		syncs.Go(func() { assert.NoError(t, writeDurably(other.Path(fmt.Sprint(index)), 0, c.written)) })
	}
	syncs.Wait()
	for index, c := range cases {
		require.NoError(t, sizeLocks[index].Close())
		require.ErrorIs(t, files[index].Sync(), c.syncError)
		requireText(t, c.expected, other.Path(fmt.Sprint(index)))
	}
	logs, err := filepath.Glob(f.dataDirectory + "/*/changes/*")
	require.NoError(t, err)
	require.Empty(t, logs)
}

func TestDeferredWritebackSurvivesAllocation(t *testing.T) {
	f := startSerialFixture(t)
	m, otherPath := f.mount("--timeout", "2s"), f.mount().Path("file")
	writeFile(t, otherPath, "old")
	file, other := openFile(t, m.Path("file"), os.O_RDWR), openFile(t, otherPath, os.O_WRONLY)
	sizeLock, result := f.holdSizeLock(getOpenStatus(t, file).Ino), make(chan error, 1)
	mapFile(t, file, 3)[2] = 'D'
	go func() { result <- unix.Fallocate(int(other.Fd()), 0, 0, 4) }()
	harness.WaitUntil(t, "the allocation waits first", func() bool { return f.hasLockWaiter("size.lock") })
	require.ErrorIs(t, file.Sync(), unix.ETIMEDOUT)
	require.NoError(t, errors.Join(sizeLock.Close(), <-result, file.Sync()))
	requireText(t, "olD\x00", otherPath)
}

func TestKnownBugUnloggedWriteDiscardsDeferredWriteback(t *testing.T) {
	path, err := writeDuringDeferral(t, "O")
	knownbug.ExpectFailure(t, "unlogged-write-discards-deferred-pages", errors.Join(err, compareText(t, "OlD", path)))
}

// deferTwoWritebacks changes "ab" to "AB" through the mappings of two mounts, whose write-backs are both deferred. With
// isSequential, the second store follows the first deferral.
func deferTwoWritebacks(t *testing.T, isSequential bool) (violation error) {
	f := startSerialFixture(t)
	paths := []string{f.mount("--timeout", "3s").Path("file"), f.mount("--timeout", "3s").Path("file")}
	writeFile(t, paths[0], "ab")
	files := []*os.File{openFile(t, paths[0], os.O_RDWR), openFile(t, paths[1], os.O_RDWR)}
	sizeLock := f.holdSizeLock(getStatus(t, paths[0]).Ino)
	var syncs sync.WaitGroup
	for index, file := range files {
		mapFile(t, file, 2)[index] = "AB"[index]
		if syncs.Go(func() { assert.ErrorIs(t, file.Sync(), unix.ETIMEDOUT) }); isSequential {
			syncs.Wait()
		}
	}
	syncs.Wait()
	require.NoError(t, sizeLock.Close())
	return errors.Join(files[0].Sync(), files[1].Sync(), compareText(t, "AB", paths[0]))
}

func TestConcurrentDeferredWritebacksAreMerged(t *testing.T) {
	require.NoError(t, deferTwoWritebacks(t, false))
}

func TestKnownBugLaterStoreDiscardsDeferredPage(t *testing.T) {
	knownbug.ExpectFailure(t, "deferred-pages-of-two-mounts", deferTwoWritebacks(t, true))
}
