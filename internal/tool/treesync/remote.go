package treesync

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/tool/treewalk"
)

// OpenRemote follows a symbolic link at treePath. Only its parent must exist. files has the contents of fileSystem, which are in
// storeDirectory unless that is empty. name is the FS of its paths in messages.
func OpenRemote(ctx context.Context, fileSystem *client.FileSystem, files *contents.FileSystem, storeDirectory, name, treePath string) (*Location, error) {
	parent := &remoteDirectory{fileSystem: fileSystem, files: files, path: name + ":", volume: volume{fileSystem.VolumeID(), name, storeDirectory}}
	l := &Location{root: &entry{parent: parent}, credentials: fileSystem.Credentials()}
	info, err := fileSystem.Stat(ctx, treePath)
	if err == nil {
		l.root.setInode(info.Inode, &info.Attributes)
	}
	if l.root.isDirectory() {
		parent.path += treePath
	} else if err == nil || errors.Is(err, syscall.ENOENT) {
		var parentPath string
		parentPath, l.root.name = path.Split(strings.TrimRight(treePath, "/"))
		info, err = fileSystem.Stat(ctx, parentPath)
		parent.number, parent.path = info.Inode, parent.path+parentPath
	}
	// Concurrent moves can show a cycle.
	for err == nil && !slices.Contains(l.lineage, identity{parent.volume, info.Inode}) {
		if l.lineage = append(l.lineage, identity{parent.volume, info.Inode}); info.Inode != client.RootInode {
			info, err = fileSystem.LstatAt(ctx, info.Attributes.Parent, "")
		}
	}
	if err != nil {
		return nil, treewalk.ReplacePath("open", name+":"+treePath, err)
	}
	return l, nil
}

func toTimespec(instant time.Time) unix.Timespec {
	return unix.Timespec{Sec: instant.Unix(), Nsec: int64(instant.Nanosecond())}
}

func (e *entry) setInode(number uint64, a *client.Attributes) {
	e.Stat_t = unix.Stat_t{
		Ino: number, Mode: a.Mode, Uid: a.UID, Gid: a.GID, Rdev: a.Device, Size: int64(a.Size),
		Atim: unix.NsecToTimespec(a.AccessTime), Mtim: unix.NsecToTimespec(a.ModifyTime), Ctim: unix.NsecToTimespec(a.ChangeTime),
	}
	e.linkCount, e.remote = uint64(a.LinkCount), *a
}

// remoteDirectory addresses inodes by number.
type remoteDirectory struct {
	fileSystem *client.FileSystem
	files      *contents.FileSystem
	number     uint64
	path       string
	volume     volume
}

func (d *remoteDirectory) getPath(name string) string { return treewalk.JoinPath(d.path, name) }

func (d *remoteDirectory) close() {}

func (d *remoteDirectory) getVolume(*entry) (volume, error) { return d.volume, nil }

func (d *remoteDirectory) listEntries(ctx context.Context) iter.Seq2[*entry, error] {
	return func(yield func(*entry, error) bool) {
		for page, err := range treewalk.ReadPages(ctx, d.fileSystem, d.number, client.ListOptions{}) {
			if err != nil {
				yield(nil, err)
				return
			}
			for index := range page {
				e := &entry{parent: d, name: page[index].Name()}
				if e.setInode(page[index].Inode, &page[index].Attributes); !yield(e, nil) {
					return
				}
			}
		}
	}
}

func (d *remoteDirectory) loadStatus(ctx context.Context, e *entry) error {
	info, err := d.fileSystem.LstatAt(ctx, e.Ino, "")
	if err == nil {
		e.setInode(info.Inode, &info.Attributes)
	}
	return err
}

func (d *remoteDirectory) openDirectory(_ context.Context, e *entry) (directory, error) {
	return &remoteDirectory{d.fileSystem, d.files, e.Ino, d.getPath(e.name), d.volume}, nil
}

func (d *remoteDirectory) openFile(ctx context.Context, e *entry) (readableFile, error) {
	return d.openInode(ctx, e, contents.OpenOptions{})
}

func (d *remoteDirectory) createFile(ctx context.Context, e *entry) (writableFile, error) {
	info, err := d.fileSystem.MknodAt(ctx, d.number, e.name, client.Node{Mode: e.Mode, Initial: client.AttributeChange{Fields: client.FieldExtents}})
	if err != nil {
		return nil, err
	}
	e.Ino = info.Inode
	return d.openInode(ctx, e, contents.OpenOptions{Flag: os.O_WRONLY, Info: &info, IsAuthorized: true})
}

