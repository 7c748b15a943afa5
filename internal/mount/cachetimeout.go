package mount

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/client"
)

// With Config.CacheTimeout the kernel caches names and attributes, and no system call has a plan. It makes metadata calls many
// times faster, but is off because other clients' changes then show late. It suits software trees, workstations and Samba.
// See journal/mount-cache-timeout.md.

// snapshotCacheTimeout stands for no limit.
const snapshotCacheTimeout = 100 * 365 * 24 * time.Hour

// errCacheOutdated makes the kernel resolve a path again without its cache.
var errCacheOutdated = fmt.Errorf("the cached inode has changed: %w", syscall.ESTALE)

// getAttributeTimeout returns zero for an alias, and for a file whose size in a reply may be limited. See sizeLimit.
func (f *fileSystem) getAttributeTimeout(nodeID uint64) time.Duration {
	if f.cacheTimeout == 0 || nodeID&aliasMask != 0 {
		return 0
	}
	if file := f.files.find(nodeID); file != nil && file.wasWritable.Load() {
		return 0
	}
	return f.cacheTimeout
}

// setCacheTimeouts lets the kernel cache a name in the directory of c that was read age ago, and with hasAttributes its attributes.
func (f *fileSystem) setCacheTimeouts(c call, out *fuse.EntryOut, hasAttributes bool, age time.Duration) {
	if f.cacheTimeout <= age || out.NodeId&aliasMask != 0 || f.needsLookupForACL(c.nodeID) {
		return
	}
	if out.SetEntryTimeout(f.cacheTimeout - age); hasAttributes {
		out.SetAttrTimeout(max(f.getAttributeTimeout(out.NodeId)-age, 0))
	}
}

// fillListedEntry gives the kernel an entry of a listing, unless it may have a newer state.
func (f *fileSystem) fillListedEntry(c call, out *fuse.EntryOut, page *directoryPage, entry *client.DirEntry) {
	parent, age := f.nodes.getNumber(c.nodeID), time.Since(page.readTime)
	step := plannedStep{readMark: page.readMark, number: entry.Inode, attributes: newAttributes(entry.Attributes, nil)}
	if !entry.HasAttributes || age >= f.cacheTimeout || !f.replies.isCurrent(parent, entry.Name(), entry.Inode, step.readAt) {
		return
	}
	attributes, isUsable := f.getStepAttributes(&step, 0)
	reply := nodeReply{id: entry.Inode}
	if isUsable && entry.IsDir() {
		reply, isUsable = f.nodes.acquireUnmoved(nodeRequest{number: entry.Inode, parent: c.nodeID, name: entry.Name()})
	}
	if isUsable {
		f.fillEntry(out, reply.id, &attributes)
		f.setCacheTimeouts(c, out, true, age)
	}
}

// checkCachedInode takes the result of the read of an OPEN. If the kernel has opened a former state of the file, it fails with
// errCacheOutdated, once for each system call.
func (f *fileSystem) checkCachedInode(c call, attributes *nodeAttributes, err error) error {
	isRemoved := errors.Is(err, syscall.ESTALE) || err == nil && attributes.LinkCount == 0
	if f.cacheTimeout == 0 || !isRemoved && (err != nil || attributes.ChangeTime == f.inodes.get(c.nodeID).changeTime) {
		return err
	}
	f.loop.invalidateInode(c.nodeID, false)
	// The changes of a writer here need no retry, and that of a caller without a thread id cannot be recognized.
	if c.thread.isRetrying() || !isRemoved && (c.threadID == 0 || f.files.find(c.nodeID).hadWriter.Load()) {
		return err
	}
	return errCacheOutdated
}

// recordOpen reports whether the file is unchanged since its last open, so that the kernel may keep its pages.
func (t *inodeTable) recordOpen(nodeID uint64, attributes *nodeAttributes) (isUnchanged bool) {
	t.update(nodeID, func(known kernelInode, found bool) (kernelInode, bool) {
		isUnchanged, known.openedChangeTime = known.openedChangeTime == attributes.ChangeTime, attributes.ChangeTime
		return known, found
	})
	return isUnchanged
}

// findNode returns the node of a name of a mutation, or zero. The kernel sends no lookup for a name that it has cached.
func (f *fileSystem) findNode(c call, parentID uint64, name string) uint64 {
	if f.cacheTimeout == 0 {
		return f.threads.findNode(c, parentID, name)
	}
	if nodeID := f.nodes.findChild(parentID, name); nodeID != 0 {
		return nodeID
	}
	if entry, _ := f.root.LookupAt(c.ctx, f.nodes.getNumber(parentID), name); !entry.IsDir() { // The mutation reports any failure.
		return entry.Inode
	}
	return 0
}
