package harness

import (
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A process that dies during a FUSE request does not exit until the request is answered, and none is if that process serves
// the file system itself, or has stopped its server. So the tests run in a child of a supervisor, which then aborts their
// mounts, and kills the processes that they have left. See journal/test-supervisor.md.

const (
	// runProcessVariable is set in all descendants of a supervisor. In its child, it has the process id of "go test".
	runProcessVariable = "RANGEFS_TEST_RUN_PROCESS"

	supervisorPollInterval = 20 * time.Millisecond
	cleanupTimeout         = 30 * time.Second
)

// superviseTests runs this program again with its own TMPDIR, and returns the exit code of that process.
func superviseTests() (exitCode int, err error) {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return 1, fmt.Errorf("become a subreaper: %w", err)
	}
	directory, err := os.MkdirTemp("", "") // The name is short, since the path of a socket has at most 107 bytes.
	if err == nil {
		err = os.Chmod(directory, 0o777|os.ModeSticky)
	}
	if err != nil {
		return 1, err
	}
	executable, err := os.Executable()
	if err != nil {
		return 1, err
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGQUIT)
	runtime.LockOSThread() // Pdeathsig follows the thread.
	command := exec.Command(executable, os.Args[1:]...)
	command.Env = append(os.Environ(), "TMPDIR="+directory, fmt.Sprint(runProcessVariable, "=", getParentID()))
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return 1, err
	}
	// The supervisor outlives a SIGKILL of the process group, and so the reader of its output.
	signal.Ignore(syscall.SIGPIPE)
	_ = unix.Setpgid(0, 0) // It fails in the leader of a session.
	children := childProcesses{testID: command.Process.Pid, testExitCode: 1}
	for !isExiting(children.testID) {
		select {
		case received := <-signals:
			_ = command.Process.Signal(received) // It may have exited.
		case <-time.After(supervisorPollInterval):
			children.reapExited()
		}
	}
	for deadline := time.Now().Add(cleanupTimeout); ; time.Sleep(supervisorPollInterval) {
		if mountCount := abortMounts(directory); !children.killAll() && mountCount == 0 {
			return children.testExitCode, os.RemoveAll(directory)
		}
		if time.Now().After(deadline) {
			return children.testExitCode, fmt.Errorf("a process of the tests or a mount in %s remains %v after their end", directory, cleanupTimeout)
		}
	}
}

// getParentID returns 1 if the parent is outside the PID namespace.
func getParentID() int { return max(os.Getppid(), 1) }

// readProcessStatus returns the fields of /proc/PID/stat from the third on, or nil if there is no such process.
func readProcessStatus(processID int) []string {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID))
	if err != nil || len(text) == 0 {
		return nil
	}
	return strings.Fields(string(text[strings.LastIndexByte(string(text), ')')+1:]))
}

// isExiting reports whether the main thread has exited, is exiting, or has SIGKILL pending, as it has when another thread exits.
func isExiting(processID int) bool {
	const flagsIndex, pendingSignalsIndex, exitingFlag = 6, 28, 0x4
	status := readProcessStatus(processID)
	if status == nil {
		return true
	}
	flags, _ := strconv.ParseUint(status[flagsIndex], 10, 64)
	pendingSignals, _ := strconv.ParseUint(status[pendingSignalsIndex], 10, 64)
	return flags&exitingFlag != 0 || pendingSignals&(1<<(syscall.SIGKILL-1)) != 0
}

// childProcesses are the test process and the orphans among its descendants.
type childProcesses struct{ testID, testExitCode int }

// reapExited reports whether a child remains.
func (c *childProcesses) reapExited() (hasChildren bool) {
	for {
		var status unix.WaitStatus
		processID, err := unix.Wait4(-1, &status, unix.WNOHANG, nil)
		if err != nil || processID == 0 {
			return err == nil
		}
		if processID == c.testID && status.Exited() {
			c.testExitCode = status.ExitStatus()
		}
	}
}

// killAll reports whether a child remains. The children of a killed process become children in turn.
func (c *childProcesses) killAll() (hasChildren bool) {
	if !c.reapExited() {
		return false
	}
	const parentIndex = 1
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		processID, _ := strconv.Atoi(entry.Name())
		if status := readProcessStatus(processID); status != nil && status[parentIndex] == strconv.Itoa(os.Getpid()) && !isExiting(processID) {
			name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", processID))
			fmt.Fprintf(os.Stderr, "killing process %d (%s), which the tests have left\n", processID, strings.TrimSpace(string(name)))
			_ = unix.Kill(processID, unix.SIGKILL) // It may have exited.
		}
	}
	return true
}

// abortMounts fails the requests of each mount below directory, detaches it, and returns the count of those mounts.
func abortMounts(directory string) (mountCount int) {
	directory, _ = filepath.EvalSymlinks(directory)
	mounts, _ := os.ReadFile("/proc/self/mounts")
	for line := range strings.Lines(string(mounts)) {
		if path := strings.ReplaceAll(strings.Fields(line)[1], `\040`, " "); directory != "" && strings.HasPrefix(path, directory+"/") {
			fmt.Fprintf(os.Stderr, "unmounting %s, which the tests have left\n", path)
			if mountCount++; unix.Unmount(path, unix.MNT_FORCE|unix.MNT_DETACH) != nil {
				_ = exec.Command("fusermount3", "-u", "-z", path).Run() // The caller repeats a failure.
			}
		}
	}
	return mountCount
}
