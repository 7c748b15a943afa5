package mount

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// The kernel repeats a path once after ESTALE. The mount must recognize that retry however late it comes.
func TestPausedMountReportsNoStaleErrorForReplacedName(t *testing.T) {
	const pauseCount, pauseDuration = 4, 1200 * time.Millisecond
	f := startFixture(t)
	m, fileSystem := f.mount(), f.openFileSystem()
	writeFile(t, m.Path("final"), "")
	var isDone atomic.Bool
	var group errgroup.Group
	repeatUntilDone := func(call func() error) {
		group.Go(func() (err error) {
			for !isDone.Load() && err == nil {
				err = call()
			}
			return err
		})
	}
	for index := range 8 {
		repeatUntilDone(func() error { _, err := os.Stat(m.Path("final")); return err })
		repeatUntilDone(func() error { return os.Chmod(m.Path("final"), 0o644) })
		repeatUntilDone(func() error {
			temporary := fmt.Sprint("temporary", index)
			_, err := fileSystem.Create(t.Context(), temporary, 0o644)
			return errors.Join(err, fileSystem.Rename(t.Context(), temporary, "final"))
		})
	}
	for range pauseCount {
		time.Sleep(200 * time.Millisecond)
		m.SendSignal(syscall.SIGSTOP)
		time.Sleep(pauseDuration)
		m.SendSignal(syscall.SIGCONT)
	}
	isDone.Store(true)
	require.NoError(t, group.Wait())
}
