package mount

import (
	"errors"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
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
	processID uint32
	expiresAt time.Time
	// hasUnknownGroups is set for a thread that /proc does not show, such as one outside the PID namespace.
	hasUnknownGroups bool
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
	status, err := readThreadStatus(identity.Pid)
	processID, _ := strconv.ParseUint(status.getField("Tgid"), 10, 32) // It is zero for a thread that /proc does not show.
	// No rule depends on the groups of root.
	if !isRoot {
		credentials.Groups, result.hasUnknownGroups = status.getGroups(), err != nil
		if mayChangeGroups := status.getMask("CapPrm")&(1<<unix.CAP_SETGID) != 0; !mayChangeGroups {
			result.expiresAt = time.Now().Add(groupsLifetime)
		}
	}
	result.processID = uint32(processID)
	result.FileSystem = root.WithCredentials(credentials).WithProcessID(result.processID)
	slot.Store(result)
	return result
}

func (c *caller) encodeCredentials() *pb.Credentials {
	credentials := c.Credentials()
	return &pb.Credentials{Uid: credentials.UID, Gid: credentials.GID, Groups: credentials.Groups}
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

// readAsCaller makes a read that needs no permission. The servers count it for the caller, unless they refuse it to that user.
func (f *fileSystem) readAsCaller(c call, read func(source *client.FileSystem) error) error {
	if err := read(c.caller.FileSystem); !errors.Is(err, syscall.EACCES) {
		return err
	}
	return read(f.root)
}
