package mount

import (
	"cmp"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// Lookup implements fuse.RawFileSystem.
func (f *fileSystem) Lookup(interrupt <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return f.serve(interrupt, header, func(c call) error {
		if number := parsePrivateName(name); number != 0 {
			return f.lookUpPrivateName(c, number, out)
		}
		if nodeID, isRefresh := f.refreshProcesses.get(uint64(c.threadID)); isRefresh {
			return f.lookUpForRefresh(c, nodeID, name, out)
		}
		lookup := lastLookup{parent: header.NodeId, parentID: c.nodeID, name: name, requestedAt: time.Now(), isRetry: c.thread.isRetrying()}
		if last := &c.thread.lookup; !last.isHandled && last.parent == lookup.parent && last.name == name {
			lookup.wasJustFound = last.node.id != 0 || last.wasJustFound
		}
		if lookup.isRetry {
			lookup.systemCall, _ = c.readSystemCall() // See isPathRetry for an unknown call.
			// No request marks the end of a stat(2) or an access(2).
			lookup.isRetry = c.thread.retryLookupCount == 0 || lookup.systemCall == c.thread.lookup.systemCall
		}
		var planned *plannedStep
		if p := c.thread.plan; p != nil {
			f.crossGrants(c, p, true)
			planned = p.findName(lookup.parent, name)
		}
		err := repeatWhileDeleted(func() error { return f.resolveName(c, &lookup) })
		if errors.Is(err, syscall.ESTALE) && lookup.attributes.LinkCount > 0 {
			err = nil // Other clients keep replacing the inode, but the last result was current during the call.
		}
		if errors.Is(err, syscall.ESTALE) && lookup.number != 0 && lookup.isRetry && lookup.systemCall.kind == callUnlink {
			err = c.resolveDanglingName(&lookup)
		}
		if err == nil {
			err = f.checkDeviation(c, &lookup, planned)
		}
		var attributes nodeAttributes
		switch {
		case err == nil:
			attributes = f.chooseNode(c, &lookup)
			if f.keepInodeOfSource(c, &lookup) {
				attributes = lookup.attributes
			}
		case errors.Is(err, syscall.ENOENT):
			// The absent target of a rename needs no second lookup in removeName.
			lookup.number, lookup.attributes = 0, nodeAttributes{}
		default:
			return err
		}
		if err = cmp.Or(f.checkRenameTarget(c, &lookup), err); err == nil {
			if c.threadID == 0 && f.cachedNames.isSuspended(nameKey{c.nodeID, name}) {
				// This may be a retry, whose OPEN must not be the first to meet another stale name of the inode.
				_ = f.checkCachedNames(c, lookup.node.id, attributes.ChangeTime)
			}
			f.fillEntry(out, lookup.node.id, &attributes)
			f.setCacheTimeouts(c, name, out, !lookup.isPending && attributes.LinkCount == lookup.attributes.LinkCount, 0, lookup.nameChangeTime)
			if attributes.IsDirectory() {
				f.grantCrossing(c, header, &lookup, out)
			}
		} else {
			f.withdrawNode(&lookup)
		}
		if lookup.number == 0 && f.cacheTimeout > 0 && errors.Is(err, syscall.ENOENT) {
			f.setCacheTimeouts(c, name, out, false, 0, 0) // A reply without a node caches the absence.
			err = nil
		}
		f.replies.recordReply(lookup.parent, name, lookup.number)
		f.threads.recordLookup(c.threadID, &lookup)
		return err
	})
}

// chooseNode sets the node of lookup, and returns the attributes for the reply.
func (f *fileSystem) chooseNode(c call, lookup *lastLookup) (attributes nodeAttributes) {
	if attributes = lookup.attributes; attributes.IsDirectory() {
		lookup.node = f.chooseDirectoryNode(c, lookup)
		return attributes
	}
	f.waitForLinkCount(c, lookup.number)
	kind := callOther
	if c.thread.plan != nil {
		kind = c.thread.plan.systemCall.kind
	}
	if kind == callStat || kind == callWalk || kind == callCreate {
		f.threads.update(c.threadID, f.threads.releaseClaim)
	} else {
		f.threads.claimName(c.threadID, lookup, nameClaim{isLink: kind == callLink, repliedAt: time.Now()})
		if kind != callLink {
			for _, threadID := range f.threads.claims.overtakeLinks(lookup.number) {
				waitUntilScheduled(threadID, c.ctx.Done())
			}
		}
	}
	// The kernel retries a link(2) only once, so the retry must not depend on isOvertakenLink.
	isContended := f.threads.claims.isContended(lookup.number, c.threadID, lookup, f.systemCalls.isLinking) || kind == callLink && lookup.isRetry
	if c.threadID == 0 {
		lookup.node.id = f.chooseAnonymousNode(c, lookup)
	} else {
		lookup.node.id = f.chooseFileNode(c, lookup, isContended)
	}
	if lookup.node.id == lookup.number && f.mayBeTargetOfStaleName(c, lookup) {
		lookup.node.id |= targetAlias
	}
	if isContended || kind == callLink {
		attributes.LinkCount += linkCountMargin // No program receives the attributes of a lookup.
	}
	return attributes
}

// chooseDirectoryNode returns the node for the lookup of a directory.
func (f *fileSystem) chooseDirectoryNode(c call, lookup *lastLookup) nodeReply {
	request := nodeRequest{number: lookup.number, parent: c.nodeID, name: lookup.name, requestedAt: lookup.requestedAt, threadID: c.threadID}
	if p := c.thread.plan; p != nil && p.directoryID == c.nodeID && p.names[0] == lookup.name && !p.mayBeMisplaced {
		request.leavesNoReference = !p.systemCall.mayKeepReference() || len(p.names) > 1
	}
	if retry := lookup.systemCall.readRename(c.threadID); retry != nil && retry.source.name == lookup.name {
		request.isTemporary = true // A new node is no ancestor of the target. See checkRenameTarget.
		return f.nodes.acquireNew(request)
	}
	// If another client moves the source of a rename to the target between their lookups, the kernel must not see
	// one node under both names: it would report success without a request.
	request.excludedID = c.thread.getOtherStep(lookup).nodeID
	if f.cacheTimeout > 0 { // A cached source has no lookup.
		request.excludedID = cmp.Or(f.nodes.findRenamed(request), request.excludedID)
	}
	if reply, isAcquired := f.nodes.acquireUnmoved(request); isAcquired {
		return reply
	}
	if f.relocations.threads.getOrZero(uint64(c.threadID)) { // Its alias must not prevent a later move.
		request.excludedID, request.mayMove, request.isTemporary, request.isStat = 0, !lookup.isRetry, true, true
		return f.nodes.acquire(request)
	}
	current, err := c.readSystemCall()
	if !current.isUnknown() && current.kind != callRename {
		request.excludedID = 0
	}
	// rename(2) itself holds the mutex that a move needs, and the kernel never repeats the lookup of a new name.
	request.isTemporary = current.kind == callRename || current.kind == callCreate || current.kind == callLink ||
		current.kind == callStat && lookup.isRetry
	request.mayMove, request.isStat = err == nil && !request.isTemporary && !lookup.isRetry, current.kind == callStat
	return f.nodes.acquire(request)
}

// chooseFileNode returns the node id for the lookup of any other inode. It is an alias only in system calls that
// leave the program no reference to the contents, or that cannot be read. See checkContentsNode.
func (f *fileSystem) chooseFileNode(c call, lookup *lastLookup, isContended bool) (nodeID uint64) {
	nodeID = lookup.number
	other := c.thread.getOtherStep(lookup)
	if f.isRenameBetweenLinks(c, other, lookup) {
		return other.nodeID // For one node under both names, the kernel reports success before its permission check.
	}
	if isContended || nodeID == other.nodeID {
		switch current, _ := c.readSystemCall(); {
		case isContended && current.kind == callLink:
			nodeID |= linkAlias
		case nodeID != other.nodeID:
		case current.kind == callRename || current.isUnknown() && !f.hasBothNames(c, lookup, other):
			nodeID |= targetAlias // See chooseDirectoryNode.
		}
	}
	return nodeID
}

// errInodeDeleted means that the inode of a name was deleted during its lookup, which must be repeated.
var errInodeDeleted = errors.New("the inode was deleted during its lookup")

// repeatWhileDeleted repeats an attempt that fails with errInodeDeleted. The bound ends the repetition for
// a cached directory of a deleted file system.
func repeatWhileDeleted(attempt func() error) error {
	const maxAttempts = 100
	for range maxAttempts {
		if err := attempt(); !errors.Is(err, errInodeDeleted) {
			return err
		}
	}
	return syscall.ESTALE
}

// convertStale replaces ESTALE with errInodeDeleted.
func convertStale(err error) error {
	if errors.Is(err, syscall.ESTALE) {
		return errInodeDeleted
	}
	return err
}

// resolveName sets the number and the attributes of lookup.
func (f *fileSystem) resolveName(c call, lookup *lastLookup) error {
	if f.resolvePlannedName(c, lookup) {
		if lookup.number == 0 {
			return syscall.ENOENT
		}
		return nil
	}
	c.role.beginWait()
	mark := f.beginRead()
	lookup.commitCount = mark.commitCount
	err := f.readName(c, lookup)
	if err == nil {
		c.addStep(plannedStep{mark, lookup.parent, lookup.number, lookup.name, lookup.attributes, lookup.isPending, lookup.linkTarget})
	}
	return err
}

func (f *fileSystem) readName(c call, lookup *lastLookup) error {
	entry, err := c.caller.LookupAt(c.ctx, lookup.parent, lookup.name)
	if lookup.number, lookup.attributes = entry.Inode, newAttributes(entry.Attributes, entry.Contents); err != nil {
		return err
	}
	lookup.nameChangeTime = entry.Attributes.ChangeTime
	switch {
	case lookup.isRetry && entry.Attributes.Type() == inode.TypeSymlink:
		lookup.linkTarget, err = f.readTarget(c, entry.Inode)
		return convertStale(err)
	case lookup.isRetry && !entry.IsDir():
		// The kernel retries only once, so no unlink or rename of this mount may delete the inode again.
		if err := f.pinFile(c.ctx, entry.Inode, retryDuration); err != nil {
			return err
		}
	case !entry.HasAttributes:
		// The kernel may check permissions against these attributes, also for another thread.
		lookup.attributes, lookup.isPending, err = f.peekDirectory(c, entry.Inode)
		return convertStale(err)
	case !f.files.hasNewerSize(entry.Inode, lookup.commitCount):
		return nil
	}
	attributes, err := f.fetchAttributes(c.ctx, entry.Inode)
	if err == nil {
		lookup.attributes = attributes
	}
	return convertStale(err)
}

// resolveDanglingName gives lookup substitute attributes, so that the kernel removes a name whose inode a recovery has lost.
func (c call) resolveDanglingName(lookup *lastLookup) error {
	entry, err := c.caller.LookupAt(c.ctx, lookup.parent, lookup.name)
	if entry.Inode != lookup.number {
		return cmp.Or(err, error(syscall.ESTALE))
	}
	lookup.attributes = nodeAttributes{Attributes: client.Attributes{Mode: syscall.S_IFREG, LinkCount: 1}}
	if entry.IsDir() {
		lookup.attributes.Mode = syscall.S_IFDIR
	}
	return nil
}

// isPathRetry reports whether the request belongs to the kernel's retry of a call on a path, so that ESTALE
// would reach the program. A call on a descriptor has no lookup of its own, so an unknown call is no retry.
func (c call) isPathRetry() bool {
	lookup := &c.thread.lookup
	if !lookup.isRetry || lookup.node.id != c.nodeID {
		return false
	}
	current, err := c.readSystemCall()
	return err == nil && current == lookup.systemCall
}

// errReplacedBySymlink means that the file of the kernel's retry is deleted, and its name is a link that only the kernel can follow.
var errReplacedBySymlink = fmt.Errorf("a symbolic link has replaced the file: %w", syscall.ESTALE)

// applyToInode calls apply with the inode of a request. If the kernel cannot resolve the path again after that
// inode was deleted, this function does.
func (f *fileSystem) applyToInode(c call, number uint64, apply func(number uint64) error) error {
	if err := apply(number); !errors.Is(err, syscall.ESTALE) || !c.isPathRetry() {
		return err
	}
	lookup := &c.thread.lookup
	if lookup.isOpened {
		return nil // O_TRUNC belongs to the file that was opened.
	}
	// Each repetition follows another client's replacement, so it needs no bound.
	for {
		entry, err := c.caller.LookupAt(c.ctx, lookup.parent, lookup.name)
		switch {
		case err != nil:
			return err
		case entry.Inode == number:
			return syscall.ESTALE // The file system was deleted.
		case entry.Attributes.Type() == inode.TypeSymlink && lookup.attributes.Type() != inode.TypeSymlink:
			return errReplacedBySymlink
		}
		number = entry.Inode
		if err := apply(number); !errors.Is(err, syscall.ESTALE) {
			return err
		}
	}
}

// Forget implements fuse.RawFileSystem.
func (f *fileSystem) Forget(nodeID, lookupCount uint64) {
	f.lastSeen.remove(f.nodes.forgetLookups(nodeID, lookupCount))
	if f.inodes.forgetLookups(nodeID, lookupCount) {
		f.linkTargets.remove(nodeID &^ aliasMask)
		f.created.remove(nodeID)
		f.root.ForgetCreation(nodeID)
		f.removed.remove(nodeID)
		f.acls.remove(nodeID)
		f.cachedNames.forgetNode(nodeID)
		f.loop.attributeChanges.recordWrite(nodeID)
	}
	f.latestNames.forgetNode(nodeID)
}
