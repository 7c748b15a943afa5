package mount

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// createNode creates an inode of any type.
func (f *fileSystem) createNode(interrupt <-chan struct{}, header *fuse.InHeader, name string, node client.Node, umask uint32, out *fuse.EntryOut) fuse.Status {
	return f.serve(interrupt, header, func(c call) error {
		info, attributes, err := f.addNode(c, header.NodeId, name, node, umask)
		if err == nil {
			nodeID := info.Inode
			if info.IsDir() {
				nodeID = f.nodes.acquire(nodeRequest{number: info.Inode, parent: c.nodeID, name: name, leavesNoReference: true}).id
			}
			f.fillEntry(out, nodeID, &attributes)
			f.setCacheTimeouts(c, name, out, true, 0, 0)
		}
		return err
	})
}

// addNode gives a regular file its layout at once, which saves its first write a commit.
func (f *fileSystem) addNode(c call, parent uint64, name string, node client.Node, umask uint32) (client.FileInfo, nodeAttributes, error) {
	if f.contents != nil && node.Mode&syscall.S_IFMT == syscall.S_IFREG {
		node.Initial.Fields = client.FieldExtents
	}
	defer f.replies.recordChange(parent, name)
	info, err := c.caller.WithUmask(fs.FileMode(umask)).MknodAt(c.ctx, parent, name, node)
	return info, newAttributes(info.Attributes, info.Contents), err
}

// Mknod implements fuse.RawFileSystem.
func (f *fileSystem) Mknod(interrupt <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.createNode(interrupt, &in.InHeader, name, client.Node{Mode: in.Mode, Device: uint64(in.Rdev)}, in.Umask, out)
}

// Mkdir implements fuse.RawFileSystem.
func (f *fileSystem) Mkdir(interrupt <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.createNode(interrupt, &in.InHeader, name, client.Node{Mode: syscall.S_IFDIR | in.Mode&^syscall.S_IFMT}, in.Umask, out)
}

// Symlink implements fuse.RawFileSystem.
func (f *fileSystem) Symlink(interrupt <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return f.createNode(interrupt, header, name, client.Node{Mode: syscall.S_IFLNK | 0o777, Target: target}, 0, out)
}

// Readlink implements fuse.RawFileSystem.
func (f *fileSystem) Readlink(interrupt <-chan struct{}, header *fuse.InHeader) (target []byte, status fuse.Status) {
	status = f.serve(interrupt, header, func(c call) error {
		var err error
		lookup := &c.thread.lookup
		if target = []byte(lookup.linkTarget); lookup.number != header.NodeId || len(target) == 0 {
			err = f.applyToInode(c, header.NodeId, func(number uint64) error {
				text, err := f.readTarget(c, number)
				target = []byte(text)
				return err
			})
		}
		if p := c.thread.plan; err == nil && p != nil {
			if p.followLink(c, string(target)); p.isLost {
				return f.suspendGrants(c)
			}
			return f.requireChecks(c, p.nextID)
		}
		return err
	})
	if !status.Ok() {
		return nil, status // The kernel refuses an error with a payload.
	}
	return target, status
}

// readTarget caches the target of a symbolic link, which never changes.
func (f *fileSystem) readTarget(c call, number uint64) (target string, err error) {
	target, found := f.linkTargets.get(number)
	if !found {
		if target, err = c.caller.ReadlinkAt(c.ctx, number, ""); err == nil {
			f.linkTargets.put(number, target)
		}
	}
	return target, err
}

// Link implements fuse.RawFileSystem.
func (f *fileSystem) Link(interrupt <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		number := in.Oldnodeid &^ aliasMask
		if c.threadID == 0 || !c.thread.isRetrying() {
			if err := f.checkCachedNames(c, in.Oldnodeid, 0); err != nil {
				return err
			}
		}
		attributes, err := f.addLink(c, number, in.NodeId, name)
		if err == nil {
			// The kernel adopts this size even after a later write, and has locked only the old node against writes.
			linked := c
			linked.nodeID = in.Oldnodeid
			f.equalizeKernelSize(linked, &attributes, false, false)
			f.fillEntry(out, in.Oldnodeid, &attributes)
			f.setCacheTimeouts(c, name, out, true, 0, 0)
		} else if errors.Is(err, syscall.ESTALE) && c.thread.isRetrying() {
			return syscall.ENOENT // As on a local disk, when the source is deleted after its lookup.
		}
		return err
	})
}

