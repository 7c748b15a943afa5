package client

import (
	"context"
	"strings"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// GetXattr returns the value of an extended attribute, or fails with ENODATA. Like the other calls on
// extended attributes, it follows a symbolic link; use the link's inode number to avoid that.
func (f *FileSystem) GetXattr(ctx context.Context, path, name string) ([]byte, error) {
	return f.GetXattrAt(ctx, getStart(path), path, name)
}

// GetXattrAt is [FileSystem.GetXattr] relative to directory.
func (f *FileSystem) GetXattrAt(ctx context.Context, directory uint64, path, name string) (value []byte, err error) {
	if err = checkXattr(name, nil); err == nil {
		value, err = f.readValueAt(ctx, pb.ReadKind_READ_KIND_GET_XATTR, directory, path, name)
	}
	return value, wrapPathError("getxattr", path, err)
}

// ListXattrs returns the names of the extended attributes.
func (f *FileSystem) ListXattrs(ctx context.Context, path string) ([]string, error) {
	return f.ListXattrsAt(ctx, getStart(path), path)
}

// ListXattrsAt is [FileSystem.ListXattrs] relative to directory.
func (f *FileSystem) ListXattrsAt(ctx context.Context, directory uint64, path string) ([]string, error) {
	names, err := f.readValueAt(ctx, pb.ReadKind_READ_KIND_LIST_XATTRS, directory, path, "")
	if len(names) == 0 {
		return nil, wrapPathError("listxattr", path, err)
	}
	return strings.Split(strings.TrimSuffix(string(names), "\x00"), "\x00"), nil
}

// SetXattr sets an extended attribute to a value of up to 64 KiB.
func (f *FileSystem) SetXattr(ctx context.Context, path, name string, value []byte, flags XattrFlags) error {
	return f.SetXattrAt(ctx, getStart(path), path, name, value, flags)
}

// SetXattrAt is [FileSystem.SetXattr] relative to directory.
func (f *FileSystem) SetXattrAt(ctx context.Context, directory uint64, path, name string, value []byte, flags XattrFlags) error {
	return wrapPathError("setxattr", path, f.mutateXattr(ctx, pb.MutationKind_MUTATION_KIND_SET_XATTR, directory, path, name, value, flags))
}

// RemoveXattr removes an extended attribute, or fails with ENODATA.
func (f *FileSystem) RemoveXattr(ctx context.Context, path, name string) error {
	return f.RemoveXattrAt(ctx, getStart(path), path, name)
}

// RemoveXattrAt is [FileSystem.RemoveXattr] relative to directory.
func (f *FileSystem) RemoveXattrAt(ctx context.Context, directory uint64, path, name string) error {
	return wrapPathError("removexattr", path, f.mutateXattr(ctx, pb.MutationKind_MUTATION_KIND_REMOVE_XATTR, directory, path, name, nil, 0))
}

func (f *FileSystem) mutateXattr(ctx context.Context, kind pb.MutationKind, directory uint64, path, name string, value []byte, flags XattrFlags) error {
	if err := checkXattr(name, value); err != nil {
		return err
	}
	o := f.newOperation(ctx)
	return o.applyToInode(directory, path, followSymlink, func(entry resolvedInode) error {
		x := o.client.acquireExchange()
		defer o.client.releaseExchange(x)
		mutation := x.setInodeMutation(kind, entry, name)
		mutation.Value, mutation.Flags = value, uint32(flags)
		return o.execute(x)
	})
}

// checkXattr keeps an oversized request off the wire.
func checkXattr(name string, value []byte) error {
	switch {
	case name == "" || len(name) > inode.MaxNameLength:
		return syscall.ERANGE
	case len(value) > inode.MaxValueLength:
		return syscall.E2BIG
	}
	return nil
}
