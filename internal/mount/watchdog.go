package mount

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// A notification can wait uninterruptibly for a page whose READ a killed mount never answers. That thread keeps the
// connection open, so another process must abort it. See journal/bug-killed-mount-never-exits.md.

const watchdogScript = `trap 'echo 1; exit' USR1; trap '' HUP INT TERM; read line`

// runWatchdog runs a child that aborts the connection with the device number if this process dies before ended is closed.
func runWatchdog(device uint64, ended <-chan struct{}) error {
	abortFile, err := openAbortFile(device)
	if err != nil {
		return err
	}
	defer abortFile.Close()
	runtime.LockOSThread() // The child receives Pdeathsig when this thread ends.
	defer runtime.UnlockOSThread()
	command := exec.Command(shellPath, "-c", watchdogScript)
	command.Dir, command.Stdout, command.SysProcAttr = "/", abortFile, &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGUSR1}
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
	_ = command.Wait() // read fails at the end of its input.
	return nil
}

// openAbortFile uses a detached mount of fusectl if that is not mounted, as in a container.
func openAbortFile(device uint64) (*os.File, error) {
	name := fmt.Sprint(unix.Minor(device), "/abort")
	if file, err := os.OpenFile("/sys/fs/fuse/connections/"+name, os.O_WRONLY, 0); err == nil {
		return file, nil
	}
	configuration, err := unix.Fsopen("fusectl", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("fsopen of fusectl", err)
	}
	defer unix.Close(configuration)
	if err := unix.FsconfigCreate(configuration); err != nil {
		return nil, os.NewSyscallError("fsconfig of fusectl", err)
	}
	root, err := unix.Fsmount(configuration, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("fsmount of fusectl", err)
	}
	defer unix.Close(root)
	descriptor, err := unix.Openat(root, name, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open in fusectl", Path: name, Err: err}
	}
	return os.NewFile(uintptr(descriptor), name), nil
}
