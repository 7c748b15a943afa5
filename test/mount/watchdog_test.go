package mount

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// killDuringNotification fails unless the mount exits within timeout.
func killDuringNotification(t *testing.T, killsWatchdog bool, timeout time.Duration) error {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	m := f.mount()
	writeFile(t, m.Path("file"), strings.Repeat("x", 4096))
	var readers sync.WaitGroup
	defer readers.Wait()
	defer func() { require.NoError(t, unix.Unmount(m.Directory, unix.MNT_FORCE|unix.MNT_DETACH)) }()
	for range 4 {
		file, sink := int(openFile(t, m.Path("file"), os.O_RDONLY).Fd()), int(openFile(t, os.DevNull, os.O_WRONLY).Fd())
		readers.Go(func() {
			for unix.Fchmod(file, 0o644) == nil { // It reports the end of the mount.
				_ = unix.Flock(file, unix.LOCK_SH)
				_, _ = unix.Sendfile(sink, file, new(int64), 4096)
			}
		})
	}
	readThreads := func(name string) (text string) {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/%s", m.GetProcessID(), name))
		for _, path := range paths {
			data, _ := os.ReadFile(path) // The thread may have exited.
			text += string(data)
		}
		return text
	}
	watchdogID := 0
	harness.WaitUntil(t, "the watchdog runs", func() bool {
		watchdogID = findWatchdog(m)
		return watchdogID != 0
	})
	// The loop stops the mount while a NOTIFY_STORE waits for a page. Without kernel stacks, the kill comes at a random instant.
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(2 * time.Millisecond) {
		m.SendSignal(syscall.SIGSTOP)
		for regexp.MustCompile(`\) [RS] `).MatchString(readThreads("stat")) && time.Now().Before(deadline) {
			time.Sleep(time.Millisecond)
		}
		if strings.Contains(readThreads("stack"), "filemap_get_folio") {
			break
		}
		m.SendSignal(syscall.SIGCONT)
	}
	if killsWatchdog {
		require.NoError(t, unix.Kill(watchdogID, unix.SIGKILL))
	}
	m.SendSignal(syscall.SIGKILL)
	t.Cleanup(func() { m.Wait() })
	for deadline := time.Now().Add(timeout); readThreads("stat") != ""; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			return errors.New("the mount has survived SIGKILL")
		}
	}
	return nil
}

// findWatchdog returns the id of the watchdog of m, or zero.
func findWatchdog(m *harness.Mount) int {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if text, _ := os.ReadFile(path); string(text) == fmt.Sprintf("rangefs-watchdog\x00%d\x00", m.GetProcessID()) {
			processID, _ := strconv.Atoi(strings.Split(path, "/")[2])
			return processID
		}
	}
	return 0
}

func TestMountExitsIfKilledDuringNotification(t *testing.T) {
	require.NoError(t, killDuringNotification(t, false, harness.Timeout))
}

func TestKnownBugMountKilledWithWatchdogHangs(t *testing.T) {
	knownbug.ExpectFailure(t, "killed-mount-never-exits", killDuringNotification(t, true, time.Second))
}
