package mount

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The mount knows no path of an open file. To reach its kernel inode, it looks up a name in the root that no other process can guess.

// privateNamePrefix is followed by the inode number.
var privateNamePrefix = rand.Text()

// openKernelInode returns an O_PATH descriptor of an open file. It gives up after maxReplyDelay, since the lookup needs the
// root's partition and the kernel's lock of the root.
func (f *fileSystem) openKernelInode(ctx context.Context, number uint64) (*os.File, error) {
	ctx, cancel := context.WithTimeout(ctx, maxReplyDelay)
	defer cancel()
	var descriptor *os.File
	result := make(chan error)
	go func() {
		var err error
		descriptor, err = f.openBelowRoot(fmt.Sprint(privateNamePrefix, number))
		select {
		case result <- err:
		case <-ctx.Done():
			descriptor.Close()
		}
	}()
	select {
	case err := <-result:
		return descriptor, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// openBelowRoot is openPath for a path from the root of the mount. It uses a second, detached mount of the connection if the mount
// point leads elsewhere.
func (f *fileSystem) openBelowRoot(path string) (*os.File, error) {
	if device, _ := getDevice(f.mountPoint); device == f.device.Load() {
		return openPath(f.mountPoint + "/" + path)
	}
	var root int
	var err error
	if closeError := f.loop.connection.Control(func(device uintptr) { root, err = openDetachedMount("fuse", "fd", fmt.Sprint(device)) }); closeError != nil || err != nil {
		return nil, cmp.Or(closeError, err)
	}
	defer unix.Close(root)
	return openPath(fmt.Sprintf("/proc/self/fd/%d/%s", root, path))
}

func (f *fileSystem) getPrivatePath(number uint64) string {
	return filepath.Join(f.mountPoint, privateNamePrefix+strconv.FormatUint(number, 10))
}

// openPath returns an O_PATH descriptor, whose close sends no request.
func openPath(path string) (*os.File, error) {
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), path), nil
}

// parsePrivateName returns the inode number in name, or zero.
func parsePrivateName(name string) (number uint64) {
	if suffix, found := strings.CutPrefix(name, privateNamePrefix); found {
		number, _ = strconv.ParseUint(suffix, 10, 64)
	}
	return number
}

func (f *fileSystem) lookUpPrivateName(c call, number uint64, out *fuse.EntryOut) error {
	if f.files.find(number) == nil || int(c.caller.identity.Uid) != os.Geteuid() {
		return syscall.ENOENT
	}
	attributes, err := f.fetchAttributes(c.ctx, number)
	if err == nil {
		f.fillEntry(out, number, &attributes)
	}
	return err
}

// waitForInodeLock returns once the kernel's lock of an open file has been free, or expired is closed. The caller of a
// SETATTR or a LINK holds it until it has applied the reply. The result is the kernel's status afterwards, or zero.
func (f *fileSystem) waitForInodeLock(ctx context.Context, number uint64, expired <-chan struct{}) (status unix.Statx_t) {
	unlocked := make(chan unix.Statx_t, 1)
	go func() {
		if cached, err := f.passInodeLock(context.WithoutCancel(ctx), number); err == nil {
			unlocked <- cached
		}
	}()
	select {
	case status = <-unlocked:
	case <-expired:
	}
	return status
}

// passInodeLock takes and releases the kernel's lock of an open file, and returns the kernel's status afterwards.
func (f *fileSystem) passInodeLock(ctx context.Context, number uint64) (unix.Statx_t, error) {
	descriptor, err := f.openKernelInode(ctx, number)
	if err != nil {
		return unix.Statx_t{}, err
	}
	defer descriptor.Close()
	path := fmt.Sprint("/proc/self/fd/", descriptor.Fd())
	passPathLock(path)
	return readCachedStatus(path), nil
}

// passPathLock makes a call that takes the kernel's lock of an inode, and then always fails.
func passPathLock(path string) { _ = unix.Removexattr(path, "security.capability") }
