package namespace

import (
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	permissionBits = 0o7777
	privilegeBits  = syscall.S_ISUID | syscall.S_ISGID

	ownerFields        = pb.AttributeField_ATTRIBUTE_FIELD_UID | pb.AttributeField_ATTRIBUTE_FIELD_GID
	contentFields      = pb.AttributeField_ATTRIBUTE_FIELD_SIZE | pb.AttributeField_ATTRIBUTE_FIELD_LAYOUT
	explicitTimeFields = pb.AttributeField_ATTRIBUTE_FIELD_ACCESS_TIME | pb.AttributeField_ATTRIBUTE_FIELD_MODIFY_TIME
	currentTimeFields  = pb.AttributeField_ATTRIBUTE_FIELD_ACCESS_TIME_NOW | pb.AttributeField_ATTRIBUTE_FIELD_MODIFY_TIME_NOW
)

// hasField reports whether the change sets any of the fields.
func hasField(change *pb.AttributeChange, fields pb.AttributeField) bool {
	return change.GetFields()&uint32(fields) != 0
}

func hasExpectedTimes(attributes *inode.Attributes, change *pb.AttributeChange) bool {
	changeTime, modifyTime := change.GetExpectedChangeTime(), change.GetExpectedModifyTime()
	return (changeTime == 0 || changeTime == attributes.ChangeTime) && (modifyTime == 0 || modifyTime == attributes.ModifyTime)
}

func (p *Planner) planSetAttributes(view LocalView) syscall.Errno {
	operation := &p.operation
	number := operation.Inode
	if len(operation.Name) > 0 {
		named, errno := p.findEntry(operation.Inode, operation.Name)
		if errno != 0 || !named.exists() {
			return getFirstErrno(errno, syscall.ENOENT)
		}
		if number = named.target.Number; named.target.Type == inode.TypeSymlink || !view.Owns(number) {
			p.Result.IsIndirect = true
			return 0
		}
	}
	attributes, found := view.GetInode(number)
	if !found {
		return syscall.ESTALE
	}
	if !hasExpectedTimes(&attributes, operation.Change) && !p.hasToleratedVersion(view.GetTables(), number, &attributes) {
		return syscall.EUCLEAN
	}
	previous := attributes
	if errno := ApplyAttributeChange(&attributes, operation.Change, operation.Caller, operation.Time); errno != 0 {
		return errno
	}
	isManaged, errno := p.planResize(view.GetTables(), number, &previous, &attributes)
	if !isManaged && errno == 0 {
		errno = p.planLayerRecords(view.GetTables(), number, &attributes, previous.Size)
	} else if errno == 0 && operation.Version >= pb.CommandVersion_COMMAND_VERSION_4 && hasField(operation.Change, layerWriteFields) {
		errno = syscall.EROFS // The written bytes are in no extent, and would read as zeros.
	}
	if errno != 0 {
		return errno
	}
	p.Result, p.ConcernsDirectory = Result{Inode: number, Attributes: attributes}, attributes.IsDirectory()
	p.addInodeStep(pb.StepKind_STEP_KIND_SET_ATTRIBUTES, number)
	return 0
}

// layerWriteFields mark the commit of a data layer that stores its bytes by itself, such as a mount of release d5f92b9.
const layerWriteFields = pb.AttributeField_ATTRIBUTE_FIELD_REQUIRE_NO_DISCARDED | pb.AttributeField_ATTRIBUTE_FIELD_ABANDONED_ERASED

// ApplyAttributeChange changes attributes at the time now, if caller may. After a failure they are invalid.
func ApplyAttributeChange(attributes *inode.Attributes, change *pb.AttributeChange, caller *pb.Credentials, now int64) syscall.Errno {
	advanceChangeTime(attributes, now)
	return changeAttributes(attributes, change, caller, attributes.ChangeTime, isOpenForWrite(change))
}

