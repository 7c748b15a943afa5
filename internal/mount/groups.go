package mount

import (
	"slices"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// The kernel checks each request against the real groups of its caller. If /proc does not show them, the mount states groups
// with which the servers allow what the kernel has allowed.

const permissionChangeEntries = inode.PermissionWrite | inode.PermissionExecute

// inodeAccess is what a request needs of one inode.
type inodeAccess struct {
	number   uint64
	required inode.Permission
}

// getRequiredPermission returns the rights that a request needs on the inode in its header.
func getRequiredPermission(header *fuse.InHeader) inode.Permission {
	switch header.Opcode {
	case opcodeLookup:
		return inode.PermissionExecute
	case opcodeGetXattr, opcodeOpenDir, opcodeReadDir, opcodeReadDirPlus:
		return inode.PermissionRead
	case opcodeSetXattr, opcodeRemoveXattr:
		return inode.PermissionWrite
	case opcodeOpen:
		return getOpenPermission((*fuse.OpenIn)(unsafe.Pointer(header)).Flags)
	case opcodeSetAttr:
		if (*fuse.SetAttrIn)(unsafe.Pointer(header)).Valid&(fuse.FATTR_SIZE|fuse.FATTR_MTIME_NOW) != 0 {
			return inode.PermissionWrite
		}
	case opcodeCreate, opcodeMknod, opcodeMkdir, opcodeSymlink, opcodeLink, opcodeUnlink, opcodeRmdir, opcodeRename, opcodeRename2:
		return permissionChangeEntries
	}
	return 0
}

// assumeGroups returns a caller with these supplementary groups, if the groups of c are not known.
func (c *caller) assumeGroups(groups ...uint32) *caller {
	if !c.hasUnknownGroups {
		return c
	}
	member, credentials := *c, c.Credentials()
	credentials.Groups = groups
	member.FileSystem = c.WithCredentials(credentials)
	return &member
}

// inferGroups gives a caller with unknown groups each group that grants one of accesses, unless the kernel would have refused
// its members another one.
func (f *fileSystem) inferGroups(c call, accesses ...inodeAccess) *caller {
	if !c.caller.hasUnknownGroups {
		return c.caller
	}
	var assumed, excluded []uint32
	for _, access := range accesses {
		granting, refusing, hasACL := f.classifyGroups(c, access)
		if hasACL && !f.hasACLs && len(refusing) > 0 {
			return c.caller.assumeGroups(refusing...) // The kernel has not checked this ACL, which may deny the caller.
		}
		if assumed = append(assumed, granting...); len(granting) == 0 {
			excluded = append(excluded, refusing...)
		}
	}
	return c.caller.assumeGroups(slices.DeleteFunc(assumed, func(group uint32) bool { return slices.Contains(excluded, group) })...)
}

// classifyGroups divides the groups of an inode and of its ACL by whether their members have the access.
func (f *fileSystem) classifyGroups(c call, access inodeAccess) (granting, refusing []uint32, hasACL bool) {
	attributes, found := f.lastSeen.get(access.number)
	if !found && access.number != 0 {
		info, err := f.root.LstatAt(c.ctx, access.number, "") // The operation reports any failure.
		attributes.Attributes, found = info.Attributes, err == nil
	}
	if !found {
		return nil, nil, false
	}
	userID := c.caller.identity.Uid
	if attributes.UID == userID { // Its group decides only whether the set-group-ID bit stays.
		return []uint32{attributes.GID}, nil, false
	}
	entries := inode.ACL{{Tag: inode.TagOwningGroup, Permissions: 7}}
	if hasACL = f.root.ResolveACLs(c.ctx, access.number, &attributes.Attributes) == nil && attributes.ACLs != nil && len(attributes.ACLs.Access) > 0; hasACL {
		entries = attributes.ACLs.Access
	}
	for _, entry := range entries {
		if entry.Tag == inode.TagOwningGroup {
			entry.ID = attributes.GID
		}
		switch {
		case entry.Tag == inode.TagUser && entry.ID == userID && attributes.Mode&0o070 != 0:
			return nil, nil, hasACL
		case entry.Tag == inode.TagUser:
		case entry.Permissions&inode.Permission(attributes.Mode>>3)&access.required == access.required:
			granting = append(granting, entry.ID)
		default:
			refusing = append(refusing, entry.ID)
		}
	}
	return granting, refusing, hasACL
}
