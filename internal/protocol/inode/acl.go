package inode

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// The extended attributes of POSIX ACLs. Their values have the format of linux/posix_acl_xattr.h, in little-endian:
//
//	version 2: 4 | entries of tag: 2 | permissions: 2 | id: 4
const (
	AccessACLXattr  = "system.posix_acl_access"
	DefaultACLXattr = "system.posix_acl_default"
	// ACLSetXattr can only be read. Its value is that of Attributes.AppendWithACLs.
	ACLSetXattr = "system.rangefs.acls"

	// MaxACLEntries bounds one ACL. A mount passes at most a page to the kernel.
	MaxACLEntries = 500

	aclVersion, aclHeaderSize, aclEntrySize, aclIDSize = 2, 4, 8, 8
)

// IsACLXattr reports whether name is AccessACLXattr or DefaultACLXattr.
func IsACLXattr(name string) bool { return name == AccessACLXattr || name == DefaultACLXattr }

// ACLTag says to whom an ACLEntry applies.
type ACLTag uint16

// The tags, in the order that an ACL must have.
const (
	TagOwner ACLTag = 1 << iota
	TagUser
	TagOwningGroup
	TagGroup
	// TagMask bounds the permissions of TagUser, TagOwningGroup and TagGroup.
	TagMask
	TagOther
)

// ACLEntry has an ID only with TagUser and TagGroup.
type ACLEntry struct {
	Tag         ACLTag
	Permissions Permission
	ID          uint32
}

func (e ACLEntry) isNamed() bool { return e.Tag == TagUser || e.Tag == TagGroup }

// ACL is a list of entries as in acl(5).
type ACL []ACLEntry

// Encode returns the value of an extended attribute.
func (l ACL) Encode() []byte {
	return l.appendEntries(binary.LittleEndian.AppendUint32(make([]byte, 0, aclHeaderSize+aclEntrySize*len(l)), aclVersion))
}

func (l ACL) appendEntries(buffer []byte) []byte {
	for _, entry := range l {
		if !entry.isNamed() {
			entry.ID = math.MaxUint32
		}
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(entry.Tag))
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(min(entry.Permissions, math.MaxUint16)))
		buffer = binary.LittleEndian.AppendUint32(buffer, entry.ID)
	}
	return buffer
}

func decodeEntries(encoded []byte) (entries ACL) {
	entries = slices.Grow(entries, len(encoded)/aclEntrySize)
	for ; len(encoded) >= aclEntrySize; encoded = encoded[aclEntrySize:] {
		entry := ACLEntry{Tag: ACLTag(binary.LittleEndian.Uint16(encoded)), Permissions: Permission(binary.LittleEndian.Uint16(encoded[2:]))}
		if entry.isNamed() {
			entry.ID = binary.LittleEndian.Uint32(encoded[4:])
		}
		entries = append(entries, entry)
	}
	return entries
}

// DecodeACL is the inverse of ACL.Encode, with the errors of setxattr(2). It returns nil for a value without entries, and does
// not check the others.
func DecodeACL(value []byte) (ACL, syscall.Errno) {
	switch {
	case len(value) == 0:
		return nil, 0
	case len(value) >= aclHeaderSize && binary.LittleEndian.Uint32(value) != aclVersion:
		return nil, syscall.EOPNOTSUPP
	case len(value)%aclEntrySize != aclHeaderSize:
		return nil, syscall.EINVAL
	case len(value) > aclHeaderSize+aclEntrySize*MaxACLEntries:
		return nil, syscall.E2BIG
	}
	return decodeEntries(value[aclHeaderSize:]), 0
}

// IsValid applies the rules of Linux, which allow ids in any order, and repeated ones.
func (l ACL) IsValid() bool {
	const requiredTags = TagOwner | TagOwningGroup | TagOther
	var tags, previous ACLTag
	for _, entry := range l {
		if entry.Tag == 0 || entry.Tag&(entry.Tag-1) != 0 || entry.Tag > TagOther || entry.Permissions > 7 ||
			entry.Tag < previous || entry.Tag == previous && !entry.isNamed() || entry.ID == math.MaxUint32 {
			return false
		}
		tags, previous = tags|entry.Tag, entry.Tag
	}
	return len(l) <= MaxACLEntries && tags&requiredTags == requiredTags && (tags&TagMask != 0 || tags&(TagUser|TagGroup) == 0)
}

// ACLSet is the ACLs of an inode. It is immutable.
type ACLSet struct {
	// Access lacks TagOwner, TagMask and TagOther, which are the mode. So a chmod changes no ACL, and inodes can share one. It is
	// empty if the mode says everything.
	Access  ACL
	Default ACL
}

