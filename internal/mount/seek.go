package mount

import (
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Lseek implements fuse.RawFileSystem, for SEEK_DATA and SEEK_HOLE.
func (f *fileSystem) Lseek(interrupt <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		attributes, err := f.fetchAttributes(c.ctx, in.NodeId)
		if attributes, err = f.recoverDeleted(in.NodeId, attributes, err); err != nil {
			return err
		}
		if in.Offset >= attributes.Size {
			return syscall.ENXIO
		}
		offset, err := f.seekContents(f.files.find(in.NodeId), in, attributes.Size)
		if err == nil && in.Whence == unix.SEEK_DATA && offset >= attributes.Size {
			return syscall.ENXIO
		}
		out.Offset = min(offset, attributes.Size)
		return err
	})
}

// seekContents reports only the holes of a readable content file that no unwritten page of a mapping can fill.
func (f *fileSystem) seekContents(file *openFile, in *fuse.LseekIn, size uint64) (uint64, error) {
	content := file.contents.Load()
	if content == nil || file.wasWritable.Load() && file.hasCachedPages.Load() {
		if in.Whence == unix.SEEK_DATA {
			return in.Offset, nil
		}
		return size, nil
	}
	if err := f.store.CheckRollback(); err != nil {
		return 0, err
	}
	offset, err := content.FindExtent(in.Offset, int(in.Whence))
	if errors.Is(err, syscall.ENXIO) && in.Whence == unix.SEEK_HOLE {
		return in.Offset, nil // The content file is shorter than size.
	}
	return offset, err
}
