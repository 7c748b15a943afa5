package mount

import (
	"errors"
	"reflect"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// The kernel refuses a rename with no request, from the results of two lookups and from the ancestry of its dentries.
// Another client can make any of these out of date. The lookup of the target is the last request before that test, so
// there the mount verifies a refusal, or else makes the kernel send the rename. See journal/mount-kernel-races.md.

// maxVerificationAttempts bounds the reads of a source that keeps changing.
const maxVerificationAttempts = 3

// renameOperand is what decides the errno of a rename about its source or its target.
type renameOperand struct {
	exists, isDirectory bool
	// isAncestor is set if the parent of the other operand is this directory or is below it.
	isAncestor bool
}

// getRefusal returns the errno with which do_renameat2 refuses these operands, or zero.
func getRefusal(flags uint64, source, target renameOperand) syscall.Errno {
	isExchange := flags&unix.RENAME_EXCHANGE != 0
	switch {
	case !source.exists, isExchange && !target.exists:
		return syscall.ENOENT
	case flags&unix.RENAME_NOREPLACE != 0 && target.exists:
		return syscall.EEXIST
	case source.isAncestor, isExchange && target.isAncestor:
		return syscall.EINVAL
	case target.isAncestor:
		return syscall.ENOTEMPTY
	case isExchange, !target.exists, source.isDirectory == target.isDirectory:
		return 0
	case source.isDirectory:
		return syscall.ENOTDIR
	}
	return syscall.EISDIR
}

// checkRenameTarget follows every lookup that has a result. If lookup is the target of a rename that the kernel may
// refuse wrongly, it replaces the node of lookup or returns the error with which to reply.
func (f *fileSystem) checkRenameTarget(c call, lookup *lastLookup) error {
	source, target := c.thread.getOtherStep(lookup), lookup.getStep()
	if source.nodeID == 0 || !source.isDirectory() && target.nodeID == 0 { // The kernel refuses no rename of a file to a new name.
		return nil
	}
	current, err := c.readSystemCall()
	if err != nil && !f.isAncestryCurrent(c, target, source.parentID) {
		f.replaceNode(c, lookup, false) // Any system call can use an alias, but the kernel discards the former dentry.
	}
	sourceView, isSourceCertain := f.getKernelOperand(source, target)
	targetView, isTargetCertain := f.getKernelOperand(target, source)
	refusal := getRefusal(current.getRenameFlags(), sourceView, targetView)
	if current.kind != callRename || refusal == 0 || refusal == syscall.ENOENT {
		return nil
	}
	rename := current.readRename(c.threadID)
	isMatch, mayBeFirst := rename.matchLookups(c.thread.steps, source, target)
	isCertain := refusal == syscall.EEXIST || isSourceCertain && isTargetCertain
	switch {
	case !isMatch, isCertain && f.verifyRefusal(c, rename.flags, source, target, refusal):
		return nil
	case mayBeFirst:
		return c.resolveRenameOntoAncestor(rename, target.parent)
	case sourceView.isAncestor:
		return syscall.ESTALE // No reply can prevent EINVAL now. The kernel repeats the rename, and gets a new node for the source.
	case rename.flags&unix.RENAME_EXCHANGE != 0:
		f.replaceNode(c, lookup, true)
		return nil
	}
	return syscall.ENOENT // The kernel sends a rename onto an absent name, and the server decides.
}

// resolveRenameOntoAncestor returns the errno of a rename whose source's path begins with its target, in directory. That
// errno is a right reply to any lookup of the call. It returns nil for a path that only the kernel can follow.
func (c call) resolveRenameOntoAncestor(rename *renameCall, directory uint64) error {
	names := rename.listNamesFromTarget()
	if names == nil || slices.Contains(names, "..") {
		return nil
	}
	for index, name := range names {
		entry, err := c.caller.LookupAt(c.ctx, directory, name)
		if err != nil || index < len(names)-1 && entry.Attributes.Type() == inode.TypeSymlink {
			return err
		}
		directory = entry.Inode
	}
	return getRefusal(rename.flags, renameOperand{exists: true}, renameOperand{exists: true, isDirectory: true, isAncestor: true})
}

// isAncestryCurrent reports false if the kernel may have nodeID below ancestor, and the servers do not confirm that.
func (f *fileSystem) isAncestryCurrent(c call, ancestor walkStep, nodeID uint64) bool {
	path, isAncestor, isCertain := f.nodes.findPath(ancestor, nodeID)
	return !isAncestor || isCertain && !slices.ContainsFunc(path, func(step walkStep) bool {
		entry, _ := f.root.LookupAt(c.ctx, step.parent, step.name)
		return entry.Inode != step.number
	})
}

// getKernelOperand returns the kernel's view of step. Unless isCertain is set, isAncestor is only a possibility.
func (f *fileSystem) getKernelOperand(step, other walkStep) (operand renameOperand, isCertain bool) {
	operand = renameOperand{exists: step.nodeID != 0, isDirectory: step.isDirectory()}
	if step.isNewNode {
		return operand, true // The kernel had searched for an ancestor before this node existed.
	}
	_, operand.isAncestor, isCertain = f.nodes.findPath(step, other.parentID)
	return operand, isCertain
}

// verifyRefusal reports whether the rename had the errno refusal at one instant.
func (f *fileSystem) verifyRefusal(c call, flags uint64, source, target walkStep, refusal syscall.Errno) bool {
	return refusal == f.readRefusal(c, flags, source, target, refusal != syscall.EEXIST, maxVerificationAttempts)
}

// readRefusal returns the result of getRefusal at one instant, or zero after maxAttempts. It reads the target between two equal
// reads of the source and, with needsAncestors, of the ancestors. Every move of the source changes its change time.
func (f *fileSystem) readRefusal(c call, flags uint64, source, target walkStep, needsAncestors bool, maxAttempts int) syscall.Errno {
	readState := func() (state renameState, err error) {
		info, err := f.root.LstatAt(c.ctx, source.parent, source.name)
		state.source, state.changeTime, state.isDirectory = info.Inode, info.Attributes.ChangeTime, info.IsDir()
		for index, parent := range [...]uint64{source.parent, target.parent} {
			if err == nil && needsAncestors && source.parent != target.parent {
				state.ancestors[index], err = f.readAncestors(c, parent)
			}
		}
		return state, err
	}
	before, err := readState()
	for attempt := 0; attempt < maxAttempts && err == nil; attempt++ {
		entry, lookupErr := f.root.LookupAt(c.ctx, target.parent, target.name)
		if lookupErr != nil && !errors.Is(lookupErr, syscall.ENOENT) {
			return 0
		}
		var after renameState
		if after, err = readState(); err == nil && reflect.DeepEqual(before, after) {
			return getRefusal(flags, renameOperand{true, after.isDirectory, slices.Contains(after.ancestors[1], after.source)},
				renameOperand{lookupErr == nil, entry.IsDir(), slices.Contains(after.ancestors[0], entry.Inode)})
		}
		before = after
	}
	if errors.Is(err, syscall.ENOENT) {
		return syscall.ENOENT
	}
	return 0
}

// renameState is one read of what decides a rename, apart from its target.
type renameState struct {
	source      uint64
	changeTime  int64
	isDirectory bool
	// ancestors holds the result of readAncestors for the parents of the source and of the target.
	ancestors [2][]uint64
}

// readAncestors returns directory and its ancestors below the root. Concurrent moves can make them a cycle.
func (f *fileSystem) readAncestors(c call, directory uint64) (ancestors []uint64, err error) {
	for directory != inode.Root && !slices.Contains(ancestors, directory) {
		info, err := f.root.LstatAt(c.ctx, directory, "")
		if err != nil {
			return nil, err
		}
		ancestors, directory = append(ancestors, directory), info.Attributes.Parent
	}
	return ancestors, nil
}

// withdrawNode undoes the choice of a node that the kernel will not receive.
func (f *fileSystem) withdrawNode(lookup *lastLookup) {
	if lookup.attributes.IsDirectory() {
		f.nodes.confirmReply(lookup.node, 0)
		f.lastSeen.remove(f.nodes.forgetLookups(lookup.node.id, 1))
	}
	lookup.node = nodeReply{}
}

// replaceNode gives a directory a node that is the ancestor of no other.
func (f *fileSystem) replaceNode(c call, lookup *lastLookup, isTemporary bool) {
	former := *lookup
	lookup.node = f.nodes.acquireNew(nodeRequest{number: lookup.number, parent: c.nodeID, name: lookup.name, threadID: c.threadID, isTemporary: isTemporary})
	f.withdrawNode(&former)
}

// keepInodeOfSource handles the rename of a name to itself. If the two lookups return different nodes, the kernel may
// refuse it for their types, or else it takes the second for deleted. So if the name's last node was another, lookup
// gets an alias of that node's inode, and the result is true.
func (f *fileSystem) keepInodeOfSource(c call, lookup *lastLookup) bool {
	if f.cacheTimeout > 0 {
		return false // The kernel may have cached the source, so the name's last lookup can belong to an earlier system call.
	}
	var former walkStep
	for _, step := range slices.Backward(c.thread.steps) {
		if former.nodeID != 0 || step.parent != lookup.parent || step.name != lookup.name {
			break
		}
		former = step
	}
	if former.nodeID == 0 || former.nodeID == lookup.node.id {
		return false
	}
	current, _ := c.readSystemCall()
	rename := current.readRename(c.threadID)
	// The kernel refuses a slash after any other type by itself, so former may belong to an earlier call.
	if rename == nil || (!former.isDirectory() || !lookup.attributes.IsDirectory()) && (rename.source.needsDirectory || rename.target.needsDirectory) {
		return false
	}
	if isMatch, mayBeFirst := rename.matchLookups(c.thread.steps, former, lookup.getStep()); !isMatch || mayBeFirst {
		return false
	}
	f.withdrawNode(lookup)
	if f.keepNodeOfSource(c, lookup, former) {
		return true
	}
	lookup.number, lookup.node.id = former.number, former.number|targetAlias
	if lookup.attributes.Mode = former.mode; former.isDirectory() {
		if known, found := f.lastSeen.get(former.number); found {
			lookup.attributes = known
		}
		lookup.node = f.nodes.acquireNew(nodeRequest{number: former.number, parent: c.nodeID, name: lookup.name, threadID: c.threadID, isTemporary: true})
	}
	return true
}
