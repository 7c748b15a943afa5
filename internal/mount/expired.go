package mount

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// The servers cannot tell a paused mount from a crashed one, and delete the unlinked inodes of both. The pin of a paused
// mount keeps the content file, so it continues with its own copy of the inode. See journal/bug-paused-mount-loses-unlinked-file.md.

// inodeCopy is the last known state of a file whose last name this mount has removed.
type inodeCopy struct {
	attributes client.Attributes
	// storedSize is the size of the content file, up to attributes.Size.
	storedSize uint64
}

// removeLastLink copies the inode of a locked, open file, and calls mutate with its number.
func (f *fileSystem) removeLastLink(ctx context.Context, file *openFile, hasXattrs bool, mutate func(retainedNumber uint64) error) error {
	file.xattrCopy = map[string][]byte{}
	err := f.copyInode(ctx, file)
	if err == nil && hasXattrs {
		err = ignoreStale(f.copyXattrs(ctx, file))
	}
	if err == nil {
		file.isRetained.Store(true)
		err = mutate(file.number)
	}
	if err != nil {
		file.inodeCopy, file.xattrCopy = nil, nil
	}
	return err
}

// copyInode precedes the removal of the last name of a locked, open file. It reports only a timeout.
func (f *fileSystem) copyInode(ctx context.Context, file *openFile) error {
	if f.store == nil {
		return nil
	}
	var discarded client.ByteRange
	var err error
	if file.hadWriter.Load() {
		_, err = f.ensureContents(ctx, file)
	}
	if err == nil {
		discarded, err = f.root.GetDiscarded(ctx, file.number)
	}
	if err == nil && discarded.IsEmpty() {
		file.inodeCopy = &inodeCopy{}
		_, err = f.statLocked(ctx, file)
	}
	if err != nil {
		file.inodeCopy = nil
	}
	if errors.Is(err, client.ErrUnavailable) {
		return err
	}
	return nil
}

// statLocked reads the inode of a locked file, or its copy after it has expired.
func (f *fileSystem) statLocked(ctx context.Context, file *openFile) (client.FileInfo, error) {
	info, err := f.root.LstatAt(ctx, file.number, "")
	if err == nil {
		file.updateCopy(info.Attributes)
	} else if err = f.ignoreExpiry(ctx, file, err); err == nil {
		info.Attributes = file.inodeCopy.attributes
	}
	return info, err
}

// changeLocked is statLocked for a change.
func (f *fileSystem) changeLocked(ctx context.Context, caller *caller, file *openFile, change client.AttributeChange) (client.FileInfo, error) {
	info, err := caller.LsetAttrAt(ctx, file.number, "", change)
	if err != nil {
		if err = f.ignoreExpiry(ctx, file, err); err == nil {
			info.Attributes, err = applyChange(file.inodeCopy.attributes, caller, change)
		}
	}
	if err == nil {
		file.updateCopy(info.Attributes)
	}
	return info, err
}

// statInode is statLocked for an inode that the caller has not locked.
func (f *fileSystem) statInode(ctx context.Context, number uint64) (client.FileInfo, error) {
	info, err := f.root.LstatAt(ctx, number, "")
	if errors.Is(err, syscall.ESTALE) && f.files.isRetained(number) {
		err = f.lockFile(ctx, number, func(file *openFile) (err error) {
			info, err = f.statLocked(ctx, file)
			return err
		})
	}
	return info, err
}

// changeInode is changeLocked for an inode that the caller has not locked.
func (f *fileSystem) changeInode(c call, number uint64, change client.AttributeChange) (info client.FileInfo, err error) {
	if !f.files.isRetained(number) {
		return c.caller.LsetAttrAt(c.ctx, number, "", change)
	}
	err = f.lockFile(c.ctx, number, func(file *openFile) (err error) {
		info, err = f.changeLocked(c.ctx, c.caller, file, change)
		return err
	})
	return info, err
}

func (t *fileTable) isRetained(number uint64) bool {
	file := t.find(number)
	return file != nil && file.isRetained.Load()
}

func (file *openFile) updateCopy(attributes client.Attributes) {
	if file.inodeCopy != nil {
		var storedSize uint64
		if content := file.contents.Load(); content != nil {
			storedSize, _ = content.GetSize() // A failure only weakens the test for a truncation in ignoreExpiry.
		}
		file.inodeCopy = newInodeCopy(attributes, storedSize)
	}
}

func newInodeCopy(attributes client.Attributes, storedSize uint64) *inodeCopy {
	attributes.LinkCount, attributes.HasXattrs = 0, false
	return &inodeCopy{attributes, min(storedSize, attributes.Size)}
}

// ignoreExpiry returns nil for an ESTALE of a locked file whose copy can replace its inode. It cannot if another mount has
// changed the size unseen, or if the file system was deleted, since a restored one may own the content file.
func (f *fileSystem) ignoreExpiry(ctx context.Context, file *openFile, err error) error {
	if !errors.Is(err, syscall.ESTALE) || file.inodeCopy == nil {
		return err
	}
	if last := file.lastAttributes.Load(); last != nil && last.ChangeTime > file.inodeCopy.attributes.ChangeTime {
		file.inodeCopy = newInodeCopy(*last, file.inodeCopy.storedSize)
	}
	if content := file.contents.Load(); content == nil {
		if file.inodeCopy.attributes.HasLayout || !f.store.IsUnwritten(file.number) {
			return err
		}
	} else if storedSize, sizeError := content.GetSize(); sizeError != nil ||
		storedSize < max(file.inodeCopy.storedSize, file.writtenEnd) || storedSize > max(file.inodeCopy.attributes.Size, file.writtenEnd) {
		return err
	}
	_, _, err = f.root.PeekDirectory(ctx, client.RootInode)
	return err
}

func applyChange(attributes client.Attributes, caller *caller, change client.AttributeChange) (client.Attributes, error) {
	errno := namespace.ApplyAttributeChange(&attributes, &pb.AttributeChange{
		Fields: uint32(change.Fields), Mode: change.Mode, Uid: change.UID, Gid: change.GID, Size: change.Size, Layout: change.Layout,
		AccessTime: change.AccessTime.UnixNano(), ModifyTime: change.ModifyTime.UnixNano(),
	}, caller.encodeCredentials(), time.Now().UnixNano())
	if errno != 0 {
		return attributes, errno
	}
	return attributes, nil
}
