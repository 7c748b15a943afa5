// Package inode defines inode attributes, their permission rule and their compact encoding, which is
// the same in the tables of a partition and on the wire.
package inode

import (
	"slices"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// Limits of the namespace.
const (
	// Root is the inode number of the root directory.
	Root = 1
	// MaxNameLength bounds the name of a dentry or an extended attribute, in bytes.
	MaxNameLength = 255
	// MaxPathLength bounds a path and the target of a symbolic link, in bytes.
	MaxPathLength = 4095
	// MaxValueLength bounds a layout and the value of an extended attribute, in bytes.
	MaxValueLength = 64 << 10
	// MaxXattrBytes bounds the extended attribute values of one inode, so that an inode quota bounds memory.
	MaxXattrBytes = 1 << 20
	// MaxLinkCount bounds the hard links of a file.
	MaxLinkCount = 65000
	// MaxListingEntries bounds one page of a listing.
	MaxListingEntries = 4096
	// MaxBatchLength bounds the mutations of one request.
	MaxBatchLength = 512
	// MaxSnapshots bounds the snapshots of a file system.
	MaxSnapshots = 256
	// DefaultTrashRetention applies to a file system without that setting. It is part of the log's semantics.
	DefaultTrashRetention = 24 * time.Hour
)

// Type is the type bits of a mode, shifted right by 12. The values equal those of d_type.
type Type uint8

// The types of an inode.
const (
	TypeFIFO            Type = syscall.DT_FIFO
	TypeCharacterDevice Type = syscall.DT_CHR
	TypeDirectory       Type = syscall.DT_DIR
	TypeBlockDevice     Type = syscall.DT_BLK
	TypeFile            Type = syscall.DT_REG
	TypeSymlink         Type = syscall.DT_LNK
	TypeSocket          Type = syscall.DT_SOCK
)

// TypeOf returns the type of a Unix mode.
func TypeOf(mode uint32) Type { return Type(mode & syscall.S_IFMT >> 12) }

// Mode returns the type as the type bits of a Unix mode.
func (t Type) Mode() uint32 { return uint32(t) << 12 }

// Attributes are the fixed-size fields of an inode. Times are nanoseconds since the Unix epoch.
type Attributes struct {
	// Mode is a Unix mode, with the type bits.
	Mode      uint32
	UID       uint32
	GID       uint32
	LinkCount uint32
	Size      uint64
	// Device is the device number of a device file.
	Device uint64
	// Parent is the parent of a directory. The root is its own parent.
	Parent     uint64
	AccessTime int64
	ModifyTime int64
	ChangeTime int64
	// ACLID is zero without an ACL. Inodes with equal ACLs, apart from the mode, have equal ids.
	ACLID uint64
	// ACLs is what ACLID stands for. A client has it only after FileSystem.ResolveACLs.
	ACLs      *ACLSet
	HasLayout bool
	// HasXattrs is set once the inode has had an extended attribute.
	HasXattrs bool
}

// Type returns the type of the inode.
func (a *Attributes) Type() Type { return TypeOf(a.Mode) }

// IsDirectory reports whether the inode is a directory.
func (a *Attributes) IsDirectory() bool { return a.Type() == TypeDirectory }

// Permission is a set of access rights, with the values of access(2).
type Permission uint32

// The access rights.
const (
	PermissionExecute Permission = 1
	PermissionWrite   Permission = 2
	PermissionRead    Permission = 4
)

// Permits reports whether the caller has every right in required. It is false if that depends on ACLs, and ACLs is nil.
func (a *Attributes) Permits(caller *pb.Credentials, required Permission) bool {
	granted := a.Mode
	switch {
	case caller.GetUid() == 0:
		return required&PermissionExecute == 0 || a.IsDirectory() || a.Mode&0o111 != 0
	case caller.Uid == a.UID:
		granted >>= 6
	case a.ACLID != 0 && a.Mode&0o070 != 0 && (a.ACLs == nil || len(a.ACLs.Access) > 0): // Linux ignores an ACL with an empty mask.
		return a.ACLs != nil && a.permitsByACL(caller, required)
	case IsGroupMember(caller, a.GID):
		granted >>= 3
	}
	return Permission(granted)&required == required
}

// IsGroupMember reports whether gid is the primary or a supplementary group of the caller.
func IsGroupMember(caller *pb.Credentials, gid uint32) bool {
	return caller.GetGid() == gid || slices.Contains(caller.GetGroups(), gid)
}

// OrphanDirectoryName is the subdirectory of the root in which fsck links orphans.
const OrphanDirectoryName = "lost+found"
