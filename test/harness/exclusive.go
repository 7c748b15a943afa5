package harness

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// runLock is the procfs directory of the parent process, which is the same for all packages of one "go test".
// Each holds a shared lock on it.
var runLock *os.File

// acquireRunLock uses process 1 if the parent is outside the PID namespace.
func acquireRunLock() (err error) {
	if runLock, err = os.Open(fmt.Sprint("/proc/", max(os.Getppid(), 1))); err != nil {
		return err
	}
	return unix.Flock(int(runLock.Fd()), unix.LOCK_SH)
}

// RunExclusively waits until no other package of this "go test" that uses Main runs, and delays new ones until t ends.
// t must not be parallel.
func RunExclusively(t *testing.T) {
	require.NoError(t, unix.Flock(int(runLock.Fd()), unix.LOCK_EX))
	t.Cleanup(func() { require.NoError(t, unix.Flock(int(runLock.Fd()), unix.LOCK_SH)) })
}
