package mount

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
)

// The extended attributes of an unlinked file expire with its inode. See expired.go.

// copyXattrs gives the copy of a locked file the names that the servers have. It reads only the values of new names.
func (f *fileSystem) copyXattrs(ctx context.Context, file *openFile) error {
	names, err := f.root.ListXattrsAt(ctx, file.number, "")
	if err != nil {
		return err
	}
	slices.Sort(names)
	maps.DeleteFunc(file.xattrCopy, func(name string, _ []byte) bool {
		_, found := slices.BinarySearch(names, name)
		return !found
	})
	for _, name := range names {
		if _, found := file.xattrCopy[name]; !found && isXattrSupported(name) {
			value, err := f.root.GetXattrAt(ctx, file.number, "", name)
			if file.recordXattr(name, value, err); err != nil && !errors.Is(err, syscall.ENODATA) {
				return err
			}
		}
	}
	return nil
}

// recordXattr updates the copy of a locked file from the result of a read. file may be nil.
func (file *openFile) recordXattr(name string, value []byte, err error) {
	switch {
	case file == nil:
	case err == nil:
		file.xattrCopy[name] = bytes.Clone(value)
	case errors.Is(err, syscall.ENODATA):
		delete(file.xattrCopy, name)
	}
}

// applyToXattrs is applyToInode for a request on extended attributes. request receives the locked file if that has a copy
// of them, which it must update, and otherwise nil. Once the inode has expired, useCopy follows.
func (f *fileSystem) applyToXattrs(c call, number uint64, request func(number uint64, file *openFile) error, useCopy func(*namespace.XattrSet) syscall.Errno) error {
	return f.applyToInode(c, number, func(number uint64) error {
		if !f.files.isRetained(number) {
			return request(number, nil)
		}
		return f.lockFile(c.ctx, number, func(file *openFile) error {
			if file.xattrCopy == nil {
				return request(number, nil)
			}
			if err := request(number, file); !errors.Is(err, syscall.ESTALE) {
				return err
			}
			info, err := f.statLocked(c.ctx, file)
			attributes, err := f.recoverDeleted(number, info.Attributes, err)
			if err != nil {
				return err
			}
			if errno := useCopy(&namespace.XattrSet{Values: file.xattrCopy, Attributes: attributes, Caller: c.caller.encodeCredentials()}); errno != 0 {
				return errno
			}
			return nil
		})
	})
}