func (f *fileSystem) addLink(c call, number, parent uint64, name string) (attributes nodeAttributes, err error) {
	// The kernel adopts the size in the reply.
	if err := f.syncInode(c.ctx, number); err != nil {
		return attributes, err
	}
	defer f.replies.recordChange(parent, name)
	return convertInfo(f.bindGeneration(c, number, number).LinkAt(c.ctx, number, "", parent, name))
}

// Rmdir implements fuse.RawFileSystem.
func (f *fileSystem) Rmdir(interrupt <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return f.serve(interrupt, header, func(c call) error {
		defer f.replies.recordChange(header.NodeId, name)
		err := c.caller.RmdirAt(c.ctx, header.NodeId, name)
		if err == nil {
			f.nodes.recordRemoval(f.findDirectoryNode(c, c.nodeID, name))
		}
		return err
	})
}

// Unlink implements fuse.RawFileSystem.
func (f *fileSystem) Unlink(interrupt <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return f.serve(interrupt, header, func(c call) error {
		defer f.replies.recordChange(header.NodeId, name)
		err := f.removeName(c, header.NodeId, name, func(handle *client.FileSystem, expectedNumber, retainedNumber uint64) error {
			return handle.UnlinkExpected(c.ctx, header.NodeId, name, expectedNumber, retainedNumber)
		})
		if err == nil {
			f.cachedNames.recordUnlink(nameKey{c.nodeID, name})
		}
		return err
	})
}

// Rename implements fuse.RawFileSystem.
func (f *fileSystem) Rename(interrupt <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	if in.Flags&^(unix.RENAME_NOREPLACE|unix.RENAME_EXCHANGE) != 0 {
		return fuse.EINVAL
	}
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		newParent := f.nodes.getNumber(in.Newdir)
		source, err := f.findMovedNode(c, c.nodeID, oldName)
		target := f.threads.findNode(c, in.Newdir, newName)
		if err == nil && in.Flags&unix.RENAME_EXCHANGE != 0 { // The kernel looks up any other target.
			target, err = f.findMovedNode(c, in.Newdir, newName)
		}
		if err != nil {
			return err
		}
		if err := f.commitRenamed(c, source, target, in.Flags&unix.RENAME_EXCHANGE != 0); err != nil {
			return err
		}
		defer f.replies.recordChange(in.NodeId, oldName)
		defer f.replies.recordChange(newParent, newName)
		defer f.recordOwnChange(in.Newdir, false)
		defer f.recordOwnChange(source, false)
		defer f.nodes.beginRename(source)()
		defer f.nodes.beginRename(target)()
		accesses := []inodeAccess{{in.NodeId, permissionChangeEntries}, {newParent, permissionChangeEntries}}
		for index, moved := range [...]uint64{source, target} {
			if newParent != in.NodeId && (index == 0 || in.Flags&unix.RENAME_EXCHANGE != 0) && f.isDirectoryNode(moved) {
				accesses = append(accesses, inodeAccess{f.nodes.getNumber(moved), inode.PermissionWrite})
			}
		}
		c.caller = f.inferGroups(c, accesses...)
		c.caller = f.bindGeneration(c, in.Newdir, newParent)
		rename := func(handle *client.FileSystem, expectedNumber, retainedNumber uint64) error {
			err := handle.RenameAt(c.ctx, in.NodeId, oldName, newParent, newName, client.RenameOptions{
				NoReplace: in.Flags&unix.RENAME_NOREPLACE != 0, Exchange: in.Flags&unix.RENAME_EXCHANGE != 0,
				ExpectedInode: expectedNumber, RetainInode: retainedNumber,
			})
			if err == nil {
				f.latestNames.remove(source &^ aliasMask)
				f.latestNames.remove(target &^ aliasMask)
				f.nodes.recordRename(source, in.Newdir, newName)
				f.cachedNames.recordRename(nameKey{c.nodeID, oldName}, nameKey{in.Newdir, newName}, in.Flags&unix.RENAME_EXCHANGE != 0)
				if in.Flags&unix.RENAME_EXCHANGE != 0 {
					f.nodes.recordRename(target, c.nodeID, oldName)
				} else {
					f.nodes.recordRemoval(target)
				}
			}
			return err
		}
		if in.Flags != 0 {
			return rename(c.caller.FileSystem, 0, 0)
		}
		return f.removeName(c, newParent, newName, rename)
	})
}

