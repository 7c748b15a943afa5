package client

import (
	"context"
	"errors"
	"path"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// Stat returns the attributes of path, following a symbolic link.
func (f *FileSystem) Stat(ctx context.Context, path string) (FileInfo, error) {
	return f.StatAt(ctx, getStart(path), path)
}

// StatAt is [FileSystem.Stat] relative to directory.
func (f *FileSystem) StatAt(ctx context.Context, directory uint64, path string) (FileInfo, error) {
	o := f.newOperation(ctx)
	entry, err := o.stat(directory, path, followSymlink)
	return newFileInfo(path, entry, err), wrapPathError("stat", path, err)
}

// Lstat returns the attributes of path, which may be a symbolic link.
func (f *FileSystem) Lstat(ctx context.Context, path string) (FileInfo, error) {
	return f.LstatAt(ctx, getStart(path), path)
}

// LstatAt is [FileSystem.Lstat] relative to directory.
func (f *FileSystem) LstatAt(ctx context.Context, directory uint64, path string) (FileInfo, error) {
	o := f.newOperation(ctx)
	entry, err := o.stat(directory, path, keepSymlink)
	return newFileInfo(path, entry, err), wrapPathError("lstat", path, err)
}

// LookupAt is [FileSystem.LstatAt], except that the result for a directory may lack attributes. It does not ask
// the partition of that directory.
//
// If the name has lost its inode, the error is ESTALE, and the result has the number and the type.
func (f *FileSystem) LookupAt(ctx context.Context, directory uint64, relativePath string) (DirEntry, error) {
	o := f.newOperation(ctx)
	var result DirEntry
	err := o.applyToInode(directory, relativePath, keepSymlink, func(entry resolvedInode) (err error) {
		if result = entry.DirEntry; !entry.IsDir() {
			if result, err = o.ensureAttributes(entry); err != nil {
				result = entry.DirEntry
			}
		}
		return err
	})
	if err != nil && (result.Inode == 0 || !errors.Is(err, syscall.ESTALE)) {
		return DirEntry{}, wrapPathError("lookup", relativePath, err)
	}
	result.name = path.Base(relativePath)
	return result, wrapPathError("lookup", relativePath, err)
}

func (o *operation) stat(directory uint64, path string, policy symlinkPolicy) (result DirEntry, err error) {
	err = o.applyToInode(directory, path, policy|hintLastDirectory, func(entry resolvedInode) (err error) {
		result, err = o.ensureAttributes(entry)
		return err
	})
	return result, err
}

// ensureAttributes fetches the attributes of entry if it has none.
func (o *operation) ensureAttributes(entry resolvedInode) (DirEntry, error) {
	if entry.HasAttributes {
		return entry.DirEntry, nil
	}
	x := o.client.acquireExchange()
	defer o.client.releaseExchange(x)
	x.setInodeRead(pb.ReadKind_READ_KIND_GET_ATTRIBUTES, entry, "")
	result, err := o.executeForEntry(x, entry.Inode)
	err = o.readBeforeDeletion(pb.ReadKind_READ_KIND_GET_ATTRIBUTES, entry, err, func(x *exchange) (err error) {
		result, err = x.decodeEntry(entry.Inode)
		return err
	})
	return result, err
}

// Readlink returns the target of a symbolic link.
func (f *FileSystem) Readlink(ctx context.Context, path string) (string, error) {
	return f.ReadlinkAt(ctx, getStart(path), path)
}

// ReadlinkAt is [FileSystem.Readlink] relative to directory.
func (f *FileSystem) ReadlinkAt(ctx context.Context, directory uint64, path string) (string, error) {
	o := f.newOperation(ctx)
	var target []byte
	err := o.applyToInode(directory, path, keepSymlink, func(entry resolvedInode) (err error) {
		if path != "" && entry.Attributes.Type() != inode.TypeSymlink {
			return syscall.EINVAL
		}
		if target = o.entryTarget; len(target) == 0 {
			target, err = o.readTarget(entry)
		}
		return err
	})
	return string(target), wrapPathError("readlink", path, err)
}
