package mount

import (
	"bytes"
	"context"
	"errors"
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// After the GETATTR of a permission check, the kernel asks for the access ACL unless the caller is the owner. The last reply
// names that ACL, and the client caches what the name stands for. See journal/acls.md.

// aclState is the last reply about a node that has had an ACL.
type aclState struct {
	id   uint64
	mode uint32
	// changeCount is odd from a change until a read has confirmed id and mode. Of two replies, the later one may have been read first.
	changeCount uint32
}

// recordACLs follows each reply with attributes.
func (f *fileSystem) recordACLs(nodeID uint64, attributes *nodeAttributes) {
	if known, found := f.acls.get(nodeID); known.id != attributes.ACLID || found && known.mode != attributes.Mode {
		isFirstReply := !found && f.inodes.get(nodeID).lookupCount == 1
		f.updateACLs(nodeID, func(known *aclState) {
			if known.id, known.mode = attributes.ACLID, attributes.Mode; !isFirstReply {
				known.markUncertain()
			}
		})
	}
}

func (s *aclState) markUncertain() { s.changeCount = (s.changeCount + 1) | 1 }

func (f *fileSystem) updateACLs(nodeID uint64, update func(*aclState)) {
	f.acls.update(nodeID, func(known aclState, _ bool) (aclState, bool) {
		update(&known)
		return known, true
	})
}

// findACLs returns false if the ACLs of the node take a request.
func (f *fileSystem) findACLs(nodeID uint64) (attributes client.Attributes, known aclState, found bool) {
	known, _ = f.acls.get(nodeID)
	attributes = client.Attributes{Mode: known.mode, ACLID: known.id}
	found = known.changeCount%2 == 0 && f.root.FindACLs(&attributes)
	return attributes, known, found
}

// hasRequestedACL reports whether a GETXATTR is for an access ACL that takes no request.
func (f *fileSystem) hasRequestedACL(header *fuse.InHeader) bool {
	_, _, found := f.findACLs(header.NodeId)
	return found && bytes.HasSuffix(unsafe.Slice((*byte)(unsafe.Pointer(header)), header.Length), []byte(inode.AccessACLXattr+"\x00"))
}

// getACL serves GETXATTR. It leaves the state of the thread alone, since it is part of a permission check.
func (f *fileSystem) getACL(interrupt <-chan struct{}, header *fuse.InHeader, name string, destination []byte) (uint32, error) {
	attributes, known, found := f.findACLs(header.NodeId)
	if !found {
		w := &interruptWatcher{request: make(chan watchedRequest, 1)}
		w.ctx, w.cancel = context.WithCancel(context.Background())
		defer w.cancel()
		w.request <- watchedRequest{interrupt: interrupt, threadID: header.Pid}
		go w.watchRequest()
		if err := f.fetchACLs(w.ctx, header.NodeId, known, &attributes); err != nil {
			return 0, err
		}
	}
	if acl := attributes.GetACL(name); acl != nil {
		return copyValue(destination, acl.Encode())
	}
	return 0, syscall.ENODATA
}

// fetchACLs replaces attributes, which are those of known. A deleted inode keeps its last ACLs, if the client has them.
func (f *fileSystem) fetchACLs(ctx context.Context, nodeID uint64, known aclState, attributes *client.Attributes) error {
	current, err := f.root.FetchACLs(ctx, f.nodes.getNumber(nodeID))
	if errors.Is(err, syscall.ESTALE) && f.root.FindACLs(attributes) {
		return nil
	} else if err != nil {
		return err
	}
	*attributes = current
	f.updateACLs(nodeID, func(latest *aclState) {
		if *latest == known && known.id == current.ACLID && known.mode == current.Mode {
			latest.changeCount += latest.changeCount % 2
		}
	})
	return nil
}

// needsLookupForACL reports whether only the servers can check the search permission of a directory, so that each walk needs a LOOKUP in it.
func (f *fileSystem) needsLookupForACL(nodeID uint64) bool {
	if f.hasACLs {
		return false
	}
	directory, found := f.lastSeen.get(f.nodes.getNumber(nodeID))
	return !found || directory.ACLID != 0
}

// checkIgnoredACL fails a GETATTR with EACCES if an ACL that the kernel ignores denies the permission check that follows it. No other
// request need follow: not for access(2) or chdir(2), nor for the search of a directory before "." or "..".
func (f *fileSystem) checkIgnoredACL(c call, number uint64, attributes *nodeAttributes) error {
	if f.hasACLs || attributes.ACLID == 0 {
		return nil
	}
	current, _ := c.readSystemCall()
	required, check := current.getTestedPermission(), checkUnknown
	if p := c.thread.plan; p != nil && !p.mayBeMisplaced {
		check = p.check
	}
	if check == checkStart || check == checkSearch {
		required = inode.PermissionExecute
	} else if required == 0 {
		return nil
	}
	err := c.checkPermission(number, attributes, required)
	if err != nil && attributes.IsDirectory() && check == checkUnknown && !f.isPathWithoutNames(c, current, number) {
		err = c.checkPermission(number, attributes, inode.PermissionExecute) // The path may only lead through it.
	}
	if err != nil {
		f.setPlan(c, nil) // The call ends, so the next GETATTR is sure to start another.
	}
	return err
}

// isPathWithoutNames reports whether the only path of current ends where it enters the mount, at the inode number. So does an empty one.
func (f *fileSystem) isPathWithoutNames(c call, current systemCall, number uint64) bool {
	paths := current.readPaths(c.threadID)
	if len(paths) != 1 {
		return false
	}
	entry, err := f.findEntry(c.threadID, paths[0])
	return err == nil && entry.number == number && len(entry.names) == 0
}

// getKernelMode returns the mode for a reply. The kernel opens a special file without a request, so if it ignores
// ACLs, such a file with an ACL is left to its owner.
func (f *fileSystem) getKernelMode(attributes *nodeAttributes) uint32 {
	if f.hasACLs || attributes.ACLID == 0 || attributes.IsDirectory() || attributes.Type() == inode.TypeFile {
		return attributes.Mode
	}
	return attributes.Mode &^ (syscall.S_IRWXG | syscall.S_IRWXO)
}

// checkPermission fails with EACCES unless the attributes of the inode number give the caller every right in required.
func (c call) checkPermission(number uint64, attributes *nodeAttributes, required inode.Permission) error {
	resolved, credentials := attributes.Attributes, c.caller.encodeCredentials()
	if credentials.Uid != 0 && credentials.Uid != resolved.UID {
		if err := c.caller.ResolveACLs(c.ctx, number, &resolved); err != nil {
			return err
		}
	}
	if !resolved.Permits(credentials, required) {
		return syscall.EACCES
	}
	return nil
}
