package mount

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// The mount leaves a rename whose lookups disagree to the servers. But if the caller may not write a parent, the kernel
// sends no request and reports EACCES, which other results must precede. See journal/bugs/forbidden-rename-gets-eacces.md.

// maxRefusalAttempts is maxVerificationAttempts for a rename that no server can decide.
const maxRefusalAttempts = 100

// checkForbiddenRename precedes the reply to the GETATTR of a directory. If that is the permission check at which a rename
// fails, it returns any errno that precedes EACCES.
func (f *fileSystem) checkForbiddenRename(c call, attributes *nodeAttributes) error {
	lookup := &c.thread.lookup
	source, target := c.thread.getOtherStep(lookup), lookup.getStep()
	if c.nodeID != source.parentID && c.nodeID != target.parentID || c.nodeID == target.nodeID || c.checkPermission(f.nodes.getNumber(c.nodeID), attributes, inode.PermissionWrite) == nil {
		return nil
	}
	current, _ := c.readSystemCall()
	rename := current.readRename(c.threadID)
	switch {
	case rename == nil || !rename.target.matchLookup(c.thread.steps, target):
		return nil
	case rename.source.matchLookup(c.thread.steps, source):
		sourceView, isSourceCertain := f.getKernelOperand(source, target)
		targetView, isTargetCertain := f.getKernelOperand(target, source)
		if isSourceCertain && isTargetCertain && getRefusal(rename.flags, sourceView, targetView) != 0 ||
			!sourceView.isDirectory && (rename.source.needsDirectory || rename.target.needsDirectory && rename.flags&unix.RENAME_EXCHANGE == 0) {
			return nil // The kernel has refused an earlier call after these lookups.
		}
	case lookup.wasJustFound && target.nodeID == 0 && !lookup.isHandled && rename.isOntoItself():
		return syscall.ENOENT
	default:
		return nil
	}
	// The first request after the lookups checks the parent of the source, and the second that of the target.
	if lookup.isHandled == (c.nodeID == source.parentID) {
		return nil
	}
	if f.threads.endWalk(c.threadID); c.checkPermission(f.nodes.getNumber(c.nodeID), attributes, inode.PermissionExecute) != nil {
		return nil // EACCES for the search precedes every other errno.
	}
	if refusal := f.readRefusal(c, rename.flags, source, target, true, maxRefusalAttempts); refusal != 0 {
		return refusal
	}
	return nil
}

// keepNodeOfSource is keepInodeOfSource for a caller that may not write the parent. lookup, which has no node, gets that of
// former, so the kernel reports success without a permission check. The result is false if that is impossible.
func (f *fileSystem) keepNodeOfSource(c call, lookup *lastLookup, former walkStep) bool {
	if parent, found := f.lastSeen.get(lookup.parent); !found || c.checkPermission(lookup.parent, &parent, inode.PermissionWrite) == nil {
		return false
	}
	attributes, err := f.fetchAttributes(c.ctx, former.number)
	if errors.Is(err, syscall.ESTALE) && c.thread.lookup.node.id == former.nodeID && f.files.find(former.number) == nil {
		attributes, err = c.thread.lookup.attributes, nil
	}
	if err != nil {
		return false
	}
	lookup.number, lookup.attributes, lookup.node.id = former.number, attributes, former.nodeID
	if former.isDirectory() {
		lookup.node = f.nodes.acquireAgain(former.nodeID, nodeRequest{parent: c.nodeID, name: lookup.name, threadID: c.threadID})
	}
	return lookup.node.id != 0
}

// isRenameBetweenLinks reports whether source and lookup are the names of a rename, and were links of one file at one instant.
// It reads them in turn until two reads have the same change time, which every move of a name changes.
func (f *fileSystem) isRenameBetweenLinks(c call, source walkStep, lookup *lastLookup) bool {
	if source.nodeID == 0 || source.number != lookup.number || lookup.attributes.LinkCount <= 1 {
		return false
	}
	current, _ := c.readSystemCall()
	if rename := current.readRename(c.threadID); rename == nil || rename.source.name != source.name || rename.target.name != lookup.name {
		return false
	}
	var changeTime int64
	for attempt := range maxRefusalAttempts {
		step := [...]walkStep{source, lookup.getStep()}[attempt%2]
		entry, err := f.root.LookupAt(c.ctx, step.parent, step.name)
		if err != nil || entry.Inode != lookup.number {
			break
		}
		if attempt > 0 && entry.Attributes.ChangeTime == changeTime {
			return true
		}
		changeTime = entry.Attributes.ChangeTime
	}
	return false
}
