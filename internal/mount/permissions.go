package mount

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/inode"
)

// This file has the checks that the kernel omits without default_permissions and that no server can make. They
// depend on the caller's system call, and are skipped for a thread that the mount cannot inspect. See
// journal/mount-kernel-races.md.

// protectionsLifetime bounds the use of the fs.protected_* settings after a change.
const protectionsLifetime = time.Second

// protections holds the kernel's fs.protected_* settings.
type protections struct {
	hardLinks, symlinks, fifos, regularFiles int
	expiresAt                                time.Time
}

type protectionCache struct {
	directory string
	current   atomic.Pointer[protections]
}

func (p *protectionCache) get() *protections {
	if cached := p.current.Load(); cached != nil && time.Now().Before(cached.expiresAt) {
		return cached
	}
	readSetting := func(name string) int {
		text, _ := os.ReadFile(filepath.Join(p.directory, "protected_"+name))
		level, err := strconv.Atoi(strings.TrimSpace(string(text)))
		if err != nil {
			return 1 // Older kernels let only root read the settings. Most distributions enable them.
		}
		return level
	}
	current := &protections{readSetting("hardlinks"), readSetting("symlinks"), readSetting("fifos"), readSetting("regular"), time.Now().Add(protectionsLifetime)}
	p.current.Store(current)
	return current
}

// checkSpecialFile returns the EACCES of an open of a FIFO or a connection to a socket, for which the kernel sends
// only the lookup. A caller without both rights reaches the peer only in a call that it may make.
func (f *fileSystem) checkSpecialFile(c call, lookup *lastLookup) (mayReachPeer bool, err error) {
	attributes, required := &lookup.attributes, inode.PermissionWrite
	isFIFO := attributes.Type() == inode.TypeFIFO
	if isFIFO {
		required |= inode.PermissionRead
		if err := f.checkCreatingOpen(c, lookup, f.protections.get().fifos); err != nil {
			return false, err
		}
	}
	if c.caller.checkPermission(attributes, required) == nil {
		return true, nil
	}
	isOwner := c.caller.identity.Uid == attributes.UID // The owner could get both rights with chmod(2).
	switch current, err := c.readSystemCall(); {
	case err != nil:
		// A refusal would also make stat(2), chmod(2) and unlink(2) fail.
		return isOwner || c.caller.checkPermission(attributes, inode.PermissionWrite) == nil ||
			isFIFO && c.caller.checkPermission(attributes, inode.PermissionRead) == nil, nil
	case current.kind == callOpen && current.openFlags&(unix.O_PATH|unix.O_EXCL|unix.O_DIRECTORY) == 0:
		return isFIFO, c.caller.checkPermission(attributes, getOpenPermission(current.openFlags&unix.O_ACCMODE))
	case current.kind == callSend:
		return false, c.caller.checkPermission(attributes, inode.PermissionWrite)
	}
	return isOwner, nil
}

// checkStickyDirectory fails with EACCES if the directory of lookup is sticky, has one of writeBits, and has
// another owner than the file. The kernel clears the sticky bit of its own copy, so its checks never apply.
func (f *fileSystem) checkStickyDirectory(c call, lookup *lastLookup, writeBits uint32) error {
	parent, err := f.root.LstatAt(c.ctx, lookup.parent, "")
	if mode := parent.Attributes.Mode; err == nil && mode&syscall.S_ISVTX != 0 && mode&writeBits != 0 && parent.Attributes.UID != lookup.attributes.UID {
		return syscall.EACCES
	}
	return ignoreStale(err)
}

// checkCreatingOpen applies fs.protected_fifos or fs.protected_regular, whose value is level, to an existing file.
func (f *fileSystem) checkCreatingOpen(c call, lookup *lastLookup, level int) error {
	if level == 0 || lookup.attributes.UID == c.caller.identity.Uid || f.kernelChecksPermissions {
		return nil
	}
	if current, _ := c.readSystemCall(); current.openFlags&(unix.O_CREAT|unix.O_EXCL|unix.O_PATH) != unix.O_CREAT {
		return nil
	}
	if level == 1 {
		return f.checkStickyDirectory(c, lookup, syscall.S_IWOTH)
	}
	return f.checkStickyDirectory(c, lookup, syscall.S_IWOTH|syscall.S_IWGRP)
}

// checkSymlink applies fs.protected_symlinks to a READLINK request. Like Linux, it permits readlink(2), and a
// link that is not the last component.
func (f *fileSystem) checkSymlink(c call) error {
	lookup := &c.thread.lookup
	if lookup.node.id != c.nodeID || lookup.attributes.UID == c.caller.identity.Uid || f.kernelChecksPermissions || f.protections.get().symlinks == 0 {
		return nil
	}
	current, err := c.readSystemCall()
	if err != nil || current.kind == callReadlink || current.hasInnerComponent(c.threadID, lookup.name) {
		return nil
	}
	return f.checkStickyDirectory(c, lookup, syscall.S_IWOTH)
}

// checkLinkSource completes fs.protected_hardlinks: the kernel checks the type and the privilege bits of
// another user's file, but assumes the read and write permission.
func (f *fileSystem) checkLinkSource(c call, number uint64) error {
	if c.caller.identity.Uid == 0 || f.kernelChecksPermissions || f.protections.get().hardLinks == 0 {
		return nil
	}
	attributes, err := f.fetchAttributes(c.ctx, number)
	if err != nil || attributes.UID == c.caller.identity.Uid || c.caller.checkPermission(&attributes, inode.PermissionRead|inode.PermissionWrite) == nil {
		return err
	}
	return syscall.EPERM
}
