package mount

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// Two jobs need another process, because one that is killed while it waits for its own mount never exits. Each runs this
// program under another name.
const (
	// watchdogName aborts the connection once the mount has died. A notification can wait uninterruptibly for a page whose READ
	// a killed mount never answers, and keeps the connection open. See journal/bugs/killed-mount-never-exits.md.
	watchdogName = "rangefs-watchdog"
	// statName calls stat(2), whose reply makes the kernel store a smaller size or other permissions.
	statName = "rangefs-stat"
	// refreshName is statName after a byte of input, so that the mount knows the process before its first request.
	refreshName = "rangefs-refresh"
)

// init runs on the main thread, so the requests of a helper have its process id.
func init() {
	if len(os.Args) == 2 && os.Args[0] == watchdogName {
		waitForParent(os.Args[1])
		os.Exit(0)
	}
	if len(os.Args) == 2 && os.Args[0] == refreshName {
		if _, err := os.Stdin.Read(make([]byte, 1)); err != nil {
			os.Exit(1)
		}
	}
	if len(os.Args) == 2 && (os.Args[0] == statName || os.Args[0] == refreshName) {
		for range 3 { // The first replies can be dropped for a write or a reply that was already in progress.
			_ = unix.Stat(os.Args[1], new(unix.Stat_t))
		}
		os.Exit(0)
	}
}

func newHelperCommand(ctx context.Context, name, argument string) *exec.Cmd {
	command := exec.CommandContext(ctx, "/proc/self/exe")
	command.Args, command.Dir, command.Env = []string{name, argument}, "/", []string{"GOMAXPROCS=1"}
	return command
}

// waitForParent writes to the abort file, its standard output, unless its input ends while the process parentID lives.
func waitForParent(parentID string) {
	signals, closed := make(chan os.Signal, 1), make(chan struct{})
	signal.Ignore(syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM)
	signal.Notify(signals, syscall.SIGUSR1)
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		close(closed)
	}()
	if strconv.Itoa(os.Getppid()) == parentID {
		select {
		case <-signals:
		case <-closed:
			return
		}
	}
	fmt.Println(1)
}

// runWatchdog runs a child that aborts the connection with the device number if this process dies before ended is closed.
func runWatchdog(device uint64, ended <-chan struct{}) error {
	abortFile, err := openAbortFile(device)
	if err != nil {
		return err
	}
	defer abortFile.Close()
	runtime.LockOSThread() // The child receives Pdeathsig when this thread ends.
	defer runtime.UnlockOSThread()
	command := newHelperCommand(context.Background(), watchdogName, strconv.Itoa(os.Getpid()))
	command.Stdout, command.SysProcAttr = abortFile, &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGUSR1}
	input, err := command.StdinPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return err
	}
	go func() {
		<-ended
		input.Close()
	}()
	_ = command.Wait() // Its exit status has no consequence.
	return nil
}

// openAbortFile uses a detached mount of fusectl if that is not mounted, as in a container.
func openAbortFile(device uint64) (*os.File, error) {
	name := fmt.Sprint(unix.Minor(device), "/abort")
	if file, err := os.OpenFile("/sys/fs/fuse/connections/"+name, os.O_WRONLY, 0); err == nil {
		return file, nil
	}
	root, err := openDetachedMount("fusectl")
	if err != nil {
		return nil, err
	}
	defer unix.Close(root)
	descriptor, err := unix.Openat(root, name, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open in fusectl", Path: name, Err: err}
	}
	return os.NewFile(uintptr(descriptor), name), nil
}
