package localcluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// terminateTimeout is the time between SIGTERM and SIGKILL.
	terminateTimeout = 30 * time.Second
	// logTailSize bounds the part of a log that is searched for its last error.
	logTailSize = 4096
)

// process is one run of a node.
type process struct {
	node           Node
	handle         *os.Process
	isExitExpected atomic.Bool
	exited         chan struct{}
	exitError      error // valid once exited is closed
}

func startProcess(node Node, environment []string, cpus []int, onExit func(Node, error)) (*process, error) {
	log, err := os.OpenFile(node.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(node.Args[0], node.Args[1:]...)
	command.Env, command.Stdout, command.Stderr = environment, log, log
	// In its own process group, the child does not receive the terminal's SIGINT.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}

	p := &process{node: node, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The child receives Pdeathsig when this thread ends, so no other goroutine may end it. Nor does
		// this one, by returning while locked: the thread may have started other children earlier.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := StartOnCPUs(command, cpus)
		if err != nil {
			started <- err
			return
		}
		p.handle, p.node.PID = command.Process, command.Process.Pid
		started <- nil
		p.exitError = command.Wait()
		close(p.exited)
		if !p.isExitExpected.Load() {
			onExit(p.describeNode(), p.describeExit())
		}
	}()
	return p, <-started
}

// StartOnCPUs starts command pinned to cpus, or with the caller's affinity if cpus is empty.
func StartOnCPUs(command *exec.Cmd, cpus []int) error {
	if len(cpus) == 0 {
		return command.Start()
	}
	// The child inherits the affinity of the calling thread.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var original, requested unix.CPUSet
	if err := unix.SchedGetaffinity(0, &original); err != nil {
		return fmt.Errorf("get CPU affinity: %w", err)
	}
	for _, cpu := range cpus {
		requested.Set(cpu)
	}
	if err := unix.SchedSetaffinity(0, &requested); err != nil {
		return fmt.Errorf("set CPU affinity to %v: %w", cpus, err)
	}
	defer func() { _ = unix.SchedSetaffinity(0, &original) }() // The kernel has accepted this set before.
	return command.Start()
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (p *process) describeNode() Node {
	node := p.node
	node.IsRunning = !p.hasExited()
	return node
}

// describeExit returns the exit status and, unless a signal caused it, the last error in the log.
func (p *process) describeExit() error {
	status := "exit status 0"
	if p.exitError != nil {
		status = p.exitError.Error()
	}
	if exit := (*exec.ExitError)(nil); errors.As(p.exitError, &exit) && exit.Exited() {
		status += ": " + readLastError(p.node.LogPath)
	}
	return fmt.Errorf("%s exited (log %s): %s", p.node.Name, p.node.LogPath, status)
}

// readLastError returns the fatal error that a daemon printed last, or else the last line of its log.
func readLastError(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-logTailSize, io.SeekEnd) // A shorter file is read from its start.
	tail, _ := io.ReadAll(file)
	lines := strings.Split(strings.TrimSpace(string(tail)), "\n")
	// After a usage error, a hint follows the message.
	for _, line := range lines[max(0, len(lines)-2):] {
		if message, found := strings.CutPrefix(line, "rangefs: "); found {
			return message
		}
	}
	return lines[len(lines)-1]
}

func (p *process) kill() error {
	p.isExitExpected.Store(true)
	if err := p.handle.Kill(); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("kill %s: %w", p.node.Name, err)
	}
	<-p.exited
	return nil
}

func (p *process) terminate() error {
	if p.isExitExpected.Swap(true) || p.hasExited() {
		<-p.exited
		return nil
	}
	// Signal fails only if the process has exited. SIGCONT lets a paused process handle SIGTERM.
	_ = p.handle.Signal(syscall.SIGTERM)
	_ = p.handle.Signal(syscall.SIGCONT)
	select {
	case <-p.exited:
		if p.exitError != nil {
			return p.describeExit()
		}
		return nil
	case <-time.After(terminateTimeout):
		return errors.Join(fmt.Errorf("%s did not exit within %s of SIGTERM and was killed", p.node.Name, terminateTimeout), p.kill())
	}
}