// changeAttributes applies the rules of truncate, chown, chmod and utimensat, in that order.
func changeAttributes(attributes *inode.Attributes, change *pb.AttributeChange, caller *pb.Credentials, now int64, isOpenForWrite bool) syscall.Errno {
	if errno := checkAttributeChange(attributes, change, caller, isOpenForWrite); errno != 0 {
		return errno
	}
	if hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_SIZE) {
		if change.Size > attributes.Size || !hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_GROW_ONLY) {
			attributes.Size = change.Size
		}
		recordWrite(attributes, caller, now)
	}
	if hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_LAYOUT) {
		attributes.HasLayout = len(change.Layout) > 0
	}
	if hasField(change, ownerFields) && !attributes.IsDirectory() {
		dropPrivileges(attributes, caller)
	}
	if hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_UID) {
		attributes.UID = change.Uid
	}
	if hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_GID) {
		attributes.GID = change.Gid
	}
	if hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_MODE) {
		attributes.Mode = attributes.Mode&syscall.S_IFMT | change.Mode&permissionBits
		if !maySetGroupID(caller, attributes.GID) {
			attributes.Mode &^= syscall.S_ISGID
		}
	}
	if hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_ACCESS_TIME_NOW) {
		attributes.AccessTime = now
	} else if hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_ACCESS_TIME) {
		attributes.AccessTime = change.AccessTime
	}
	if hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_MODIFY_TIME_NOW) {
		attributes.ModifyTime = now
	} else if hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_MODIFY_TIME) {
		attributes.ModifyTime = change.ModifyTime
	}
	return 0
}

func recordWrite(attributes *inode.Attributes, caller *pb.Credentials, now int64) {
	attributes.ModifyTime = now
	if !isRoot(caller) {
		dropPrivileges(attributes, caller)
	}
}

func checkAttributeChange(attributes *inode.Attributes, change *pb.AttributeChange, caller *pb.Credentials, isOpenForWrite bool) syscall.Errno {
	isOwner := isOwnerOrRoot(caller, attributes)
	mayWrite := isOpenForWrite || attributes.Permits(caller, inode.PermissionWrite)
	if hasField(change, contentFields) {
		if errno := getFirstErrno(checkRegularFile(attributes), errnoUnless(mayWrite, syscall.EACCES)); errno != 0 {
			return errno
		}
	}
	if hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_UID) && !isRoot(caller) && (!isOwner || change.Uid != attributes.UID) {
		return syscall.EPERM
	}
	if hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_GID) &&
		(!isOwner || change.Gid != attributes.GID && !maySetGroupID(caller, change.Gid)) {
		return syscall.EPERM
	}
	if hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_MODE) {
		if attributes.Type() == inode.TypeSymlink {
			return syscall.EOPNOTSUPP
		}
		// A writer who is not the owner may only clear the set-user-ID and set-group-ID bits.
		mode := change.Mode & permissionBits
		onlyDropsPrivileges := mode&^attributes.Mode == 0 && attributes.Mode&permissionBits&^mode&^privilegeBits == 0
		if !isOwner && (!isOpenForWrite || !onlyDropsPrivileges) {
			return syscall.EPERM
		}
	}
	switch currentTimes := pb.AttributeField(change.GetFields()) & currentTimeFields; {
	case isOwner:
		return 0
	case hasField(change, explicitTimeFields):
		return syscall.EPERM
	case currentTimes == currentTimeFields:
		return errnoUnless(mayWrite, syscall.EACCES)
	default:
		return errnoUnless(currentTimes == 0 || isOpenForWrite, syscall.EPERM)
	}
}

func maySetGroupID(caller *pb.Credentials, gid uint32) bool {
	return isRoot(caller) || inode.IsGroupMember(caller, gid)
}

// IsModeChangedByChown reports whether a chown by caller would clear a set-ID bit of attributes.
func IsModeChangedByChown(attributes inode.Attributes, caller *pb.Credentials) bool {
	mode := attributes.Mode
	dropPrivileges(&attributes, caller)
	return !attributes.IsDirectory() && attributes.Mode != mode
}

// dropPrivileges clears the set-user-ID and set-group-ID bits as Linux does after a write or a chown.
func dropPrivileges(attributes *inode.Attributes, caller *pb.Credentials) {
	attributes.Mode &^= syscall.S_ISUID
	if attributes.Mode&syscall.S_IXGRP != 0 || !maySetGroupID(caller, attributes.GID) {
		attributes.Mode &^= syscall.S_ISGID
	}
}
