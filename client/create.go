package client

import (
	"context"
	"errors"
	"io/fs"
	"strings"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// Create creates an empty regular file. Like open(2) with O_CREAT and O_EXCL, it fails with EEXIST if
// path exists, even as a dangling symbolic link. Only the umask of [FileSystem.WithUmask] applies.
func (f *FileSystem) Create(ctx context.Context, path string, permissions fs.FileMode) (FileInfo, error) {
	return f.CreateAt(ctx, RootInode, path, permissions)
}

// CreateAt is [FileSystem.Create] relative to directory.
func (f *FileSystem) CreateAt(ctx context.Context, directory uint64, path string, permissions fs.FileMode) (FileInfo, error) {
	o := f.newOperation(ctx)
	var entry DirEntry
	var err error
	if strings.HasSuffix(path, "/") {
		err = o.refuseFileWithSlash(directory, path)
	} else {
		entry, err = o.create(directory, path, &Node{Mode: ToUnixPermissions(permissions)})
	}
	return newFileInfo(path, entry, err), wrapPathError("create", path, err)
}

// refuseFileWithSlash returns the error of open(2), which differs from that of mknod(2).
func (o *operation) refuseFileWithSlash(directory uint64, path string) error {
	last, err := o.resolveParent(directory, path)
	switch {
	case err != nil:
		return err
	case last.isSpecial():
		return o.failAfterParentSearch(last, syscall.EEXIST)
	}
	return o.failAfterSearch(last.directory, syscall.EISDIR)
}

// Mkdir creates a directory.
func (f *FileSystem) Mkdir(ctx context.Context, path string, permissions fs.FileMode) (FileInfo, error) {
	return f.MkdirAt(ctx, RootInode, path, permissions)
}

// MkdirAt is [FileSystem.Mkdir] relative to directory.
func (f *FileSystem) MkdirAt(ctx context.Context, directory uint64, path string, permissions fs.FileMode) (FileInfo, error) {
	o := f.newOperation(ctx)
	entry, err := o.create(directory, path, &Node{Mode: syscall.S_IFDIR | ToUnixPermissions(permissions)})
	return newFileInfo(path, entry, err), wrapPathError("mkdir", path, err)
}

// MkdirAll creates a directory and its missing ancestors, and succeeds if it exists. Each creation is a
// separate mutation, so a failed call may leave some ancestors behind.
func (f *FileSystem) MkdirAll(ctx context.Context, path string, permissions fs.FileMode) (FileInfo, error) {
	return f.MkdirAllAt(ctx, getStart(path), path, permissions)
}

// MkdirAllAt is [FileSystem.MkdirAll] relative to directory.
func (f *FileSystem) MkdirAllAt(ctx context.Context, directory uint64, path string, permissions fs.FileMode) (FileInfo, error) {
	o := f.newOperation(ctx)
	entry, err := o.stat(directory, path, followSymlink)
	if errors.Is(err, syscall.ENOENT) {
		entry, err = o.createDirectories(directory, path, &Node{Mode: syscall.S_IFDIR | ToUnixPermissions(permissions)})
	}
	if err == nil && !entry.IsDir() {
		err = syscall.ENOTDIR
	}
	return newFileInfo(path, entry, err), wrapPathError("mkdir", path, err)
}

// createDirectories returns whatever inode another client has created at path first.
func (o *operation) createDirectories(directory uint64, path string, node *Node) (DirEntry, error) {
	entry, err := o.create(directory, path, node)
	if parent, _ := splitLast(strings.TrimRight(path, "/")); parent != "" && errors.Is(err, syscall.ENOENT) {
		if _, err = o.createDirectories(directory, parent, node); err != nil {
			return DirEntry{}, err
		}
		entry, err = o.create(directory, path, node)
	}
	if !errors.Is(err, syscall.EEXIST) {
		return entry, err
	}
	if entry, err = o.stat(directory, path, followSymlink); errors.Is(err, syscall.ENOENT) {
		err = syscall.EEXIST // a dangling symbolic link
	}
	return entry, err
}

// Symlink creates path as a symbolic link to target.
func (f *FileSystem) Symlink(ctx context.Context, target, path string) (FileInfo, error) {
	return f.SymlinkAt(ctx, target, RootInode, path)
}

// SymlinkAt is [FileSystem.Symlink] with path relative to directory.
func (f *FileSystem) SymlinkAt(ctx context.Context, target string, directory uint64, path string) (FileInfo, error) {
	o := f.newOperation(ctx)
	entry, err := o.create(directory, path, &Node{Mode: syscall.S_IFLNK | 0o777, Target: target})
	return newFileInfo(path, entry, err), wrapLinkError("symlink", target, path, err)
}

// Mknod creates an inode of any type, with its initial attributes, in one atomic step.
func (f *FileSystem) Mknod(ctx context.Context, path string, node Node) (FileInfo, error) {
	return f.MknodAt(ctx, RootInode, path, node)
}

// MknodAt is [FileSystem.Mknod] relative to directory.
func (f *FileSystem) MknodAt(ctx context.Context, directory uint64, path string, node Node) (FileInfo, error) {
	o := f.newOperation(ctx)
	entry, err := o.create(directory, path, &node)
	return newFileInfo(path, entry, err), wrapPathError("mknod", path, err)
}

func (o *operation) create(directory uint64, path string, node *Node) (entry DirEntry, err error) {
	err = o.runWithHints(func() error {
		x := o.client.acquireExchange()
		defer o.client.releaseExchange(x)
		if err := o.prepareCreate(x, directory, path, node); err != nil {
			return err
		}
		if entry, err = o.executeForEntry(x, 0); err == nil && o.options.processID != 0 && !entry.IsDir() {
			o.creations.add(createdName{x.mutation.Inode, string(x.mutation.Name)}, entry.Inode, o.options.processID)
		}
		return err
	})
	return entry, err
}

func (o *operation) prepareCreate(x *exchange, directory uint64, path string, node *Node) error {
	nodeType := inode.TypeOf(node.Mode)
	switch nodeType {
	case 0:
		nodeType = inode.TypeFile
	case inode.TypeSymlink:
		if err := checkPath(node.Target); err != nil {
			return err
		}
	}
	last, err := o.resolveNewName(directory, path, nodeType == inode.TypeDirectory)
	if err != nil {
		return err
	}
	mutation := x.setMutation(pb.MutationKind_MUTATION_KIND_CREATE, last.directory, last.name)
	mutation.Mode, mutation.Flags, mutation.Device = node.Mode&^o.options.umask|nodeType.Mode(), node.Mode&o.options.umask, node.Device
	if o.creations.recordCreator(mutation.Inode, o.options.processID); nodeType == inode.TypeSymlink {
		mutation.Value = x.storeName(node.Target)
	}
	if node.Initial.Fields == 0 {
		return nil
	}
	return x.setChange(&node.Initial)
}

// resolveNewName resolves the path of a dentry that is about to be created.
func (o *operation) resolveNewName(directory uint64, path string, isDirectory bool) (lastComponent, error) {
	last, err := o.resolveParent(directory, path)
	last.hasTrailingSlash = last.hasTrailingSlash && !isDirectory
	switch {
	case err != nil || last.isOrdinary():
		return last, err
	case last.isSpecial():
		return last, o.failAfterParentSearch(last, syscall.EEXIST)
	}
	// The name is too long, or its slash asks for a directory. Either way the lookup has the error.
	if _, err = o.lookupLast(last); err == nil {
		err = syscall.EEXIST
	}
	return last, err
}

// failAfterParentSearch is failAfterSearch for a last component. The root has no parent to search.
func (o *operation) failAfterParentSearch(last lastComponent, err error) error {
	if last.name == "" {
		return err
	}
	return o.failAfterSearch(last.directory, err)
}

// Link creates newPath as a hard link to oldPath, without following a symbolic link there.
func (f *FileSystem) Link(ctx context.Context, oldPath, newPath string) (FileInfo, error) {
	return f.LinkAt(ctx, getStart(oldPath), oldPath, RootInode, newPath)
}

// LinkAt is [FileSystem.Link] with each path relative to a directory. If oldPath is empty, it links the
// inode oldDirectory.
func (f *FileSystem) LinkAt(ctx context.Context, oldDirectory uint64, oldPath string, newDirectory uint64, newPath string) (FileInfo, error) {
	o := f.newOperation(ctx)
	var result DirEntry
	err := o.runWithHints(func() (err error) {
		result, err = o.createLink(oldDirectory, oldPath, newDirectory, newPath)
		return err
	})
	return newFileInfo(newPath, result, err), wrapLinkError("link", oldPath, newPath, err)
}

func (o *operation) createLink(oldDirectory uint64, oldPath string, newDirectory uint64, newPath string) (result DirEntry, err error) {
	var source lastComponent
	if oldPath != "" {
		if source, err = o.resolveParent(oldDirectory, oldPath); err != nil {
			return DirEntry{}, err
		} else if source.isOrdinary() {
			oldDirectory, oldPath, o.defersNameClaim = source.directory, source.name, true
		}
	}
	err = o.applyToInode(oldDirectory, oldPath, keepSymlink, func(target resolvedInode) error {
		if target.Inode == 0 {
			return syscall.ENOENT
		}
		last, err := o.resolveNewName(newDirectory, newPath, false)
		if err != nil {
			return err
		}
		x := o.client.acquireExchange()
		defer o.client.releaseExchange(x)
		mutation := x.setMutation(pb.MutationKind_MUTATION_KIND_LINK, last.directory, last.name)
		if mutation.TargetInode = target.Inode; source.isOrdinary() {
			mutation.TargetParent, mutation.TargetName = source.directory, x.storeName(source.name)
		}
		result, err = o.executeForEntry(x, target.Inode)
		return err
	})
	return result, err
}
