package harness

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Mount is a running rangefs mount process.
type Mount struct {
	t         testing.TB
	Directory string
	logPath   string
	command   *exec.Cmd
	exited    chan struct{}
}

// SkipOutsideCI skips a test that this machine cannot run. If the variable CI is set, the test fails instead.
func SkipOutsideCI(t testing.TB, format string, arguments ...any) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatalf("CI must run this test: "+format, arguments...)
	}
	t.Skipf(format, arguments...)
}

// SkipWithoutNamespace calls SkipOutsideCI unless unshare(1) can create a namespace with flag, such as --mount.
func SkipWithoutNamespace(t testing.TB, flag string) {
	t.Helper()
	if output, err := exec.Command("unshare", flag, "--fork", "true").CombinedOutput(); err != nil {
		SkipOutsideCI(t, "the test needs unshare %s: %v: %s", flag, err, output)
	}
}

// SkipWithoutFUSE calls SkipOutsideCI unless this process can open /dev/fuse.
func SkipWithoutFUSE(t testing.TB) {
	t.Helper()
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		SkipOutsideCI(t, "mount tests need FUSE: %v", err)
	}
	device.Close()
}

// CreateMountPoint returns a directory that every user can reach. Whatever is mounted there is detached
// when the test ends.
func CreateMountPoint(t testing.TB) string {
	t.Helper()
	directory, err := os.MkdirTemp("", "rangefs-mount-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if IsMounted(t, directory) && syscall.Unmount(directory, syscall.MNT_DETACH) != nil {
			assert.NoError(t, exec.Command("fusermount3", "-u", "-z", directory).Run())
		}
		assert.NoError(t, os.Remove(directory))
	})
	return directory
}

// IsMounted reports whether a rangefs file system is mounted on directory.
func IsMounted(t testing.TB, directory string) bool {
	t.Helper()
	mounts, err := os.ReadFile("/proc/self/mounts")
	require.NoError(t, err)
	return strings.Contains(string(mounts), " "+directory+" fuse.rangefs ")
}

// StartMount mounts a file system on a new directory until the test ends. flags are those of rangefs mount.
func (c CLI) StartMount(fileSystem string, flags ...string) *Mount {
	c.T.Helper()
	return c.StartMountOn(CreateMountPoint(c.T), fileSystem, flags...)
}

// StartMountOn is StartMount on a directory from CreateMountPoint.
func (c CLI) StartMountOn(directory, fileSystem string, flags ...string) *Mount {
	c.T.Helper()
	return c.startMountProcess(directory, fileSystem, flags, 0).waitUntilMounted()
}

// StartMountInPIDNamespace is StartMount for a process to which the kernel reports no thread id of the test.
func (c CLI) StartMountInPIDNamespace(fileSystem string, flags ...string) *Mount {
	c.T.Helper()
	SkipWithoutNamespace(c.T, "--pid")
	return c.startMountProcess(CreateMountPoint(c.T), fileSystem, flags, syscall.CLONE_NEWPID).waitUntilMounted()
}

func (m *Mount) waitUntilMounted() *Mount {
	m.t.Helper()
	WaitUntil(m.t, "the file system is mounted", func() bool {
		require.False(m.t, m.hasExited(), "rangefs mount exited")
		return strings.Contains(m.ReadLog(), "msg=mounted")
	})
	return m
}

// RequireMountFailure returns the log of a mount that must exit with code 1 instead of serving.
func (c CLI) RequireMountFailure(fileSystem string, flags ...string) string {
	c.T.Helper()
	m := c.startMountProcess(CreateMountPoint(c.T), fileSystem, flags, 0)
	WaitUntil(c.T, "rangefs mount has exited", func() bool {
		require.NotContains(c.T, m.ReadLog(), "msg=mounted")
		return m.hasExited()
	})
	require.Equal(c.T, 1, m.Wait())
	return m.ReadLog()
}

func (c CLI) startMountProcess(directory, fileSystem string, flags []string, cloneFlags uintptr) *Mount {
	SkipWithoutFUSE(c.T)
	m := &Mount{t: c.T, Directory: directory, logPath: filepath.Join(c.T.TempDir(), "mount.log"), exited: make(chan struct{})}
	log, err := os.Create(m.logPath)
	require.NoError(c.T, err)
	defer log.Close()
	m.command = c.NewCommand(append([]string{"mount", fileSystem, directory}, flags...)...)
	m.command.Cancel = nil // A mount may run for longer than Timeout.
	m.command.SysProcAttr.Cloneflags = cloneFlags
	m.command.SysProcAttr.Setpgid = true // A stopped process receives SIGHUP if its group is orphaned, as that of a detached test can be.
	// SIGKILL would leave the mount point unusable if the test process dies.
	m.command.Stderr, m.command.SysProcAttr.Pdeathsig = log, syscall.SIGTERM
	require.NoError(c.T, m.command.Start())
	go func() {
		_ = m.command.Wait() // ProcessState holds the result.
		close(m.exited)
	}()
	c.T.Cleanup(func() {
		if !m.hasExited() {
			assert.Zero(c.T, m.Stop(syscall.SIGTERM), "exit code of rangefs mount")
		}
		if c.T.Failed() {
			c.T.Logf("log of the mount on %s (%s):\n%s", directory, m.command.ProcessState, m.ReadLog())
		}
	})
	return m
}

func (m *Mount) hasExited() bool {
	select {
	case <-m.exited:
		return true
	default:
		return false
	}
}

// Path returns the absolute path of a relative path in the file system.
func (m *Mount) Path(path string) string { return m.Directory + "/" + path }

// ReadLog returns the standard error of the process.
func (m *Mount) ReadLog() string {
	log, err := os.ReadFile(m.logPath)
	require.NoError(m.t, err)
	return string(log)
}

// GetProcessID returns the id of the process.
func (m *Mount) GetProcessID() int { return m.command.Process.Pid }

// SendSignal sends a signal to the process.
func (m *Mount) SendSignal(signal syscall.Signal) {
	require.NoError(m.t, m.command.Process.Signal(signal))
}

// Pause sends SIGSTOP and waits until all threads of the process have stopped. Until then, some can still answer requests.
func (m *Mount) Pause() {
	m.SendSignal(syscall.SIGSTOP)
	require.NoError(m.t, unix.Waitid(unix.P_PID, m.GetProcessID(), new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil))
}

// Stop sends a signal to the process and returns its exit code.
func (m *Mount) Stop(signal syscall.Signal) int {
	m.SendSignal(signal)
	return m.Wait()
}

// Wait returns the exit code of the process, which it kills after Timeout.
func (m *Mount) Wait() int {
	defer time.AfterFunc(Timeout, func() { _ = m.command.Process.Kill() }).Stop()
	<-m.exited
	return m.command.ProcessState.ExitCode()
}
