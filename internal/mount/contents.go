package mount

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/contents"
)

const privilegeBits = syscall.S_ISUID | syscall.S_ISGID

// refuseContents returns the error of an operation that needs the data layer, on a mount without one.
func (f *fileSystem) refuseContents() error {
	f.noStoreWarning.Do(func() {
		f.logger.Error("a program accessed the contents of a file, which fails with EOPNOTSUPP: mount with --data-dir")
	})
	return syscall.EOPNOTSUPP
}

// prepareContents opens or revalidates the contents of a locked file that is being opened.
func (f *fileSystem) prepareContents(ctx context.Context, file *openFile, attributes *client.Attributes) error {
	file.hasPrivileges = attributes.Mode&privilegeBits != 0
	if !attributes.HasLayout || f.store == nil {
		return nil
	}
	file.hasLayout = true
	if attributes.HasXattrs {
		file.pendingDiscardChecks.Add(1)
	}
	var err error
	if content := file.contents.Load(); content != nil {
		err = content.Revalidate()
	} else {
		_, err = f.openContents(ctx, file)
	}
	// Each read and write reports a content file that is missing, so O_TRUNC can still replace it.
	if errors.Is(err, errContentsMissing) || errors.Is(err, syscall.ENOENT) {
		return nil
	}
	return err
}

var errContentsMissing = errors.New("the data directory has no content file")

// openContents returns the contents of a locked file that has a layout.
func (f *fileSystem) openContents(ctx context.Context, file *openFile) (*contents.File, error) {
	if content := file.contents.Load(); content != nil {
		return content, nil
	}
	content, err := f.store.Open(file.number)
	if errors.Is(err, syscall.ENOENT) {
		// The inode is stale if its contents were reclaimed.
		if _, err = f.root.LstatAt(ctx, file.number, ""); err == nil {
			err = fmt.Errorf("inode %d: %w", file.number, errContentsMissing)
		}
	}
	file.contents.Store(content)
	return content, err
}

// ensureContents returns the contents of a locked file, and gives it a layout if it has none.
func (f *fileSystem) ensureContents(ctx context.Context, file *openFile) (*contents.File, error) {
	if file.hasLayout {
		return f.openContents(ctx, file)
	}
	content, err := f.store.Initialize(ctx, f.root, file.number)
	if err != nil {
		return nil, err
	}
	_, err = f.root.LsetAttrAt(ctx, file.number, "", client.AttributeChange{Fields: client.FieldLayout, Layout: []byte(contents.Layout)})
	if err != nil {
		content.Close()
		if errors.Is(err, syscall.ESTALE) {
			_ = f.store.Remove(file.number) // An empty file that remains is harmless.
		}
		return nil, err
	}
	file.hasLayout = true
	file.contents.Store(content)
	return content, nil
}

// modifyContents applies a change, which returns the size that the file must have at least.
func (f *fileSystem) modifyContents(c call, number uint64, change func(*openFile, *contents.File) (end uint64, err error)) error {
	if f.store == nil {
		return f.refuseContents()
	}
	return f.lockFile(c.ctx, number, func(file *openFile) error {
		mayHaveDiscarded := file.hasLayout && !file.isDirty.Load()
		content, err := f.ensureContents(c.ctx, file)
		if err == nil && mayHaveDiscarded {
			err = f.eraseDiscarded(c.ctx, file)
		}
		if err != nil {
			return err
		}
		// The commit clears the set-user-ID and set-group-ID bits unless the writer is root.
		if !file.isDirty.Swap(true) || c.caller.identity.Uid != 0 {
			file.writer = c.caller
		}
		if file.hasPrivileges && c.caller.identity.Uid != 0 {
			// No other mount may execute the new contents with those bits.
			if _, _, err := f.commitFile(c.ctx, file); err != nil {
				return err
			}
			file.hasPrivileges = false
			file.isDirty.Store(true)
		}
		end, err := change(file, content)
		if err == nil {
			file.writtenEnd = max(file.writtenEnd, end)
		}
		return err
	})
}

