package mount

import (
	"cmp"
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

// getAttributeTimeout returns zero for an alias, for an inode that needs checkIgnoredACL, and for a file whose size in a reply may be
// limited. See sizeLimit.
func (f *fileSystem) getAttributeTimeout(nodeID uint64) time.Duration {
	if f.cacheTimeout == 0 || nodeID&aliasMask != 0 || !f.hasACLs && f.acls.getOrZero(nodeID).id != 0 {
		return 0
	}
	if file := f.files.find(nodeID); file != nil && file.wasWritable.Load() {
		return 0
	}
	return f.cacheTimeout
}

// setCacheTimeouts lets the kernel cache a name in the directory of c that was read age ago, and with hasAttributes its attributes.
// changeTime must come from the read of the name itself. For zero, the next open verifies the name.
func (f *fileSystem) setCacheTimeouts(c call, name string, out *fuse.EntryOut, hasAttributes bool, age time.Duration, changeTime int64) {
	if f.cacheTimeout <= age || out.NodeId&aliasMask != 0 || f.needsLookupForACL(c.nodeID) {
		return
	}
	if out.NodeId != 0 && !out.IsDir() && !f.isSnapshot && !f.cachedNames.record(nameKey{c.nodeID, name}, out.NodeId, changeTime, f.cacheTimeout-age) {
		return
	}
	if out.SetEntryTimeout(f.cacheTimeout - age); hasAttributes {
		out.SetAttrTimeout(max(f.getAttributeTimeout(out.NodeId)-age, 0))
	}
}

// ownChangeName is the name under which replyLog has this mount's changes of an inode, also those whose reply has no attributes.
const ownChangeName = "/"

// recordOwnChange precedes the reply to a mutation of a node, or of its entries. Unless that reply has the node's attributes, the kernel
// only expires them, and would then cache those of a request that was in progress. A notification makes it discard that one.
func (f *fileSystem) recordOwnChange(nodeID uint64, hasAttributes bool) {
	if f.cacheTimeout == 0 || nodeID == 0 {
		return
	}
	if f.replies.recordChange(f.nodes.getNumber(nodeID), ownChangeName); !hasAttributes {
		f.loop.invalidateInode(nodeID, false)
	}
}

// fillListedEntry gives the kernel an entry of a listing, unless it may have a newer state.
func (f *fileSystem) fillListedEntry(c call, out *fuse.EntryOut, page *directoryPage, entry *client.DirEntry) {
	parent, age := f.nodes.getNumber(c.nodeID), time.Since(page.readTime)
	step := plannedStep{readMark: page.readMark, number: entry.Inode, attributes: newAttributes(entry.Attributes, nil)}
	if !entry.HasAttributes || age >= f.cacheTimeout || !f.replies.isCurrent(parent, entry.Name(), entry.Inode, step.readAt) ||
		!f.replies.isCurrent(entry.Inode, ownChangeName, 0, step.readAt) {
		return
	}
	attributes, isUsable := f.getStepAttributes(&step, 0)
	reply := nodeReply{id: entry.Inode}
	if isUsable && entry.IsDir() {
		reply, isUsable = f.nodes.acquireUnmoved(nodeRequest{number: entry.Inode, parent: c.nodeID, name: entry.Name()})
	}
	if isUsable {
		f.fillEntry(out, reply.id, &attributes)
		// A listing has no allocated bytes, and a snapshot's attributes never expire. So the first stat(2) of a file that may have a hole asks.
		f.setCacheTimeouts(c, entry.Name(), out, !f.isSnapshot || !out.IsRegular() || attributes.Size <= holeAlignment, age, entry.Attributes.ChangeTime)
	}
}

// checkCachedInode takes the result of the read of an OPEN. If the kernel has opened a former state of the file, or has reached it
// through a former name, it fails with errCacheOutdated, once for each system call.
func (f *fileSystem) checkCachedInode(c call, attributes *nodeAttributes, err error) error {
	isRemoved := errors.Is(err, syscall.ESTALE) || err == nil && attributes.LinkCount == 0
	if f.cacheTimeout == 0 || !isRemoved && err != nil {
		return err
	}
	known := f.inodes.get(c.nodeID)
	isChanged := isRemoved || attributes.ChangeTime != known.changeTime
	if isChanged || known.countsHolesAsData && attributes.getAllocatedBytes() < attributes.Size {
		f.loop.invalidateInode(c.nodeID, false)
	}
	switch {
	case c.threadID == 0: // Its retry cannot be recognized, so only a stale name refuses it.
		return cmp.Or(f.checkCachedNames(c, c.nodeID, attributes.ChangeTime), err)
	case c.isRetryOf(c.nodeID) && !c.thread.lookup.isOpened:
		return err
	// The changes of a writer here need no retry.
	case isRemoved, isChanged && !f.files.find(c.nodeID).hadWriter.Load():
		return errCacheOutdated
	}
	return f.checkCachedNames(c, c.nodeID, attributes.ChangeTime)
}

// keepsPages reports whether the file is unchanged since its last open, so that the kernel may keep its pages. Otherwise it drops
// them before any other open can find the file unchanged.
func (f *fileSystem) keepsPages(nodeID uint64, attributes *nodeAttributes) bool {
	known := f.inodes.get(nodeID)
	if known.openedChangeTime == attributes.ChangeTime {
		return true
	}
	if known.hadPages {
		f.loop.invalidateInode(nodeID, true)
	}
	f.inodes.update(nodeID, func(known kernelInode, found bool) (kernelInode, bool) {
		known.openedChangeTime = attributes.ChangeTime
		return known, found
	})
	return false
}

// findDirectoryNode returns the node of a directory that a mutation names, or zero. The kernel sends no lookup for a cached name.
func (f *fileSystem) findDirectoryNode(c call, parentID uint64, name string) uint64 {
	if f.cacheTimeout == 0 {
		return f.threads.findNode(c, parentID, name)
	}
	return f.nodes.findChild(parentID, name)
}
