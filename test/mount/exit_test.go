package mount

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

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
