package mount

import (
	"cmp"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/mount/contents"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// isXattrSupported excludes the attributes of the data layer, and those that the kernel asks for before
// writes and ls(1) for each file. After EOPNOTSUPP, ls stops asking.
func isXattrSupported(name string) bool {
	switch name {
	case contents.StoreIDXattr, contents.ClaimXattr, contents.ClockXattr, contents.RestoresXattr, readOnlyXattr,
		"security.capability", "security.selinux", "system.posix_acl_access", "system.posix_acl_default":
		return false
	}
	return !inode.IsUnlistedXattr(name)
}

// copyValue returns the size of value even if it does not fit, which go-fuse needs for a size query.
func copyValue(destination, value []byte) (uint32, error) {
	if copy(destination, value) < len(value) {
		return uint32(len(value)), syscall.ERANGE
	}
	return uint32(len(value)), nil
}

// GetXAttr implements fuse.RawFileSystem.
func (f *fileSystem) GetXAttr(interrupt <-chan struct{}, header *fuse.InHeader, name string, destination []byte) (size uint32, status fuse.Status) {
	if name == readOnlyXattr && f.hasStartedReadOnly {
		return 0, fuse.OK
	}
	if !isXattrSupported(name) {
		f.recordCapabilityProbe(header, name, len(destination))
		return 0, fuse.ENOTSUP
	}
	status = f.serve(interrupt, header, func(c call) error {
		var value []byte
		err := f.applyToXattrs(c, header.NodeId, func(number uint64, file *openFile) (err error) {
			value, err = c.caller.GetXattrAt(c.ctx, number, "", name)
			if !strings.HasPrefix(name, "trusted.") || header.Uid == 0 { // Other users get ENODATA for such a name.
				file.recordXattr(name, value, err)
			}
			return err
		}, func(xattrs *namespace.XattrSet) (errno syscall.Errno) {
			value, errno = xattrs.GetValue(name)
			return errno
		})
		if err == nil {
			size, err = copyValue(destination, value)
		}
		return err
	})
	return size, status
}

// ListXAttr implements fuse.RawFileSystem.
func (f *fileSystem) ListXAttr(interrupt <-chan struct{}, header *fuse.InHeader, destination []byte) (size uint32, status fuse.Status) {
	status = f.serve(interrupt, header, func(c call) error {
		var names []string
		err := f.applyToXattrs(c, header.NodeId, func(number uint64, file *openFile) (err error) {
			if names, err = c.caller.ListXattrsAt(c.ctx, number, ""); err == nil && file != nil {
				err = f.copyXattrs(c.ctx, file)
			}
			return err
		}, func(xattrs *namespace.XattrSet) syscall.Errno {
			names = xattrs.ListNames()
			return 0
		})
		if err != nil {
			return err
		}
		var list []byte
		for _, name := range names {
			if isXattrSupported(name) {
				list = append(append(list, name...), 0)
			}
		}
		size, err = copyValue(destination, list)
		return err
	})
	return size, status
}

// SetXAttr implements fuse.RawFileSystem.
func (f *fileSystem) SetXAttr(interrupt <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	if !isXattrSupported(name) {
		return fuse.ENOTSUP
	}
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		return f.applyToXattrs(c, in.NodeId, func(number uint64, file *openFile) error {
			err := c.caller.SetXattrAt(c.ctx, number, "", name, value, client.XattrFlags(in.Flags))
			file.recordXattr(name, value, err)
			return err
		}, func(xattrs *namespace.XattrSet) syscall.Errno { return xattrs.SetValue(name, value, in.Flags) })
	})
}

// RemoveXAttr implements fuse.RawFileSystem.
func (f *fileSystem) RemoveXAttr(interrupt <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	// An operator removes RestoresXattr to read the contents from after a restored dump.
	if !isXattrSupported(name) && name != contents.RestoresXattr {
		return fuse.ENOTSUP
	}
	return f.serve(interrupt, header, func(c call) error {
		return f.applyToXattrs(c, header.NodeId, func(number uint64, file *openFile) error {
			err := c.caller.RemoveXattrAt(c.ctx, number, "", name)
			file.recordXattr(name, nil, cmp.Or(err, error(syscall.ENODATA)))
			return err
		}, func(xattrs *namespace.XattrSet) syscall.Errno { return xattrs.RemoveValue(name) })
	})
}
