package mount

import (
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/inode"
	pb "github.com/mulberry-render-works/rangefs/proto"
)

const (
	// threadSlotCount is the size of the tables that are indexed by thread id.
	threadSlotCount = 1024
	// groupsLifetime bounds the use of cached groups after a set-user-ID program has changed them, or
	// after the thread id was reused with the same user and primary group.
	groupsLifetime = time.Second
)

// caller is the file system with the credentials of one thread.
type caller struct {
	*client.FileSystem
	identity  fuse.Caller
	expiresAt time.Time
}

// callerCache saves most reads of /proc, which is the only source of the supplementary groups.
type callerCache struct {
	slots [threadSlotCount]atomic.Pointer[caller]
}

func (c *callerCache) getCaller(root *client.FileSystem, identity fuse.Caller) *caller {
	slot := &c.slots[identity.Pid%threadSlotCount]
	isRoot := identity.Uid == 0
	if cached := slot.Load(); cached != nil && cached.identity == identity && (isRoot || time.Now().Before(cached.expiresAt)) {
		return cached
	}
	result := &caller{identity: identity}
	credentials := client.Credentials{UID: identity.Uid, GID: identity.Gid}
	// No rule depends on the groups of root. A thread in another PID namespace has only its primary group.
	if !isRoot {
		status, _ := readThreadStatus(identity.Pid)
		credentials.Groups = status.getGroups()
		if mayChangeGroups := status.getMask("CapPrm")&(1<<unix.CAP_SETGID) != 0; !mayChangeGroups {
			result.expiresAt = time.Now().Add(groupsLifetime)
		}
	}
	result.FileSystem = root.WithCredentials(credentials)
	slot.Store(result)
	return result
}

// checkPermission fails with EACCES unless the attributes give the caller every right in required.
func (c *caller) checkPermission(attributes *client.Attributes, required inode.Permission) error {
	credentials := c.Credentials()
	if !attributes.Permits(&pb.Credentials{Uid: credentials.UID, Gid: credentials.GID, Groups: credentials.Groups}, required) {
		return syscall.EACCES
	}
	return nil
}

// getOpenPermission returns the rights that the flags of open(2) need.
func getOpenPermission(flags uint32) inode.Permission {
	switch {
	case flags&fuse.FMODE_EXEC != 0:
		return inode.PermissionExecute
	case flags&syscall.O_ACCMODE == syscall.O_RDONLY:
		return inode.PermissionRead
	case flags&syscall.O_ACCMODE == syscall.O_WRONLY:
		return inode.PermissionWrite
	}
	return inode.PermissionRead | inode.PermissionWrite
}
