package mount

import (
	"os"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/inode"
)

// This file has the checks that the kernel omits without default_permissions and that no server can make.

// isolatedNodeBit selects the alias of a FIFO or socket for callers that may not use it. Pipes and bound sockets
// belong to a kernel inode, and each node id has its own, so no system call of such a caller reaches the peer.
const isolatedNodeBit = 1 << 63

// mayUseSpecialFile reports whether the caller has a right to a FIFO or socket, or could get one with chmod(2).
func (c *caller) mayUseSpecialFile(attributes *client.Attributes) bool {
	return c.identity.Uid == attributes.UID || c.checkPermission(attributes, inode.PermissionWrite) == nil ||
		attributes.Type() == inode.TypeFIFO && c.checkPermission(attributes, inode.PermissionRead) == nil
}

// checkSpecialFile returns the EACCES of an open of a FIFO or a connection to a socket. The kernel sends no
// request for either, so the check is part of the lookup and depends on the caller's system call. It misses
// other calls, such as a reopen through /proc/self/fd, for which isolatedNodeBit exists.
func (c call) checkSpecialFile(attributes *client.Attributes) error {
	const readWrite = inode.PermissionRead | inode.PermissionWrite
	if c.caller.checkPermission(attributes, readWrite) == nil {
		return nil
	}
	current, err := readSystemCall(c.threadID)
	if err != nil {
		return nil // A refusal would also make stat(2), chmod(2) and unlink(2) fail.
	}
	switch flags := uint32(current.arguments[2]); {
	case current.number == unix.SYS_OPENAT && flags&(unix.O_PATH|unix.O_EXCL|unix.O_DIRECTORY) == 0:
		return c.caller.checkPermission(attributes, getOpenPermission(flags&unix.O_ACCMODE))
	case current.number == unix.SYS_CONNECT, current.number == unix.SYS_SENDTO, current.number == unix.SYS_SENDMSG:
		return c.caller.checkPermission(attributes, inode.PermissionWrite)
	}
	return nil
}

// checkLinkSource completes fs.protected_hardlinks: the kernel checks the type and the privilege bits of
// another user's file, but assumes the read and write permission.
func (f *fileSystem) checkLinkSource(c call, number uint64) error {
	if c.caller.identity.Uid == 0 || f.kernelChecksPermissions {
		return nil
	}
	attributes, err := f.fetchAttributes(c.ctx, number)
	if err != nil || attributes.UID == c.caller.identity.Uid || c.caller.checkPermission(&attributes, inode.PermissionRead|inode.PermissionWrite) == nil {
		return err
	}
	// Only root can read the setting. Most distributions enable it.
	if setting, _ := os.ReadFile("/proc/sys/fs/protected_hardlinks"); strings.TrimSpace(string(setting)) == "0" {
		return nil
	}
	return syscall.EPERM
}
