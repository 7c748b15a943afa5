package client

import (
	"context"
	"errors"
	"io/fs"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// SetAttr changes the attributes of path atomically, following a symbolic link, and returns the result.
func (f *FileSystem) SetAttr(ctx context.Context, path string, change AttributeChange) (FileInfo, error) {
	return f.SetAttrAt(ctx, getStart(path), path, change)
}

// SetAttrAt is [FileSystem.SetAttr] relative to directory.
func (f *FileSystem) SetAttrAt(ctx context.Context, directory uint64, path string, change AttributeChange) (FileInfo, error) {
	return f.setAttributes(ctx, "setattr", directory, path, followSymlink, &change)
}

// LsetAttr is [FileSystem.SetAttr], except that it changes a symbolic link itself.
func (f *FileSystem) LsetAttr(ctx context.Context, path string, change AttributeChange) (FileInfo, error) {
	return f.LsetAttrAt(ctx, getStart(path), path, change)
}

// LsetAttrAt is [FileSystem.LsetAttr] relative to directory.
func (f *FileSystem) LsetAttrAt(ctx context.Context, directory uint64, path string, change AttributeChange) (FileInfo, error) {
	return f.setAttributes(ctx, "lsetattr", directory, path, keepSymlink, &change)
}

// Chmod sets the permission bits and the set-user-ID, set-group-ID and sticky bits.
func (f *FileSystem) Chmod(ctx context.Context, path string, permissions fs.FileMode) error {
	return f.changePath(ctx, "chmod", path, &AttributeChange{Fields: FieldMode, Mode: ToUnixPermissions(permissions)})
}

// Chown sets the owner and the group. A value of -1 leaves that one unchanged.
func (f *FileSystem) Chown(ctx context.Context, path string, uid, gid int) error {
	var change AttributeChange
	if uid != -1 {
		change.Fields, change.UID = change.Fields|FieldUID, uint32(uid)
	}
	if gid != -1 {
		change.Fields, change.GID = change.Fields|FieldGID, uint32(gid)
	}
	return f.changePath(ctx, "chown", path, &change)
}

// Chtimes sets the access and modification times. A zero time leaves that one unchanged.
func (f *FileSystem) Chtimes(ctx context.Context, path string, accessTime, modifyTime time.Time) error {
	change := AttributeChange{AccessTime: accessTime, ModifyTime: modifyTime}
	if !accessTime.IsZero() {
		change.Fields |= FieldAccessTime
	}
	if !modifyTime.IsZero() {
		change.Fields |= FieldModifyTime
	}
	return f.changePath(ctx, "chtimes", path, &change)
}

// Truncate sets the size of a regular file.
func (f *FileSystem) Truncate(ctx context.Context, path string, size int64) error {
	if size < 0 {
		return wrapPathError("truncate", path, syscall.EINVAL)
	}
	return f.changePath(ctx, "truncate", path, &AttributeChange{Fields: FieldSize, Size: uint64(size)})
}

func (f *FileSystem) changePath(ctx context.Context, operationName, path string, change *AttributeChange) error {
	_, err := f.setAttributes(ctx, operationName, getStart(path), path, followSymlink, change)
	return err
}

func (f *FileSystem) setAttributes(ctx context.Context, operationName string, directory uint64, path string, policy symlinkPolicy, change *AttributeChange) (FileInfo, error) {
	o := f.newOperation(ctx)
	var result DirEntry
	err := o.runWithHints(func() (err error) {
		result, err = o.changeByName(directory, path, change)
		return err
	})
	if errors.Is(err, errIndirect) {
		err = o.applyToInode(directory, path, policy, func(entry resolvedInode) (err error) {
			result, err = o.sendChange(entry, "", change)
			return err
		})
	}
	return newFileInfo(path, result, err), wrapPathError(operationName, path, err)
}

// changeByName saves the lookup of the last component. It returns errIndirect if that is needed after all.
func (o *operation) changeByName(directory uint64, path string, change *AttributeChange) (DirEntry, error) {
	if path == "" {
		return DirEntry{}, errIndirect
	}
	last, err := o.resolveParent(directory, path)
	if err != nil {
		return DirEntry{}, err
	}
	if found, exists := o.hints.find(last.directory, last.name); !last.isOrdinary() || exists && !o.isInSamePartition(last.directory, found.child) {
		o.edges = assumedEdges{} // The caller resolves the path again.
		return DirEntry{}, errIndirect
	}
	return o.sendChange(newNumberedInode(last.directory), last.name, change)
}

func (o *operation) isInSamePartition(first, second uint64) bool {
	route := o.route.Load()
	return route.Lookup(first) == route.Lookup(second)
}

func (o *operation) sendChange(target resolvedInode, name string, change *AttributeChange) (DirEntry, error) {
	x := o.client.acquireExchange()
	defer o.client.releaseExchange(x)
	x.setInodeMutation(pb.MutationKind_MUTATION_KIND_SET_ATTRIBUTES, target, name)
	if err := x.setChange(change); err != nil {
		return DirEntry{}, err
	}
	return o.executeForEntry(x, target.Inode)
}

// GetLayout returns the layout of path, which is empty until [FieldLayout] sets it.
func (f *FileSystem) GetLayout(ctx context.Context, path string) ([]byte, error) {
	return f.GetLayoutAt(ctx, getStart(path), path)
}

// GetLayoutAt is [FileSystem.GetLayout] relative to directory.
func (f *FileSystem) GetLayoutAt(ctx context.Context, directory uint64, path string) ([]byte, error) {
	layout, err := f.readValueAt(ctx, pb.ReadKind_READ_KIND_GET_LAYOUT, directory, path, "")
	return layout, wrapPathError("getlayout", path, err)
}

func (f *FileSystem) readValueAt(ctx context.Context, kind pb.ReadKind, directory uint64, path, name string) (value []byte, err error) {
	o := f.newOperation(ctx)
	err = o.applyToInode(directory, path, followSymlink|hintLastDirectory, func(entry resolvedInode) (err error) {
		value, err = o.readInodeValue(kind, entry, name)
		return err
	})
	return value, err
}
