package edge

import (
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// The permissions of a directory are its mode, owner and group. With ACLs, the upper half of the first number counts the
// numbers that follow: the halves of the ACLID, and for each entry of ACLSet.Access its tag and permissions, and its id.
const fixedPermissionCount, halfShift = 3, 16

// MaxSharedPermissions bounds the permissions of a path that is cached or sent to a follower.
const MaxSharedPermissions = 8 * MaxCount

// AppendPermissions appends what decides who may search directory, which must have its ACLs.
func AppendPermissions(permissions []uint32, directory *inode.Attributes) []uint32 {
	start := len(permissions)
	if permissions = append(permissions, directory.Mode, directory.UID, directory.GID); directory.ACLs == nil {
		return permissions
	}
	permissions = append(permissions, uint32(directory.ACLID>>32), uint32(directory.ACLID))
	for _, entry := range directory.ACLs.Access {
		permissions = append(permissions, uint32(entry.Tag)<<halfShift|uint32(entry.Permissions), entry.ID)
	}
	permissions[start] |= uint32(len(permissions)-start-fixedPermissionCount) << halfShift
	return permissions
}

// CutPermissions returns the first directory of permissions, without its ACLs, and the others. Its mode is zero if there is none.
func CutPermissions(permissions []uint32) (directory inode.Attributes, rest []uint32) {
	if len(permissions) < fixedPermissionCount || len(permissions) < fixedPermissionCount+int(permissions[0]>>halfShift) {
		return directory, nil
	}
	directory = inode.Attributes{Mode: uint32(uint16(permissions[0])) | syscall.S_IFDIR, UID: permissions[1], GID: permissions[2]}
	count, rest := permissions[0]>>halfShift, permissions[fixedPermissionCount:]
	if count >= 2 {
		directory.ACLID = uint64(rest[0])<<32 | uint64(rest[1])
	}
	return directory, rest[count:]
}

// PermitsSearch reports whether caller may search each directory of permissions.
func PermitsSearch(permissions []uint32, caller *pb.Credentials) bool {
	for len(permissions) > 0 {
		directory, rest := CutPermissions(permissions)
		if directory.ACLID != 0 {
			access := make(inode.ACL, 0, 16)
			for entries := permissions[fixedPermissionCount+2 : len(permissions)-len(rest)]; len(entries) >= 2; entries = entries[2:] {
				access = append(access, inode.ACLEntry{Tag: inode.ACLTag(entries[0] >> halfShift), Permissions: inode.Permission(uint16(entries[0])), ID: entries[1]})
			}
			directory.ACLs = &inode.ACLSet{Access: access}
		}
		if permissions = rest; !directory.Permits(caller, inode.PermissionExecute) {
			return false
		}
	}
	return true
}

// isPublic is true only if every caller may search each directory of permissions.
func isPublic(permissions []uint32) bool {
	const searchBits = 0o111
	for len(permissions) > 0 {
		directory, rest := CutPermissions(permissions)
		if permissions = rest; directory.Mode&searchBits != searchBits || directory.ACLID != 0 {
			return false
		}
	}
	return true
}

// DecodeParent returns the permissions of the parent of an edge that was granted.
func DecodeParent(grant *pb.EdgeGrant) (parent inode.Attributes) {
	if encoded := grant.GetParentAttributes(); len(encoded) == 0 {
		parent.Mode, parent.UID, parent.GID = grant.GetParentMode(), grant.GetParentUid(), grant.GetParentGid()
	} else if parent.Decode(encoded) != nil {
		return inode.Attributes{}
	}
	return parent
}
