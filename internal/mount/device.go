package mount

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxTransferSize is the size of the largest FUSE read or write.
const maxTransferSize = 1 << 20

// attachMount mounts a FUSE file system and returns its connection, which is not blocking. Without the privilege
// to mount, it asks fusermount3.
func attachMount(source, mountPoint string, options []string) (*os.File, error) {
	options = append([]string{fmt.Sprint("max_read=", maxTransferSize), "default_permissions"}, options...)
	descriptor, err := mountDirectly(source, mountPoint, options)
	if errors.Is(err, os.ErrPermission) {
		descriptor, err = mountWithHelper(source, mountPoint, options)
	}
	if err != nil {
		return nil, err
	}
	if err := unix.SetNonblock(descriptor, true); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor), detachMount(mountPoint))
	}
	return os.NewFile(uintptr(descriptor), "/dev/fuse"), nil
}

// convertOptions returns the arguments of mount(2). Each option in data follows a comma.
func convertOptions(options []string) (flags uintptr, data string) {
	flags = unix.MS_NOSUID | unix.MS_NODEV
	for _, option := range options {
		feature, isDisabled := strings.CutPrefix(option, "no")
		switch flag := map[string]uintptr{"suid": unix.MS_NOSUID, "dev": unix.MS_NODEV, "exec": unix.MS_NOEXEC}[feature]; {
		case option == "ro":
			flags |= unix.MS_RDONLY
		case flag == 0:
			data += "," + option
		case isDisabled:
			flags |= flag
		default:
			flags &^= flag
		}
	}
	return flags, data
}

func mountDirectly(source, mountPoint string, options []string) (descriptor int, err error) {
	if descriptor, err = unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0); err != nil {
		return 0, &os.PathError{Op: "open", Path: "/dev/fuse", Err: err}
	}
	flags, data := convertOptions(options)
	data = fmt.Sprintf("fd=%d,rootmode=%o,user_id=%d,group_id=%d", descriptor, unix.S_IFDIR, os.Geteuid(), os.Getegid()) + data
	if err := unix.Mount(source, mountPoint, "fuse.rangefs", flags, data); err != nil {
		return 0, errors.Join(os.NewSyscallError("mount", err), unix.Close(descriptor))
	}
	return descriptor, nil
}

// mountWithHelper receives the connection from fusermount3, through the socket that _FUSE_COMMFD names.
func mountWithHelper(source, mountPoint string, options []string) (descriptor int, err error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(sockets[0])
	helperSocket := os.NewFile(uintptr(sockets[1]), "socket")
	defer helperSocket.Close()
	source = strings.NewReplacer(`\`, `\\`, ",", `\,`).Replace(source)
	command := exec.Command("fusermount3", "-o", strings.Join(append(options, "subtype=rangefs", "fsname="+source), ","), "--", mountPoint)
	command.Env, command.ExtraFiles = []string{"_FUSE_COMMFD=3"}, []*os.File{helperSocket}
	if output, err := command.CombinedOutput(); err != nil {
		return 0, fmt.Errorf("fusermount3: %w: %q", err, strings.TrimSpace(string(output)))
	}
	control := make([]byte, unix.CmsgSpace(4))
	_, length, _, _, err := unix.Recvmsg(sockets[0], make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC|unix.MSG_DONTWAIT)
	if messages, _ := unix.ParseSocketControlMessage(control[:length]); err == nil && len(messages) == 1 {
		if descriptors, _ := unix.ParseUnixRights(&messages[0]); len(descriptors) == 1 {
			return descriptors[0], nil
		}
	}
	return 0, errors.Join(errors.New("fusermount3 sent no descriptor"), err)
}

// getDevice returns the device number of path without a FUSE request.
func getDevice(path string) (uint64, error) {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, 0, &status)
	return unix.Mkdev(status.Dev_major, status.Dev_minor), err
}

// detachMount removes a mount from the namespace even if it is in use.
func detachMount(path string) error {
	err := unix.Unmount(path, unix.MNT_DETACH)
	if errors.Is(err, syscall.EPERM) {
		err = exec.Command("fusermount3", "-u", "-z", "--", path).Run()
	}
	if err != nil {
		return fmt.Errorf("unmount %q: %w", path, err)
	}
	return nil
}

// openDetachedMount returns the root of a mount that no path leads to. options are pairs of a name and a value.
func openDetachedMount(fileSystemType string, options ...string) (root int, err error) {
	configuration, err := unix.Fsopen(fileSystemType, unix.FSOPEN_CLOEXEC)
	if err == nil {
		defer unix.Close(configuration)
	}
	for ; err == nil && len(options) > 1; options = options[2:] {
		err = unix.FsconfigSetString(configuration, options[0], options[1])
	}
	if err == nil {
		err = unix.FsconfigCreate(configuration)
	}
	if err == nil {
		root, err = unix.Fsmount(configuration, unix.FSMOUNT_CLOEXEC, 0)
	}
	return root, os.NewSyscallError("mount of "+fileSystemType, err)
}
