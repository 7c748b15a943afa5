package mount

import (
	"fmt"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// The kernel resolves ".." from its dentries, which keep the former parent of a working directory that another client has
// moved. If relocateDirectory fails, the mount refuses such a path. See journal/bugs/dotdot-resolves-to-former-parent.md.

var errFormerParent = fmt.Errorf("the directory has another parent: %w", syscall.ESTALE)

// checkPathAscent precedes the reply to the GETATTR of a directory, which may be the permission check for "..".
func (f *fileSystem) checkPathAscent(c call, attributes *nodeAttributes) error {
	if f.hasAscended(c) {
		return syscall.ESTALE
	}
	if err := f.relocateDirectory(c, attributes.Parent); err != nil {
		return err
	}
	f.recordMovedDirectory(c, attributes)
	if p := c.thread.plan; p != nil && p.isAscent {
		if step, found := f.nodes.getStep(c.nodeID); found && step.parent != attributes.Parent && f.hasFormerParent(c, c.nodeID, p.path) {
			return errFormerParent
		}
	}
	return nil
}

// movedDirectory is the last request of a thread, if that was the GETATTR of a directory whose dentry may have a former parent.
type movedDirectory struct {
	nodeID, renameCount uint64
	formerParentIDs     []uint64
	systemCall          systemCall
}

// recordMovedDirectory ignores a call with two paths, whose second may start in the former parent.
func (f *fileSystem) recordMovedDirectory(c call, attributes *nodeAttributes) {
	formerParentIDs := f.nodes.listFormerParents(c.nodeID, attributes.Parent)
	if len(formerParentIDs) == 0 {
		return
	}
	renameCount, isStable := f.nodes.getRenameCount(c.nodeID)
	if current, err := c.readSystemCall(); err == nil && isStable && current.kind != callRename && current.kind != callLink {
		f.threads.update(c.threadID, func(state *threadState) {
			state.moved = movedDirectory{c.nodeID, renameCount, formerParentIDs, current}
		})
	}
}

// hasAscended reports whether one system call has gone from a directory to its former parent without a lookup, as only ".." does.
func (f *fileSystem) hasAscended(c call) bool {
	moved := &c.thread.moved
	if !slices.Contains(moved.formerParentIDs, c.nodeID) {
		return false
	}
	if current, _ := c.readSystemCall(); current != moved.systemCall || c.isOnDescriptor() {
		return false
	}
	attributes, _, err := f.root.PeekDirectory(c.ctx, f.nodes.getNumber(moved.nodeID))
	renameCount, _ := f.nodes.getRenameCount(moved.nodeID)
	return err == nil && renameCount == moved.renameCount && attributes.Parent != f.nodes.getNumber(c.nodeID)
}

// listFormerParents returns the nodes under which the kernel may have nodeID although its parent is the inode parent.
func (t *nodeTable) listFormerParents(nodeID, parent uint64) (parentIDs []uint64) {
	step, found := t.getStep(nodeID)
	if found && step.parent != parent {
		parentIDs = append(parentIDs, step.parentID)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if node := t.byNodeID[nodeID]; node != nil && node.isUncertain {
		parentIDs = append(parentIDs, node.formerParents...)
	}
	return parentIDs
}

// hasFormerParent reports whether ".." in nodeID, which is at or above the start of path, certainly leads to a former parent.
func (f *fileSystem) hasFormerParent(c call, nodeID uint64, path pathArgument) bool {
	version, isStable := f.nodes.getParentVersion(nodeID)
	step, _ := f.nodes.getStep(nodeID)
	attributes, _, err := f.root.PeekDirectory(c.ctx, step.number)
	if later, _ := f.nodes.getParentVersion(nodeID); err != nil || attributes.Parent == step.parent || !isStable || later != version {
		return false
	}
	// The root of a process or of a bind mount does not use the parent of its dentry.
	var start unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path.getStartLink(c.threadID), unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &start) != nil ||
		!f.isInside(&start) || f.isPathOf(getProcDirectory(c.threadID)+"/root", step.number) {
		return false
	}
	return !hasMount(getProcDirectory(c.threadID), func(mount threadMount) bool {
		return mount.id == fmt.Sprint(start.Mnt_id) && strings.Count(strings.TrimSuffix(mount.root, "/"), "/") >= len(f.nodes.listStepsToRoot(nodeID))
	})
}

// getParentVersion returns a number that each move of nodeID increases. isStable is false while this mount renames it.
func (t *nodeTable) getParentVersion(nodeID uint64) (version uint64, isStable bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if node := t.byNodeID[nodeID]; node != nil {
		return node.moveCount + node.begunRenameCount, node.begunRenameCount == node.endedRenameCount
	}
	return 0, false
}

// getRenameCount returns the count of this mount's renames of nodeID. isStable is false during one.
func (t *nodeTable) getRenameCount(nodeID uint64) (renameCount uint64, isStable bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if node := t.byNodeID[nodeID]; node != nil {
		return node.begunRenameCount, node.begunRenameCount == node.endedRenameCount
	}
	return 0, false
}

// beginRename returns the function that ends a rename of nodeID. It ignores a node that is not a directory.
func (t *nodeTable) beginRename(nodeID uint64) (endRename func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	node := t.byNodeID[nodeID]
	if node == nil {
		return func() {}
	}
	node.begunRenameCount++
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		node.endedRenameCount++
	}
}
