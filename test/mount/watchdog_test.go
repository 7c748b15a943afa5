package mount

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/knownbug"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// killDuringNotification fails unless the mount exits within timeout.
func killDuringNotification(t *testing.T, killsWatchdog bool, timeout time.Duration) error {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	m := f.mount()
	holder := openFile(t, m.Path("sparse"), os.O_CREATE|os.O_RDWR)
	require.NoError(t, tryFlock(holder, unix.LOCK_EX))
	defer f.delayReleases(t, m)()
	defer func() { require.NoError(t, unix.Unmount(m.Directory, unix.MNT_FORCE|unix.MNT_DETACH)) }()
	result := make(chan error, 1)
	go func() { result <- tryFlock(holder, unix.LOCK_UN) }() // The mount drops the pages of the delayed reads.
	readThreads := func() (channels string) {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/wchan", m.GetProcessID()))
		for _, path := range paths {
			channel, _ := os.ReadFile(path) // The thread may have exited.
			channels += string(channel)
		}
		return channels
	}
	harness.WaitUntil(t, "a notification waits for a page", func() bool { return regexp.MustCompile("folio|lock_page").MatchString(readThreads()) })
	watchdogID := 0
	harness.WaitUntil(t, "the watchdog handles its signal", func() bool {
		watchdogID = findWatchdog(m)
		return watchdogID != 0
	})
	if killsWatchdog {
		require.NoError(t, unix.Kill(watchdogID, unix.SIGKILL))
	}
	m.SendSignal(syscall.SIGKILL)
	t.Cleanup(func() { m.Wait() })
	for deadline := time.Now().Add(timeout); readThreads() != ""; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			return errors.New("the mount has survived SIGKILL")
		}
	}
	require.Error(t, <-result)
	return nil
}

// findWatchdog returns the id of the child of m that catches SIGUSR1, or zero.
func findWatchdog(m *harness.Mount) int {
	pattern := regexp.MustCompile(fmt.Sprintf(`(?s)\nPPid:\t%d\n.*\nSigCgt:\t(\w+)`, m.GetProcessID()))
	paths, _ := filepath.Glob("/proc/[0-9]*/status")
	for _, path := range paths {
		status, _ := os.ReadFile(path) // The process may have exited.
		if match := pattern.FindSubmatch(status); match != nil {
			if mask, _ := strconv.ParseUint(string(match[1]), 16, 64); mask>>(syscall.SIGUSR1-1)&1 != 0 {
				processID, _ := strconv.Atoi(strings.Split(path, "/")[2])
				return processID
			}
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
