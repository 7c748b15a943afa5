package namespace

import (
	"bytes"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// ReadView is the tables of one partition with their locks. Like a View, it records that a read met a lock.
type ReadView interface {
	LocalView
	// AppendAttributes appends the encoded attributes of an inode, if it exists.
	AppendAttributes(buffer []byte, number uint64) []byte
	// CheckEntries records a conflict if any entry of the directory is about to change.
	CheckEntries(directory uint64)
	// IsSettled reports, without recording a conflict, whether the inode is local and not about to change.
	IsSettled(number uint64) bool
}

// Read executes a read through a view of the tables, and fills in response. It appends to the buffers that
// response already has.
func (t *Tables) Read(view ReadView, caller *pb.Credentials, read *pb.Read, response *pb.Response) {
	var errno syscall.Errno
	switch read.Kind {
	case pb.ReadKind_READ_KIND_LOOKUP:
		errno = t.lookup(view, caller, read, response)
	case pb.ReadKind_READ_KIND_GET_ATTRIBUTES:
		response.Inode, response.Attributes = read.Inode, view.AppendAttributes(response.Attributes, read.Inode)
		if len(response.Attributes) == 0 && read.IncludesRemoved {
			if attributes, found := t.getRemovedInode(read.Inode); found {
				response.Attributes = attributes.Append(response.Attributes)
			}
		}
		errno = errnoUnless(len(response.Attributes) > 0, syscall.ESTALE)
	case pb.ReadKind_READ_KIND_GET_TRASH_ATTRIBUTES:
		response.Inode, response.Attributes = read.Inode, view.AppendAttributes(response.Attributes, read.Inode)
		if attributes, sequence := t.getTrashInode(read.Inode); sequence != 0 {
			response.Attributes = attributes.Append(response.Attributes)
		}
		errno = errnoUnless(len(response.Attributes) > 0, syscall.ESTALE)
	case pb.ReadKind_READ_KIND_GET_USAGE, pb.ReadKind_READ_KIND_LIST_QUOTAS:
		errno = t.readUsage(view, caller, read, response)
	case pb.ReadKind_READ_KIND_LIST_LOCKS:
		errno = t.readLockSets(caller, read, response)
	case pb.ReadKind_READ_KIND_LIST_TRASH:
		response.Trash = t.listTrash(view, caller, read)
	case pb.ReadKind_READ_KIND_READ_EXTENTS:
		errno = t.readExtents(view, read, response)
	case pb.ReadKind_READ_KIND_LIST_GARBAGE, pb.ReadKind_READ_KIND_CHECK_REFERENCES:
		errno = t.readGarbage(view, caller, read, response)
	case pb.ReadKind_READ_KIND_GET_MANY_ATTRIBUTES:
		errno = t.getManyAttributes(view, read.Inodes, response)
	case pb.ReadKind_READ_KIND_LIST, pb.ReadKind_READ_KIND_LIST_NAMES:
		errno = t.list(view, caller, read, response)
	case pb.ReadKind_READ_KIND_LIST_DELETED:
		if errno = errnoUnless(isRoot(caller), syscall.EPERM); errno == 0 {
			t.listDeleted(read, response)
		}
	case pb.ReadKind_READ_KIND_GET_INDEX:
	default:
		errno = t.readValue(view, caller, read, response)
	}
	response.Errno = uint32(errno)
}

func (t *Tables) lookup(view ReadView, caller *pb.Credentials, read *pb.Read, response *pb.Response) syscall.Errno {
	parent := read.Inode
	t.trees[tableDentries].PrefetchRoot()
	t.trees[tableInodes].PrefetchRoot()
	for path := read.Path; ; {
		name, rest, hasRest := bytes.Cut(path, []byte("/"))
		directory, errno := getSearchableDirectory(view, caller, parent)
		if errno != 0 {
			return errno
		}
		target := inode.Reference{Number: parent, Type: inode.TypeDirectory}
		switch string(name) {
		case ".":
		case "..":
			target.Number = directory.Parent
		default:
			if errno := validateName(name); errno != 0 {
				return errno
			}
			target = view.GetDentry(parent, name)
			if target.Number == 0 {
				return syscall.ENOENT
			}
		}
		if response.ResolvedCount++; response.ResolvedCount > 1 || isEdgeType(target.Type) {
			response.ResolvedInodes = append(response.ResolvedInodes, target.Number)
		}
		response.Inode, response.Type = target.Number, uint32(target.Type)
		if !view.Owns(target.Number) {
			return 0
		}
		if target.Type == inode.TypeSymlink {
			response.Value, _ = t.appendValue(response.Value, target.Number, valueSymlinkTarget, nil)
		}
		if !hasRest {
			// A path through a directory must not wait for its pending entries, so the attributes of an inode
			// that is about to change are left to a separate read.
			if view.IsSettled(target.Number) {
				response.Attributes = append(response.Attributes, t.GetEncodedInode(target.Number)...)
			} else if target.Number == parent { // The search permission has waited for any change of the mode or owner.
				response.Value = append(response.Value, t.GetEncodedInode(parent)...)
			}
			return 0
		}
		if target.Type != inode.TypeDirectory {
			return 0
		}
		parent, path = target.Number, rest
	}
}

func getPageLimit(read *pb.Read) int {
	if read.Limit == 0 {
		return inode.MaxListingEntries
	}
	return int(min(read.Limit, inode.MaxListingEntries))
}

func (t *Tables) list(view ReadView, caller *pb.Credentials, read *pb.Read, response *pb.Response) syscall.Errno {
	directory, found := view.GetInode(read.Inode)
	if errno := getFirstErrno(
		errnoUnless(found, syscall.ENOENT),
		errnoUnless(directory.IsDirectory(), syscall.ENOTDIR),
		checkPermission(&directory, caller, inode.PermissionRead),
		errnoUnless(len(read.Path) <= inode.MaxNameLength, syscall.ENAMETOOLONG)); errno != 0 {
		return errno
	}
	if view.CheckEntries(read.Inode); len(read.Path) == 0 {
		response.ListedParent = directory.Parent
	}
	includeAttributes := read.Kind == pb.ReadKind_READ_KIND_LIST && directory.Permits(caller, inode.PermissionExecute)

	var buffer keyBuffer
	var dentries btree.Cursor
	var batch attributeBatch
	// No name contains NUL, so this key sorts directly after that of read.Path.
	start := append(buffer.encode(read.Inode, read.Path), 0)
	dentries.Seek(t.trees[tableDentries], start)
	for remaining := getPageLimit(read); dentries.Valid() && decodeNumber(dentries.Key()) == read.Inode; dentries.Next() {
		if remaining == 0 {
			response.HasMore = true
			break
		}
		remaining--
		response.Value = inode.AppendListingEntry(response.Value, dentries.Key()[numberSize:], dentries.Value(), nil)
		if includeAttributes && batch.add(inode.DecodeReference(dentries.Value()).Number, len(response.Value)) {
			response.Value = t.insertAttributes(view, &batch, response.Value)
		}
	}
	response.Value = t.insertAttributes(view, &batch, response.Value)
	return 0
}

func (t *Tables) getManyAttributes(view ReadView, numbers []uint64, response *pb.Response) syscall.Errno {
	if len(numbers) > inode.MaxListingEntries {
		return syscall.E2BIG
	}
	var batch attributeBatch
	for _, number := range numbers {
		if response.Value = inode.AppendAttributes(response.Value, nil); batch.add(number, len(response.Value)) {
			response.Value = t.insertAttributes(view, &batch, response.Value)
		}
	}
	response.Value = t.insertAttributes(view, &batch, response.Value)
	return 0
}

// readValue executes a read of a variable-size value of an inode.
func (t *Tables) readValue(view ReadView, caller *pb.Credentials, read *pb.Read, response *pb.Response) syscall.Errno {
	attributes, found := t.findInode(view, read)
	if !found {
		return syscall.ESTALE
	}
	switch read.Kind {
	case pb.ReadKind_READ_KIND_READ_LINK:
		response.Value, found = t.appendValue(response.Value, read.Inode, valueSymlinkTarget, nil)
		return errnoUnless(found, syscall.EINVAL)
	case pb.ReadKind_READ_KIND_GET_LAYOUT:
		response.Value, _ = t.appendValue(response.Value, read.Inode, valueLayout, nil)
		return 0
	case pb.ReadKind_READ_KIND_GET_XATTR:
		if isACLRead(string(read.Path)) {
			return t.readACL(&attributes, string(read.Path), response)
		}
		if errno := getFirstErrno(validateXattrName(read.Path), checkXattrAccess(&attributes, caller, read.Path, inode.PermissionRead)); errno != 0 {
			return errno
		}
		response.Value, found = t.appendValue(response.Value, read.Inode, valueXattr, read.Path)
		return errnoUnless(found, syscall.ENODATA)
	case pb.ReadKind_READ_KIND_LIST_XATTRS:
		response.Value = t.appendXattrNames(t.appendACLNames(response.Value, &attributes), read.Inode, func(name []byte) bool { return isXattrListed(caller, name) })
		return 0
	default:
		return syscall.EOPNOTSUPP
	}
}
