package mount

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// terminateJob sends SIGTERM to a job whose commit waits, and whose handler exits with exitCode. It calls check before
// it lets the commit proceed.
func terminateJob(t *testing.T, exitCode int, check func(job *os.Process, exited <-chan error)) {
	f := startFixture(t)
	m, observer := f.mount(), f.mount()
	job := exec.Command("sh", "-c", `trap "exit $1" TERM; exec >"$0"; echo data; read line`, m.Path("log"), fmt.Sprint(exitCode))
	input, inputError := job.StdinPipe()
	require.NoError(t, errors.Join(inputError, job.Start()))
	harness.WaitUntil(t, "the job has written", func() bool {
		paths := f.listContentFiles()
		return len(paths) > 0 && getStatus(t, paths[0]).Size > 0
	})
	lock := f.holdSizeLock(getStatus(t, observer.Path("log")).Ino)
	require.NoError(t, errors.Join(job.Process.Signal(syscall.SIGTERM), input.Close()))
	exited := make(chan error, 1)
	go func() { exited <- job.Wait() }()
	check(job.Process, exited)
	lock.Close()
	harness.WaitUntil(t, "the write is committed", func() bool { return getStatus(t, observer.Path("log")).Size > 0 })
}

func TestTerminatedJobExitsDuringOutage(t *testing.T) {
	terminateJob(t, 128+int(syscall.SIGTERM), func(_ *os.Process, exited <-chan error) {
		harness.WaitUntil(t, "the job has exited", func() bool { return len(exited) > 0 })
	})
}

func TestKnownBugExitingJobSurvivesKill(t *testing.T) {
	terminateJob(t, 0, func(job *os.Process, exited <-chan error) {
		time.Sleep(500 * time.Millisecond)
		_ = job.Kill() // The job may have exited.
		var violation error
		if time.Sleep(4 * time.Second); len(exited) == 0 {
			violation = errors.New("the job remains 4 s after SIGKILL")
		}
		knownbug.ExpectFailure(t, "exiting-job-survives-sigkill", violation)
	})
}

func TestCommitIsRetriedAfterLastClose(t *testing.T) {
	f := startSerialFixture(t)
	m, observer := f.mount("--timeout", "3s"), f.mount()
	log, contender := openFile(t, m.Path("log"), os.O_CREATE|os.O_WRONLY), openFile(t, observer.Path("log"), os.O_RDONLY)
	number := getOpenStatus(t, log).Ino
	require.NoError(t, tryFlock(log, syscall.LOCK_EX))
	writeAt(t, log, "result", 0)
	sizeLock := f.holdSizeLock(number)
	if err := log.Close(); err != nil { // Otherwise the commit timer was first.
		require.ErrorIs(t, err, syscall.ETIMEDOUT)
		harness.WaitUntil(t, "the commit of RELEASE times out", func() bool { return strings.Contains(m.ReadLog(), "cannot close a file") })
		assert.ErrorIs(t, tryFlock(contender, syscall.LOCK_EX), syscall.EAGAIN)
	}
	sizeLock.Close()
	harness.WaitUntil(t, "the lock has ended", func() bool { return tryFlock(contender, syscall.LOCK_EX) == nil })
	requireText(t, "result", observer.Path("log"))
}
