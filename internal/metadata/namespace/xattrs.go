package namespace

import (
	"bytes"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// maxXattrListSize is the longest list of names that listxattr(2) can return.
const maxXattrListSize = 64 << 10

// checkXattrAccess applies the rules of xattr(7). Of the system namespace, only acls.go supports any name.
func checkXattrAccess(attributes *inode.Attributes, caller *pb.Credentials, name []byte, required inode.Permission) syscall.Errno {
	isWrite := required == inode.PermissionWrite
	refusal := syscall.ENODATA
	if isWrite {
		refusal = syscall.EPERM
	}
	class, suffix, hasSeparator := bytes.Cut(name, []byte("."))
	if !hasSeparator {
		return syscall.EOPNOTSUPP
	}
	hasSuffix := errnoUnless(len(suffix) > 0, syscall.EINVAL)
	switch string(class) {
	case "user":
		isStickyDirectory := attributes.IsDirectory() && attributes.Mode&syscall.S_ISVTX != 0
		return getFirstErrno(
			errnoUnless(attributes.IsDirectory() || attributes.Type() == inode.TypeFile, refusal),
			errnoUnless(!isWrite || !isStickyDirectory || isOwnerOrRoot(caller, attributes), refusal),
			checkPermission(attributes, caller, required), hasSuffix)
	case "trusted":
		return getFirstErrno(errnoUnless(isRoot(caller), refusal), hasSuffix)
	case "security":
		return getFirstErrno(errnoUnless(!isWrite || isRoot(caller), refusal), hasSuffix)
	default:
		return syscall.EOPNOTSUPP
	}
}

func isXattrListed(caller *pb.Credentials, name []byte) bool {
	return isRoot(caller) && !inode.IsUnlistedXattr(string(name)) || !bytes.HasPrefix(name, []byte("trusted."))
}

func (p *Planner) planXattrChange(view LocalView) syscall.Errno {
	operation := &p.operation
	attributes, found := view.GetInode(operation.Inode)
	if !found {
		return syscall.ESTALE
	}
	if inode.IsACLXattr(string(operation.Name)) && operation.Version >= pb.CommandVersion_COMMAND_VERSION_3 {
		return p.planACLChange(&attributes)
	}
	if errno := checkXattrAccess(&attributes, operation.Caller, operation.Name, inode.PermissionWrite); errno != 0 {
		return errno
	}
	usage := view.GetTables().GetXattrUsage(operation.Inode, operation.Name)
	if operation.Kind == pb.MutationKind_MUTATION_KIND_REMOVE_XATTR {
		exists := usage.Exists && hasExpectedTimes(&attributes, operation.Change)
		p.addStep(pb.StepKind_STEP_KIND_REMOVE_XATTR, operation.Inode).Name = operation.Name
		return errnoUnless(exists && (len(operation.Value) == 0 || bytes.Equal(operation.Value, view.GetTables().GetXattr(operation.Inode, operation.Name))), syscall.ENODATA)
	}
	step := p.addStep(pb.StepKind_STEP_KIND_SET_XATTR, operation.Inode)
	step.Name, step.Value, step.KeepsChangeTime = operation.Name, operation.Value, operation.Rules.KeepsChangeTime
	return checkXattrValue(operation, usage)
}

// checkXattrValue applies the flags and the limits of setxattr(2).
func checkXattrValue(operation *Operation, usage XattrUsage) syscall.Errno {
	exists, growth := usage.Exists, len(operation.Value)-usage.ValueSize
	// The root's records, which mounts do not list, have a multiple of both limits.
	maxListSize := maxXattrListSize * max(1, operation.Rules.MaxXattrBytes/inode.MaxXattrBytes)
	return getFirstErrno(
		errnoUnless(!exists || operation.Flags&unix.XATTR_CREATE == 0, syscall.EEXIST),
		errnoUnless(exists || operation.Flags&unix.XATTR_REPLACE == 0, syscall.ENODATA),
		errnoUnless(exists || usage.ListSize+len(operation.Name) < maxListSize, syscall.ENOSPC),
		errnoUnless(operation.Rules.MaxXattrBytes == 0 || growth <= 0 || usage.TotalSize+growth <= operation.Rules.MaxXattrBytes, syscall.ENOSPC))
}
