package harness

import (
	"cmp"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// runLock is the procfs directory of the "go test" process, which is the same for all its packages.
// Each holds a shared lock on it.
var runLock *os.File

// acquireRunLock leaves runProcessVariable empty, so that a test binary which a test starts has another lock.
func acquireRunLock() (err error) {
	processID := cmp.Or(os.Getenv(runProcessVariable), strconv.Itoa(getParentID()))
	if err := os.Setenv(runProcessVariable, ""); err != nil {
		return err
	}
	if runLock, err = os.Open("/proc/" + processID); err != nil {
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
