package mount

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/knownbug"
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

func TestKnownBugJobWithMappedWritesSurvivesKill(t *testing.T) {
	f := startFixture(t)
	m, observer := f.mount(), f.mount()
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
	var violation error
	if time.Sleep(4 * time.Second); len(exited) == 0 {
		violation = errors.New("the job remains 4 s after SIGKILL")
	}
	knownbug.ExpectFailure(t, "job-with-mapped-writes-survives-sigkill", violation)

	sizeLock.Close()
	harness.WaitUntil(t, "the job has exited and its page is written", func() bool {
		data, _ := os.ReadFile(observer.Path("mapped"))
		return len(exited) > 0 && string(data) == "new"
	})
}
