package client

import (
	"context"
	"errors"
	"io/fs"
	"sync/atomic"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

type (
	// ACL is a POSIX access control list, as in acl(5), with at most 500 entries. They are sorted by tag. It has one entry each
	// with TagOwner, TagOwningGroup and TagOther, and one with TagMask if it names a user or a group.
	ACL = inode.ACL
	// ACLEntry gives the rwx bits in Permissions to those that Tag and, for TagUser and TagGroup, ID select.
	ACLEntry = inode.ACLEntry
	// ACLKind selects one of the two ACLs of an inode. It is the name of the extended attribute that holds it.
	ACLKind string
)

// The values of ACLEntry.Tag.
const (
	TagOwner       = inode.TagOwner
	TagUser        = inode.TagUser
	TagOwningGroup = inode.TagOwningGroup
	TagGroup       = inode.TagGroup
	TagMask        = inode.TagMask
	TagOther       = inode.TagOther
)

const (
	// AccessACL decides who may use an inode.
	AccessACL ACLKind = inode.AccessACLXattr
	// DefaultACL is what the new entries of a directory inherit.
	DefaultACL ACLKind = inode.DefaultACLXattr
)

// GetACL follows a symbolic link. It returns nil if the inode has no such ACL, so that only its mode applies.
func (f *FileSystem) GetACL(ctx context.Context, path string, kind ACLKind) (ACL, error) {
	return f.GetACLAt(ctx, getStart(path), path, kind)
}

// GetACLAt is [FileSystem.GetACL] relative to directory.
func (f *FileSystem) GetACLAt(ctx context.Context, directory uint64, path string, kind ACLKind) (ACL, error) {
	value, err := f.GetXattrAt(ctx, directory, path, string(kind))
	if errors.Is(err, syscall.ENODATA) {
		return nil, nil
	}
	acl, errno := inode.DecodeACL(value)
	if errno != 0 {
		err = wrapPathError("getxattr", path, errno)
	}
	return acl, err
}

// SetACL replaces an ACL, or removes it if acl is empty. An access ACL also sets the mode, whose group bits are the mask. Only
// the owner and root may call it. It fails with EINVAL for an invalid ACL, and with EOPNOTSUPP below cluster version 3.
func (f *FileSystem) SetACL(ctx context.Context, path string, kind ACLKind, acl ACL) error {
	return f.SetACLAt(ctx, getStart(path), path, kind, acl)
}

// SetACLAt is [FileSystem.SetACL] relative to directory.
func (f *FileSystem) SetACLAt(ctx context.Context, directory uint64, path string, kind ACLKind, acl ACL) error {
	return f.SetXattrAt(ctx, directory, path, string(kind), acl.Encode(), 0)
}

// WithUmask returns a handle that clears the bits of umask in the mode of each new inode, unless its directory has a default ACL.
func (f *FileSystem) WithUmask(umask fs.FileMode) *FileSystem {
	other := f.WithCredentials(f.Credentials())
	other.options.umask = uint32(umask.Perm())
	return other
}

// aclCache holds attributes with ACLs by ACLID. An id is a hash of the ACLs, so no entry becomes stale.
type aclCache [1024]atomic.Pointer[Attributes]

func (c *aclCache) getSlot(id uint64) *atomic.Pointer[Attributes] { return &c[id%uint64(len(c))] }

// FindACLs is [FileSystem.ResolveACLs] without a request. It reports whether it has succeeded.
func (f *FileSystem) FindACLs(attributes *Attributes) bool {
	if cache := f.state.acls.Load(); cache != nil && attributes.ACLID != 0 {
		if cached := cache.getSlot(attributes.ACLID).Load(); cached != nil && cached.ACLID == attributes.ACLID {
			attributes.ACLs = cached.ACLs
		}
	}
	return attributes.ACLID == 0 || attributes.ACLs != nil
}

// ResolveACLs sets attributes.ACLs, which Attributes.Permits needs, for the inode number. It sends a request only for ACLs that
// the client has not seen lately, and then replaces the mode, the owner, the group and the ACLID by the current ones.
func (f *FileSystem) ResolveACLs(ctx context.Context, number uint64, attributes *Attributes) error {
	if f.FindACLs(attributes) {
		return nil
	}
	current, err := f.FetchACLs(ctx, number)
	if err == nil {
		attributes.Mode, attributes.UID, attributes.GID, attributes.ACLID, attributes.ACLs = current.Mode, current.UID, current.GID, current.ACLID, current.ACLs
	}
	return err
}

// FetchACLs returns the attributes of the inode number with their ACLs, also for two minutes after the deletion of a file.
func (f *FileSystem) FetchACLs(ctx context.Context, number uint64) (attributes Attributes, _ error) {
	value, err := f.WithRemovedInodes().GetXattrAt(ctx, number, "", inode.ACLSetXattr)
	if err == nil {
		err = attributes.Decode(value)
	}
	if err == nil && attributes.ACLs != nil {
		if f.state.acls.Load() == nil {
			f.state.acls.CompareAndSwap(nil, new(aclCache))
		}
		f.state.acls.Load().getSlot(attributes.ACLID).Store(new(attributes))
	}
	return attributes, err
}
