package mount

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sys/unix"
)

// mountOnBlockDevice is mount(2) of the type fuseblk, for which the kernel sends SYNCFS. The device has no data, and ends with the mount.
func mountOnBlockDevice(source, mountPoint string, flags uintptr, data string) error {
	device, err := createLoopDevice()
	if err != nil {
		return err
	}
	defer device.Close()
	// The kernel resolves source as a path, and shows it as given. So it is a link in a temporary working directory.
	directory, err := os.MkdirTemp("", "rangefs-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if !filepath.IsLocal(source) {
		return fmt.Errorf("source %q is no relative path", source)
	}
	link := filepath.Join(directory, source)
	if err := os.MkdirAll(filepath.Dir(link), 0o700); err != nil {
		return err
	}
	if err := os.Symlink(device.Name(), link); err != nil {
		return err
	}
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		err := unix.Unshare(unix.CLONE_FS)
		if err == nil {
			err = unix.Chdir(directory)
		}
		if err == nil {
			err = unix.Mount(source, mountPoint, "fuseblk.rangefs", flags, fmt.Sprint(data, ",blksize=", os.Getpagesize()))
		}
		result <- err
	}()
	return <-result
}

// createLoopDevice returns a device of one page, which the kernel detaches at its last close.
func createLoopDevice() (*os.File, error) {
	memory, err := unix.MemfdCreate("rangefs", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	defer unix.Close(memory)
	if err := unix.Ftruncate(memory, int64(os.Getpagesize())); err != nil {
		return nil, err
	}
	control, err := os.OpenFile("/dev/loop-control", os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer control.Close()
	for {
		index, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
		if err != nil {
			return nil, err
		}
		device, err := os.OpenFile(fmt.Sprint("/dev/loop", index), os.O_RDWR, 0)
		if err != nil {
			return nil, err
		}
		err = unix.IoctlLoopConfigure(int(device.Fd()), &unix.LoopConfig{Fd: uint32(memory), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}})
		if err == nil {
			return device, nil
		}
		if device.Close(); err != unix.EBUSY { //nolint:errorlint // It is an errno. Another process has taken the device.
			return nil, err
		}
	}
}
