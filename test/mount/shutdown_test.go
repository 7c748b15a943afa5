package mount

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestTerminationKeepsAcknowledgedWrites(t *testing.T) {
	f := startFixture(t)
	m, observer := f.mount(), f.mount()
	var sizes [20]int
	var writers sync.WaitGroup
	for index := range sizes {
		file := openFile(t, m.Path(fmt.Sprint(index)), os.O_CREATE|os.O_WRONLY)
		writers.Go(func() {
			for ; ; time.Sleep(5 * time.Millisecond) {
				count, err := file.WriteString("line\n")
				if sizes[index] += count; err != nil {
					return
				}
			}
		})
	}
	require.Zero(t, m.Stop(syscall.SIGTERM))
	writers.Wait()
	for index, size := range sizes {
		require.GreaterOrEqual(t, getStatus(t, observer.Path(fmt.Sprint(index))).Size, int64(size))
	}
}

// changeMapping creates a file that holds "old", and stores "new" in a shared mapping that lasts until the test ends.
func changeMapping(t *testing.T, path string) {
	writeFile(t, path, "old")
	mapping, err := unix.Mmap(int(openFile(t, path, os.O_RDWR).Fd()), 0, 3, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, unix.Munmap(mapping)) })
	copy(mapping, "new")
}

func TestTerminationKeepsMappedWrites(t *testing.T) {
	f := startSerialFixture(t)
	m, observer := f.mount(), f.mount()
	changeMapping(t, m.Path("mapped"))
	require.Zero(t, m.Stop(syscall.SIGTERM))
	requireText(t, "new", observer.Path("mapped"))
}

func TestTerminationReportsLostMappedWrites(t *testing.T) {
	f, storage := startFaultyFixture(t)
	m := f.mount()
	changeMapping(t, m.Path("mapped"))
	storage.writeErrno.Store(uintptr(syscall.ENOSPC))
	require.Equal(t, 1, m.Stop(syscall.SIGTERM))
}

func TestTerminationInOutageReportsLostWrites(t *testing.T) {
	f := startSerialFixture(t)
	m := f.mount()
	changeMapping(t, m.Path("mapped"))
	f.pauseServers()
	require.Equal(t, 1, m.Stop(syscall.SIGTERM))
}

func TestTerminationWaitsForSlowUpload(t *testing.T) {
	f, storage := startFaultyFixture(t)
	m, observer := f.mount(), f.mount()
	file := openFile(t, m.Path("frame"), os.O_CREATE|os.O_WRONLY)
	blocked := storage.blockCommits(t, getOpenStatus(t, file).Ino)
	writeAt(t, file, "pixels", 0)
	time.AfterFunc(7*time.Second, blocked.resume) // It exceeds both waits of the mount.
	require.Zero(t, m.Stop(syscall.SIGTERM))
	requireText(t, "pixels", observer.Path("frame"))
}

func TestTerminationWaitsForASeriesOfSlowCommits(t *testing.T) {
	skipUnlessRoot(t)
	harness.SkipWithoutNamespace(t, "--net")
	f := startFixture(t)
	var addresses []string
	for _, node := range f.Nodes() {
		addresses = append(addresses, node.Address)
	}
	var m *harness.Mount
	link, observer := startLink(t, addresses, nil), f.mount()
	link.runInside(func() { m = f.mount() })
	file := openFile(t, m.Path("frame"), os.O_CREATE|os.O_WRONLY)
	writeAt(t, file, "p", 0)
	link.delay.Store(int64(400 * time.Millisecond))
	// Its 15 objects are uploaded at once, and committed one at a time, which exceeds both waits of the mount.
	text := strings.Repeat("pixels..", 15<<20)
	writeAt(t, file, text, 0)
	require.Zero(t, m.Stop(syscall.SIGTERM))
	stored, err := os.ReadFile(observer.Path("frame"))
	require.NoError(t, err)
	require.True(t, string(stored) == text, "%d of %d bytes", len(stored), len(text))
}

// terminateJob sends SIGTERM to a job whose commit waits, and whose handler exits with exitCode. It calls check before
// it lets the commit proceed.
func terminateJob(t *testing.T, exitCode int, check func(job *os.Process, exited <-chan error)) {
	f, storage := startFaultyFixture(t)
	m, observer := f.mount(), f.mount()
	writeFile(t, m.Path("log"), "")
	blocked := storage.blockCommits(t, getStatus(t, m.Path("log")).Ino)
	job := exec.Command("sh", "-c", `trap "exit $1" TERM; exec >"$0"; echo data; read line`, m.Path("log"), fmt.Sprint(exitCode))
	input, inputError := job.StdinPipe()
	require.NoError(t, errors.Join(inputError, job.Start()))
	blocked.waitForCalls(1)
	require.NoError(t, errors.Join(job.Process.Signal(syscall.SIGTERM), input.Close()))
	exited := make(chan error, 1)
	go func() { exited <- job.Wait() }()
	check(job.Process, exited)
	blocked.resume()
	harness.WaitUntil(t, "the write is committed", func() bool { return getStatus(t, observer.Path("log")).Size > 0 })
}

func TestTerminatedJobExitsDuringOutage(t *testing.T) {
	terminateJob(t, 128+int(syscall.SIGTERM), func(_ *os.Process, exited <-chan error) {
		harness.WaitUntil(t, "the job has exited", func() bool { return len(exited) > 0 })
	})
}

func TestCommitIsRetriedAfterLastClose(t *testing.T) {
	f, storage := startFaultyFixture(t)
	m, observer := f.mount("--timeout", "2s"), f.mount()
	log, contender := openFile(t, m.Path("log"), os.O_CREATE|os.O_WRONLY), openFile(t, observer.Path("log"), os.O_RDONLY)
	blocked := storage.blockCommits(t, getOpenStatus(t, log).Ino)
	require.NoError(t, tryFlock(log, syscall.LOCK_EX))
	writeAt(t, log, "result", 0)
	require.ErrorIs(t, log.Close(), syscall.ETIMEDOUT)
	assert.ErrorIs(t, tryFlock(contender, syscall.LOCK_EX), syscall.EAGAIN)
	blocked.resume()
	harness.WaitUntil(t, "the lock has ended", func() bool { return tryFlock(contender, syscall.LOCK_EX) == nil })
	requireText(t, "result", observer.Path("log"))
}

// The commit of a job that has given up in close(2) must not change the output of its shorter retry.
func TestLateCommitKeepsOutputOfRetry(t *testing.T) {
	f, storage := startFaultyFixture(t)
	m, retryPath := f.mount("--timeout", "2s"), f.mount().Path("frame")
	first := openFile(t, m.Path("frame"), os.O_CREATE|os.O_WRONLY)
	blocked := storage.blockCommits(t, getOpenStatus(t, first).Ino)
	writeAt(t, first, "the first attempt", 0)
	require.ErrorIs(t, first.Close(), syscall.ETIMEDOUT)
	storage.admitLaterCommits(blocked, 1)
	writeFile(t, retryPath, "retry")
	blocked.resume()
	requireText(t, "retry", m.Path("frame"))
	requireText(t, "retry", retryPath)
}