// Append appends the count of the entries of Access as a uvarint, and the entries of both ACLs.
func (s *ACLSet) Append(buffer []byte) []byte {
	return s.Default.appendEntries(s.Access.appendEntries(binary.AppendUvarint(buffer, uint64(len(s.Access)))))
}

// DecodeACLSet is the inverse of ACLSet.Append. It returns nil for malformed input.
func DecodeACLSet(encoded []byte) *ACLSet {
	count, size := binary.Uvarint(encoded)
	if size <= 0 || (len(encoded)-size)%aclEntrySize != 0 || count > uint64((len(encoded)-size)/aclEntrySize) {
		return nil
	}
	end := size + int(count)*aclEntrySize
	return &ACLSet{decodeEntries(encoded[size:end]), decodeEntries(encoded[end:])}
}

func (a *Attributes) setACLs(set ACLSet) {
	if a.ACLID, a.ACLs = 0, nil; len(set.Access)+len(set.Default) > 0 {
		digest := sha256.Sum256(set.Append(nil))
		a.ACLID, a.ACLs = max(binary.LittleEndian.Uint64(digest[:]), 1), &set
	}
}

func (a *Attributes) getACLs() ACLSet {
	if a.ACLs == nil {
		return ACLSet{}
	}
	return *a.ACLs
}

// GetACL returns the value of AccessACLXattr or DefaultACLXattr, or nil. It needs ACLs.
func (a *Attributes) GetACL(name string) ACL {
	set := a.getACLs()
	if name == DefaultACLXattr {
		return set.Default
	} else if len(set.Access) == 0 {
		return nil
	}
	return slices.Concat(ACL{{Tag: TagOwner, Permissions: Permission(a.Mode >> 6 & 7)}}, set.Access,
		ACL{{Tag: TagMask, Permissions: Permission(a.Mode >> 3 & 7)}, {Tag: TagOther, Permissions: Permission(a.Mode & 7)}})
}

// SetACL takes a valid ACL, or nil to remove it. An access ACL sets the mode. It needs ACLs.
func (a *Attributes) SetACL(name string, acl ACL) {
	set := a.getACLs()
	if name == DefaultACLXattr {
		set.Default = acl
	} else {
		set.Access = a.extractMode(acl)
	}
	a.setACLs(set)
}

// extractMode sets the mode from a valid or empty ACL, and returns ACLSet.Access.
func (a *Attributes) extractMode(acl ACL) ACL {
	if len(acl) == 0 {
		return nil
	}
	owner, group, other := acl[0], acl[len(acl)-2], acl[len(acl)-1]
	if a.Mode = a.Mode&^0o777 | uint32(owner.Permissions<<6|group.Permissions<<3|other.Permissions); group.Tag != TagMask {
		return nil
	}
	return acl[1 : len(acl)-2]
}

// InheritACLs gives a new inode the default ACL of parent, if it has one. That replaces the umask, which has cleared maskedBits.
func (a *Attributes) InheritACLs(parent *Attributes, maskedBits uint32) {
	set := ACLSet{Default: parent.getACLs().Default}
	if len(set.Default) == 0 || a.Type() == TypeSymlink {
		return
	}
	requestedMode := a.Mode | maskedBits
	if set.Access = a.extractMode(set.Default); !a.IsDirectory() {
		set.Default = nil
	}
	a.Mode &= requestedMode
	a.setACLs(set)
}

// HasValidACLs reports whether SetACL can have produced ACLs and ACLID.
func (a *Attributes) HasValidACLs() bool {
	rebuilt, access, defaults := *a, a.GetACL(AccessACLXattr), a.GetACL(DefaultACLXattr)
	rebuilt.setACLs(a.getACLs())
	return rebuilt.ACLID == a.ACLID && (access == nil || access.IsValid()) && (defaults == nil || defaults.IsValid() && a.IsDirectory())
}

// permitsByACL is Permits for a caller who is neither root nor the owner.
func (a *Attributes) permitsByACL(caller *pb.Credentials, required Permission) bool {
	mask, hasMatchingGroup := Permission(a.Mode>>3&7), false
	for _, entry := range a.ACLs.Access {
		isGranted := entry.Permissions&mask&required == required
		switch {
		case entry.Tag == TagUser && entry.ID == caller.Uid:
			return isGranted
		case entry.Tag == TagOwningGroup && IsGroupMember(caller, a.GID), entry.Tag == TagGroup && IsGroupMember(caller, entry.ID):
			if hasMatchingGroup = true; isGranted {
				return true
			}
		}
	}
	return !hasMatchingGroup && Permission(a.Mode)&required == required
}