func (d *remoteDirectory) openInode(ctx context.Context, e *entry, options contents.OpenOptions) (*remoteFile, error) {
	file, err := d.files.OpenInode(ctx, e.Ino, options)
	if err != nil {
		return nil, err
	}
	info := file.Info()
	e.setInode(e.Ino, &info.Attributes)
	return &remoteFile{file, info}, nil
}

func (d *remoteDirectory) hasContents(ctx context.Context, e *entry) (bool, error) {
	if e.Size == 0 || !e.remote.HasLayout {
		return true, nil
	}
	info, err := d.fileSystem.WithContents().LstatAt(ctx, e.Ino, "")
	return info.Contents != nil && info.Contents.Format != client.FormatForeign, err
}

func (d *remoteDirectory) readLink(ctx context.Context, e *entry) (string, error) {
	return d.fileSystem.ReadlinkAt(ctx, e.Ino, "")
}

func (d *remoteDirectory) readXattrs(ctx context.Context, e *entry) (map[string][]byte, error) {
	values, attributes := map[string][]byte{}, e.remote
	var names []string
	err := d.fileSystem.ResolveACLs(ctx, e.Ino, &attributes)
	for _, name := range [...]string{inode.AccessACLXattr, inode.DefaultACLXattr} {
		if acl := attributes.GetACL(name); acl != nil {
			values[name] = acl.Encode()
		}
	}
	if err == nil && attributes.HasXattrs {
		names, err = d.fileSystem.ListXattrsAt(ctx, e.Ino, "")
	}
	for _, name := range names {
		if err == nil && !inode.IsACLXattr(name) {
			values[name], err = d.fileSystem.GetXattrAt(ctx, e.Ino, "", name)
		}
	}
	return values, err
}

func (d *remoteDirectory) createNode(ctx context.Context, e *entry, linkTarget string) error {
	info, err := d.fileSystem.MknodAt(ctx, d.number, e.name, client.Node{Mode: e.Mode, Device: e.Rdev, Target: linkTarget})
	if err == nil {
		e.setInode(info.Inode, &info.Attributes)
	}
	return err
}

func (d *remoteDirectory) createLink(ctx context.Context, name string, existing *entry) error {
	_, err := d.fileSystem.LinkAt(ctx, existing.Ino, "", d.number, name)
	return err
}

func (d *remoteDirectory) setAttributes(ctx context.Context, e *entry, change client.AttributeChange) error {
	_, err := d.fileSystem.LsetAttrAt(ctx, e.Ino, "", change)
	return err
}

func (d *remoteDirectory) setXattr(ctx context.Context, e *entry, name string, value []byte) error {
	if value == nil {
		return d.fileSystem.RemoveXattrAt(ctx, e.Ino, "", name)
	}
	return d.fileSystem.SetXattrAt(ctx, e.Ino, "", name, value, 0)
}

func (d *remoteDirectory) renameEntry(ctx context.Context, name, newName string) error {
	return d.fileSystem.RenameAt(ctx, d.number, name, d.number, newName, client.RenameOptions{})
}

func (d *remoteDirectory) removeEntry(ctx context.Context, e *entry) error {
	if e.isDirectory() {
		return d.fileSystem.RmdirAt(ctx, d.number, e.name)
	}
	return d.fileSystem.UnlinkAt(ctx, d.number, e.name)
}

// remoteFile has the attributes of its open.
type remoteFile struct {
	*contents.File
	info client.FileInfo
}

func (f *remoteFile) hasHoles() bool {
	return f.info.Contents.Format != client.FormatForeign && f.info.Contents.AllocatedBytes < f.info.Attributes.Size
}

// changesUnnoticed holds for a content file, which a mount of an earlier release overwrites in place.
func (f *remoteFile) changesUnnoticed() bool {
	return f.info.Contents.Format == client.FormatContentFile
}

// isUnchanged needs no request, since every read of objects has the bytes of the view.
func (f *remoteFile) isUnchanged(context.Context) (bool, error) {
	return f.Info().Contents.Version == f.info.Contents.Version, nil
}

func (f *remoteFile) finish(ctx context.Context, size int64) (err error) {
	if f.Info().Size() < size {
		_, err = f.SetAttr(ctx, client.AttributeChange{Fields: client.FieldSize, Size: uint64(size)})
	}
	return cmp.Or(err, f.Sync(ctx))
}