// Write implements fuse.RawFileSystem.
func (f *fileSystem) Write(interrupt <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	return uint32(len(data)), f.serve(interrupt, &in.InHeader, func(c call) error {
		return f.modifyContents(c, in.NodeId, func(file *openFile, content *contents.File) (end uint64, err error) {
			offset := in.Offset
			if in.Fh&appendHandleBit != 0 && in.Flags&syscall.O_APPEND != 0 {
				if offset, err = f.findEnd(c.ctx, file); err != nil {
					return 0, err
				}
			}
			end = offset + uint64(len(data))
			if err := f.recordWrite(c.ctx, file, client.ByteRange{Start: offset, End: end}); err != nil {
				return 0, err
			}
			return end, content.WriteAt(data, offset)
		})
	})
}

// findEnd returns the offset of an append to a locked file. It asks the server once after each commit, so
// mounts that take turns under a lock do not overwrite each other.
func (f *fileSystem) findEnd(ctx context.Context, file *openFile) (uint64, error) {
	if !file.isEndKnown {
		info, err := f.root.LstatAt(ctx, file.number, "")
		if err != nil {
			return 0, err
		}
		file.writtenEnd, file.isEndKnown = max(file.writtenEnd, info.Attributes.Size), true
	}
	return file.writtenEnd, nil
}

// Fallocate implements fuse.RawFileSystem. The kernel passes only modes that move no data.
func (f *fileSystem) Fallocate(interrupt <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		end := in.Offset + in.Length
		if in.Mode&unix.FALLOC_FL_KEEP_SIZE != 0 {
			end = 0
		}
		return f.modifyContents(c, in.NodeId, func(_ *openFile, content *contents.File) (uint64, error) {
			return end, content.Allocate(in.Mode, in.Offset, in.Length)
		})
	})
}

// Read implements fuse.RawFileSystem.
func (f *fileSystem) Read(interrupt <-chan struct{}, in *fuse.ReadIn, buffer []byte) (result fuse.ReadResult, status fuse.Status) {
	status = f.serve(interrupt, &in.InHeader, func(c call) error {
		data, err := f.readContents(c.ctx, in, buffer[:in.Size])
		if err == nil {
			result = fuse.ReadResultData(data)
		}
		return err
	})
	return result, status
}

func (f *fileSystem) readContents(ctx context.Context, in *fuse.ReadIn, buffer []byte) ([]byte, error) {
	file := f.files.find(in.NodeId)
	content := file.contents.Load()
	// The kernel itself limits a buffered read to the size. It takes a short reply for a new size.
	if content == nil || in.Flags&syscall.O_DIRECT != 0 || in.Fh&appendHandleBit != 0 {
		attributes, err := f.fetchAttributes(ctx, in.NodeId)
		if err != nil {
			return nil, err
		}
		buffer = buffer[:min(uint64(len(buffer)), attributes.Size-min(attributes.Size, in.Offset))]
		switch {
		case !attributes.HasLayout:
			clear(buffer)
			return buffer, nil
		case f.store == nil:
			return nil, f.refuseContents()
		}
		if err := f.lockFile(ctx, in.NodeId, func(file *openFile) (err error) {
			if file.hasLayout = true; content == nil && attributes.HasXattrs {
				file.pendingDiscardChecks.Add(1)
			}
			content, err = f.openContents(ctx, file)
			return err
		}); err != nil {
			return nil, err
		}
	}
	discarded, err := f.getDiscarded(ctx, file)
	if err != nil {
		return nil, err
	}
	defer clearRange(buffer, in.Offset, discarded)
	storedCount, err := content.ReadAt(buffer, in.Offset)
	// The rest is a hole or past the end, unless the storage still has an old size of a file that another
	// host extends.
	if err == nil && storedCount < len(buffer) && content.Revalidate() == nil {
		_, err = content.ReadAt(buffer[storedCount:], in.Offset+uint64(storedCount))
	}
	return buffer, err
}

// Fsync implements fuse.RawFileSystem.
func (f *fileSystem) Fsync(interrupt <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		if content := f.files.find(in.NodeId).contents.Load(); content != nil {
			if err := content.Sync(); err != nil {
				return err
			}
		}
		_, _, err := f.commitInode(c.ctx, in.NodeId)
		return err
	})
}

// Ioctl implements fuse.RawFileSystem.
func (f *fileSystem) Ioctl(<-chan struct{}, *fuse.IoctlIn, []byte, *fuse.IoctlOut, []byte) fuse.Status {
	return fuse.Status(syscall.ENOTTY)
}
