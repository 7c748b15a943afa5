package differential

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

// localThread executes system calls on one thread whose working directory is a local test directory. For root,
// that is the thread's root directory too, and each call has its own credentials.
type localThread struct {
	calls chan func()
}

var isPrivileged = os.Geteuid() == 0

func startLocalThread(t *testing.T) *localThread {
	directory := t.TempDir()
	require.NoError(t, os.Chmod(directory, 0o755))
	thread := &localThread{calls: make(chan func())}
	go func() {
		// The thread is never unlocked, so it ends with the goroutine.
		runtime.LockOSThread()
		for call := range thread.calls {
			call()
		}
	}()
	t.Cleanup(func() {
		thread.run(getOwner(), func() error { return makeRemovable(".") }) //nolint:errcheck // TempDir reports what remains.
		close(thread.calls)
	})
	require.NoError(t, thread.execute(func() error {
		if err := errors.Join(unix.Unshare(unix.CLONE_FS), unix.Chdir(directory)); err != nil {
			return err
		}
		unix.Umask(0)
		if isPrivileged {
			return unix.Chroot(".")
		}
		return nil
	}))
	return thread
}

func (l *localThread) execute(call func() error) error {
	result := make(chan error)
	l.calls <- func() { result <- call() }
	return <-result
}

func (l *localThread) run(caller client.Credentials, call func() error) error {
	return l.execute(func() error {
		if isPrivileged {
			// These calls affect only this thread, unlike the wrappers of package syscall.
			_ = unix.Setfsuid(int(caller.UID))
			_ = unix.Setfsgid(int(caller.GID))
			groups := unsafe.Pointer(unsafe.SliceData(caller.Groups))
			if _, _, errno := syscall.RawSyscall(unix.SYS_SETGROUPS, uintptr(len(caller.Groups)), uintptr(groups), 0); errno != 0 {
				panic(errno)
			}
		}
		return call()
	})
}

func getOwner() client.Credentials {
	return client.Credentials{UID: uint32(os.Geteuid()), GID: uint32(os.Getegid())}
}

func makeRemovable(directory string) error {
	err := os.Chmod(directory, 0o700)
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.IsDir() {
			err = errors.Join(err, makeRemovable(directory+"/"+entry.Name()))
		}
	}
	return err
}