// commitRenamed precedes a rename, so that the new name never shows a file without the writes that preceded it. A node id is
// zero if the mount has lost its lookup.
func (f *fileSystem) commitRenamed(c call, source, target uint64, isExchange bool) error {
	if source == 0 || isExchange && target == 0 {
		for _, file := range f.files.listValues() {
			if err := f.commitFile(c.ctx, file); err != nil {
				return err
			}
		}
	}
	if err := f.syncInode(c.ctx, f.nodes.getNumber(source)); err != nil || !isExchange {
		return err
	}
	return f.syncInode(c.ctx, f.nodes.getNumber(target))
}

// removalFunc removes a name through handle. The numbers are those of client.FileSystem.UnlinkExpected.
type removalFunc func(handle *client.FileSystem, expectedNumber, retainedNumber uint64) error

// removeName calls mutate until the name still has the inode of its lookup. Clients that keep replacing the name could
// starve it, so after maxConflictCount conflicts it also accepts any inode that is not open here.
func (f *fileSystem) removeName(c call, parent uint64, name string, mutate removalFunc) error {
	const maxConflictCount = 16
	// The kernel has just looked the name up, and holds the lock of the parent.
	for lookup, attemptCount := &c.thread.lookup, 1; ; lookup, attemptCount = new(lastLookup), attemptCount+1 {
		if lookup.parent != parent || lookup.name != name {
			commitCount := f.files.commitCount.Load()
			entry, _ := c.caller.LookupAt(c.ctx, parent, name) // The mutation reports any failure.
			lookup = &lastLookup{parent: parent, name: name, number: entry.Inode, attributes: newAttributes(entry.Attributes, entry.Contents), commitCount: commitCount}
		}
		err := f.removeLink(c, lookup, func(retainedNumber uint64) error {
			// The root has no name, so it stands for an absent one.
			return mutate(c.caller.FileSystem, cmp.Or(lookup.number, client.RootInode), retainedNumber)
		})
		if errors.Is(err, syscall.EUCLEAN) && attemptCount >= maxConflictCount {
			err = f.removeUnlessOpen(c, mutate)
		}
		if !errors.Is(err, syscall.EUCLEAN) {
			return err
		}
	}
}

// removeUnlessOpen calls mutate, and fails with EUCLEAN if the name has a file that is open here.
func (f *fileSystem) removeUnlessOpen(c call, mutate removalFunc) error {
	const maxProtectedCount = 1 << 14 // It bounds the size of the log entry.
	done := make(chan struct{})
	f.pendingRemovals.Store(done, nil)
	defer close(done)
	defer f.pendingRemovals.Delete(done)
	defer f.replies.recordUnknownChange()
	var numbers []uint64
	for _, file := range f.files.listValues() {
		numbers = append(numbers, file.number)
	}
	if len(numbers) > maxProtectedCount {
		return syscall.EUCLEAN
	}
	return mutate(c.caller.WithProtectedInodes(numbers), 0, 0)
}

// waitForRemovals precedes the first handle of a file in f.files, which the running calls of removeUnlessOpen may not protect.
func (f *fileSystem) waitForRemovals(ctx context.Context) error {
	for done := range f.pendingRemovals.Range {
		select {
		case <-done.(chan struct{}):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// removeLink passes mutate the inode of lookup if it is open here. It holds the lock of that inode, so a concurrent open
// either is seen or finds the inode deleted.
func (f *fileSystem) removeLink(c call, lookup *lastLookup, mutate func(retainedNumber uint64) error) error {
	if lookup.number == 0 {
		return mutate(0)
	}
	defer f.latestNames.remove(lookup.number)
	claim := nameClaim{removesOneOfSeveral: lookup.attributes.LinkCount > 1}
	f.threads.claimName(c.threadID, lookup, claim)
	defer func() {
		claim.repliedAt = time.Now()
		f.threads.claimName(c.threadID, lookup, claim)
	}()
	return f.lockFile(c.ctx, lookup.number, func(file *openFile) error {
		defer f.replies.recordChange(lookup.number, "")
		if file.handleCount == 0 {
			return f.removeUnopened(c, lookup, mutate)
		}
		file.isRetained.Store(true)
		err := mutate(file.number)
		if err == nil && lookup.attributes.LinkCount > 1 && file.hadWriter.Load() {
			f.storeLinkCount(file)
		}
		return err
	})
}
