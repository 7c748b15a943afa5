package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// isXattrSupported excludes the attributes of the data layer, and those that the kernel asks for before
// writes and ls(1) for each file. After EOPNOTSUPP, ls stops asking.
func (f *fileSystem) isXattrSupported(name string) bool {
	switch name {
	case enableWritesXattr, "security.capability", "security.selinux", inode.ACLSetXattr:
		return false
	case inode.AccessACLXattr, inode.DefaultACLXattr:
		return f.hasACLs
	}
	return !inode.IsUnlistedXattr(name) && !storage.IsReservedXattr(name)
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
	if name == inode.VolumeXattr {
		size, err := copyValue(destination, []byte(f.root.VolumeID()+" "+f.directory))
		return size, f.convertError(err)
	}
	if !f.isXattrSupported(name) && name != enableWritesXattr {
		f.recordCapabilityProbe(header.NodeId, name, len(destination))
		return 0, fuse.ENOTSUP
	}
	if inode.IsACLXattr(name) {
		size, err := f.getACL(interrupt, header, name, destination)
		return size, f.convertError(err)
	}
	status = f.serve(interrupt, header, func(c call) error {
		var value []byte
		var err error
		if name == enableWritesXattr {
			value, err = f.readEnableWrites(c)
		} else {
			err = f.readXattrs(c, header.NodeId, func(source *client.FileSystem, number uint64) (err error) {
				value, err = source.GetXattrAt(c.ctx, number, "", name)
				return err
			})
		}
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
		err := f.readXattrs(c, header.NodeId, func(source *client.FileSystem, number uint64) (err error) {
			names, err = source.ListXattrsAt(c.ctx, number, "")
			return err
		})
		if err != nil {
			return err
		}
		var list []byte
		for _, name := range names {
			if f.isXattrSupported(name) {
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
	if !f.isXattrSupported(name) {
		return fuse.ENOTSUP
	}
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		if name == inode.AccessACLXattr && in.SetXAttrFlags&fuse.SETXATTR_ACL_KILL_SGID != 0 {
			c.caller = c.caller.assumeGroups() // The caller is not in the group of the inode.
		}
		return f.changeXattrs(c, in.NodeId, name, func(number uint64) error {
			return c.caller.SetXattrAt(c.ctx, number, "", name, value, client.XattrFlags(in.Flags))
		})
	})
}

// RemoveXAttr implements fuse.RawFileSystem.
func (f *fileSystem) RemoveXAttr(interrupt <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	if !f.isXattrSupported(name) {
		if file := f.files.find(header.NodeId); file != nil { // See endReturnedAppend.
			file.endSplitAppend(file.splitAppend.Load())
		}
		return fuse.ENOTSUP
	}
	return f.serve(interrupt, header, func(c call) error {
		return f.changeXattrs(c, header.NodeId, name, func(number uint64) error { return c.caller.RemoveXattrAt(c.ctx, number, "", name) })
	})
}

// readXattrs also finds a removed file, whose last state was current during a call by path.
func (f *fileSystem) readXattrs(c call, number uint64, read func(source *client.FileSystem, number uint64) error) error {
	return f.applyToInode(c, number, func(number uint64) error { return read(c.caller.WithRemovedInodes(), number) })
}

// changeXattrs commits first, since an attribute can be the checksum of the contents, or say that they are complete.
func (f *fileSystem) changeXattrs(c call, number uint64, name string, change func(number uint64) error) error {
	if inode.IsACLXattr(name) {
		defer f.updateACLs(c.nodeID, (*aclState).markUncertain)
	}
	if err := f.commitInode(c.ctx, number); err != nil {
		return err
	}
	return f.applyToInode(c, number, change)
}
