package mount

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Only load can delay an attempt.
func TestRenameDoesNotWaitForPausedMount(t *testing.T) {
	const maxAttemptCount = 5
	f := startFixture(t)
	m, fileSystem := f.mount(), f.openFileSystem()
	for attempt := range maxAttemptCount {
		directory := fmt.Sprint("directory", attempt)
		_, err := fileSystem.MkdirAll(t.Context(), directory+"/child", 0o755)
		require.NoError(t, err)
		require.DirExists(t, m.Path(directory+"/child"))
		m.SendSignal(syscall.SIGSTOP)
		start := time.Now()
		err = fileSystem.Rename(t.Context(), directory, directory+"-renamed")
		duration := time.Since(start)
		m.SendSignal(syscall.SIGCONT)
		require.NoError(t, err)
		if duration < 1250*time.Millisecond {
			return
		}
	}
	t.Fatalf("each of %d renames waited for the paused mount", maxAttemptCount)
}
