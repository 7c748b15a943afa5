package client

import (
	"io/fs"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// RootInode is the inode number of the root directory of every file system.
const RootInode uint64 = inode.Root

// Attributes are the fields of stat(2): Mode (a Unix mode, with the type bits), UID, GID, LinkCount,
// Size, Device, Parent (of a directory), AccessTime, ModifyTime and ChangeTime (nanoseconds since the
// Unix epoch), HasLayout and HasXattrs.
type Attributes = inode.Attributes

// Credentials identify the caller for permission checks. The zero value is root.
type Credentials struct {
	UID uint32
	GID uint32
	// Groups are the supplementary groups. The client keeps the slice, so do not modify it.
	Groups []uint32
}

// FileInfo describes an inode. It implements [fs.FileInfo].
type FileInfo struct {
	Inode      uint64
	Attributes Attributes
	// Contents is nil unless the call has asked for it; see [FileSystem.WithContents] and [FieldExtents].
	Contents *ContentsView
	name     string
}

// Name returns the last component of the path that was used to reach the inode.
func (i FileInfo) Name() string { return i.name }

// Size returns the size in bytes.
func (i FileInfo) Size() int64 { return int64(i.Attributes.Size) }

// Mode returns the type and the permission bits.
func (i FileInfo) Mode() fs.FileMode { return toFileMode(i.Attributes.Mode) }

// ModTime returns the modification time.
func (i FileInfo) ModTime() time.Time { return time.Unix(0, i.Attributes.ModifyTime) }

// IsDir reports whether the inode is a directory.
func (i FileInfo) IsDir() bool { return i.Attributes.IsDirectory() }

// Sys returns the [Attributes].
func (i FileInfo) Sys() any { return i.Attributes }

// DirEntry is one entry of a directory. It implements [fs.DirEntry].
type DirEntry struct {
	Inode uint64
	// Attributes holds only the type bits of Mode unless HasAttributes is set.
	Attributes    Attributes
	HasAttributes bool
	// Contents is that of [FileInfo]. A listing never sets it.
	Contents *ContentsView
	name     string
}

// Name returns the name of the entry.
func (e DirEntry) Name() string { return e.name }

// IsDir reports whether the entry is a directory.
func (e DirEntry) IsDir() bool { return e.Attributes.IsDirectory() }

// Type returns the type bits of the mode.
func (e DirEntry) Type() fs.FileMode { return toFileMode(e.Attributes.Mode).Type() }

// Info returns the attributes as of the listing, as a [FileInfo]. It sends no request, and fails with
// [ErrNoAttributes] unless HasAttributes is set.
func (e DirEntry) Info() (fs.FileInfo, error) {
	if !e.HasAttributes {
		return nil, &fs.PathError{Op: "stat", Path: e.name, Err: ErrNoAttributes}
	}
	return e.getFileInfo(), nil
}

func (e DirEntry) getFileInfo() FileInfo {
	return FileInfo{Inode: e.Inode, Attributes: e.Attributes, Contents: e.Contents, name: e.name}
}

// Field is a set of the fields of an [AttributeChange].
type Field uint32

// The fields of an [AttributeChange].
const (
	FieldMode       = Field(pb.AttributeField_ATTRIBUTE_FIELD_MODE)
	FieldUID        = Field(pb.AttributeField_ATTRIBUTE_FIELD_UID)
	FieldGID        = Field(pb.AttributeField_ATTRIBUTE_FIELD_GID)
	FieldSize       = Field(pb.AttributeField_ATTRIBUTE_FIELD_SIZE)
	FieldAccessTime = Field(pb.AttributeField_ATTRIBUTE_FIELD_ACCESS_TIME)
	FieldModifyTime = Field(pb.AttributeField_ATTRIBUTE_FIELD_MODIFY_TIME)
	FieldLayout     = Field(pb.AttributeField_ATTRIBUTE_FIELD_LAYOUT)
	// FieldAccessTimeNow and FieldModifyTimeNow set a time to that of the server.
	FieldAccessTimeNow = Field(pb.AttributeField_ATTRIBUTE_FIELD_ACCESS_TIME_NOW)
	FieldModifyTimeNow = Field(pb.AttributeField_ATTRIBUTE_FIELD_MODIFY_TIME_NOW)
	// FieldOpenForWrite states that the caller has the file open for writing, so that a change of the
	// size, the layout, or the times to now needs no write permission, as with ftruncate(2).
	FieldOpenForWrite = Field(pb.AttributeField_ATTRIBUTE_FIELD_OPEN_FOR_WRITE)
)

// AttributeChange sets the attributes that Fields selects, atomically.
type AttributeChange struct {
	Fields Field
	// Mode holds Unix permission bits, with the set-user-ID, set-group-ID and sticky bits.
	Mode       uint32
	UID        uint32
	GID        uint32
	Size       uint64
	AccessTime time.Time
	ModifyTime time.Time
	// Layout is opaque to rangefs: a data layer records in it where the contents are.
	Layout []byte
	// ExpectedChangeTime, unless it is zero, makes the change fail with EUCLEAN if Attributes.ChangeTime differs. A data
	// layer fences its delayed requests with it. It is ignored in a creation.
	ExpectedChangeTime int64
	// ExpectedModifyTime is the same for Attributes.ModifyTime, which fewer calls change.
	ExpectedModifyTime int64
	// Tolerance, unless it is nil, admits the change although these times or ExtentChange.ExpectedVersion differ. Turn, in an
	// ExtentChange, asks the package contents of other clients to delay their changes of the file until the next version, or for
	// about that time. Neither has an effect before cluster version 4.
	Tolerance *ContentsTolerance
	Turn      time.Duration
}

// ContentsTolerance names the part of a ContentsView on which a change depends.
type ContentsTolerance struct {
	// TruncationID and ExtentsDigest are for ExtentWrite and ExtentAppend. The digest is the sum of Extent.Hash of the extents
	// that the change replaces, each limited to one written range.
	TruncationID  uint32
	ExtentsDigest uint64
	// Version is for a change of attributes.
	Version uint64
}

// Node describes an inode to create.
type Node struct {
	// Mode is a Unix mode. Without type bits the inode is a regular file. Only the umask of [FileSystem.WithUmask] applies.
	Mode uint32
	// Device is the device number of a device file.
	Device uint64
	// Target is the target of a symbolic link.
	Target string
	// Initial is applied in the same atomic step as the creation.
	Initial AttributeChange
}

// RenameOptions modify [FileSystem.RenameAt].
type RenameOptions struct {
	// NoReplace fails with EEXIST if the new name exists, as RENAME_NOREPLACE does.
	NoReplace bool
	// Exchange swaps the two names, as RENAME_EXCHANGE does.
	Exchange bool
	// RetainInode, if it is the inode that the rename replaces, is retained as by
	// [FileSystem.UnlinkAndRetain].
	RetainInode uint64
	// ExpectedInode is expectedNumber of [FileSystem.UnlinkExpected], for the inode that the rename replaces.
	ExpectedInode uint64
}

// XattrFlags modify [FileSystem.SetXattr]. The values are those of setxattr(2).
type XattrFlags uint32

const (
	// XattrCreate fails with EEXIST if the attribute exists.
	XattrCreate XattrFlags = 1
	// XattrReplace fails with ENODATA if the attribute does not exist.
	XattrReplace XattrFlags = 2
)

// ListOptions select the entries of a listing, which is sorted by name.
type ListOptions struct {
	// After is the name after which the listing starts. It need not exist.
	After string
	// Limit bounds the entries of one page. The default is 1,000 and the maximum 4,096.
	Limit int
	// NamesOnly omits the attributes, which makes the listing cheaper.
	NamesOnly bool
	// IncludesUncheckedNames is for "rangefs fsck". The listing does not wait for the check after a recovery, and so
	// can hold the former name of a directory.
	IncludesUncheckedNames bool
	// Buffer, if not nil, is overwritten with the entries of each page, which saves their allocation.
	Buffer []DirEntry
}

// Page is one page of a listing. It never holds "." or "..".
type Page struct {
	// Directory is the inode number of the listed directory.
	Directory uint64
	Entries   []DirEntry
	// HasMore is set if entries follow. Pass Next as ListOptions.After to get them.
	HasMore bool
	Next    string
}

// DeletedInode is an inode with a layout that was deleted, and whose contents a data layer can free.
type DeletedInode struct {
	Inode  uint64
	Layout []byte
}

// Usage describes a file system, as of the last heartbeats of its servers.
type Usage struct {
	InodeCount uint64
	// InodeQuota is zero if there is none.
	InodeQuota uint64
	// MetadataBytes is the size of one replica of the metadata.
	MetadataBytes  uint64
	PartitionCount int
}

// CreateRequest is one element of [FileSystem.CreateBatch].
type CreateRequest struct {
	Path string
	Node Node
}

// Result is the result of one element of a batch.
type Result struct {
	Info FileInfo
	Err  error
}

// modeBits pairs each bit of a Unix mode that is not a permission or a type with its [fs.FileMode] bit.
var modeBits = [...]struct {
	unix uint32
	mode fs.FileMode
}{{syscall.S_ISUID, fs.ModeSetuid}, {syscall.S_ISGID, fs.ModeSetgid}, {syscall.S_ISVTX, fs.ModeSticky}}

func toFileMode(unixMode uint32) fs.FileMode {
	mode := fs.FileMode(unixMode).Perm()
	for _, bit := range modeBits {
		if unixMode&bit.unix != 0 {
			mode |= bit.mode
		}
	}
	switch inode.TypeOf(unixMode) {
	case inode.TypeDirectory:
		mode |= fs.ModeDir
	case inode.TypeSymlink:
		mode |= fs.ModeSymlink
	case inode.TypeFIFO:
		mode |= fs.ModeNamedPipe
	case inode.TypeSocket:
		mode |= fs.ModeSocket
	case inode.TypeBlockDevice:
		mode |= fs.ModeDevice
	case inode.TypeCharacterDevice:
		mode |= fs.ModeDevice | fs.ModeCharDevice
	}
	return mode
}

// ToUnixPermissions converts every bit of mode but the type, for [Node] and [AttributeChange].
func ToUnixPermissions(mode fs.FileMode) uint32 {
	unixMode := uint32(mode.Perm())
	for _, bit := range modeBits {
		if mode&bit.mode != 0 {
			unixMode |= bit.unix
		}
	}
	return unixMode
}
