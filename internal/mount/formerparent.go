package mount

import (
	"fmt"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// The kernel resolves ".." from its dentries, which keep the former parent of a working directory that another client has
// moved. The mount refuses such a path. See journal/bug-dotdot-resolves-to-former-parent.md.

// countAscents returns how many levels above its start the path leads, if it has no symbolic link.
func (p *walkPath) countAscents() (ascentCount int) {
	height := 0
	for _, name := range append(slices.Clip(p.directories), p.name) {
		if height--; name == ".." {
			height += 2
		}
		ascentCount = max(ascentCount, height)
	}
	return ascentCount
}

// checkPathAscent precedes the reply to the GETATTR of a directory, which may be the permission check for "..".
func (f *fileSystem) checkPathAscent(c call, attributes *nodeAttributes) error {
	if f.hasAscended(c) {
		return syscall.ESTALE
	}
	f.recordMovedDirectory(c, attributes)
	if step, found := f.nodes.getStep(c.nodeID); !found || step.parent == attributes.Parent {
		return nil
	}
	current, _ := c.readSystemCall()
	for _, path := range current.readRelativePaths(c.threadID) {
		height, found := f.nodes.findHeight(c.nodeID, path.readStart())
		if found && height < f.expandLinks(c, &path).countAscents() && f.hasFormerParent(c, c.nodeID, &path) {
			return syscall.ESTALE
		}
	}
	return nil
}

// movedDirectory is the last request of a thread, if that was the GETATTR of a directory whose dentry may have a former parent.
type movedDirectory struct {
	nodeID, formerParentID, parentVersion uint64
	systemCall                            systemCall
}

// recordMovedDirectory ignores a call with two paths, whose second may start in the former parent.
func (f *fileSystem) recordMovedDirectory(c call, attributes *nodeAttributes) {
	formerParentID := f.nodes.findFormerParent(c.nodeID, attributes.Parent)
	if formerParentID == 0 {
		return
	}
	version, isStable := f.nodes.getParentVersion(c.nodeID)
	if current, err := c.readSystemCall(); err == nil && isStable && current.kind != callRename && current.kind != callLink {
		f.threads.update(c.threadID, func(state *threadState) { state.moved = movedDirectory{c.nodeID, formerParentID, version, current} })
	}
}

// hasAscended reports whether one system call has gone from a directory to its former parent without a lookup, as only ".." does.
func (f *fileSystem) hasAscended(c call) bool {
	moved := &c.thread.moved
	if moved.formerParentID != c.nodeID {
		return false
	}
	if current, _ := c.readSystemCall(); current != moved.systemCall || c.isOnDescriptor() {
		return false
	}
	attributes, _, err := f.root.PeekDirectory(c.ctx, f.nodes.getNumber(moved.nodeID))
	version, _ := f.nodes.getParentVersion(moved.nodeID)
	return err == nil && version == moved.parentVersion && attributes.Parent != f.nodes.getNumber(c.nodeID)
}

// findFormerParent returns a node under which the kernel may have nodeID although its parent is the inode parent, or zero.
func (t *nodeTable) findFormerParent(nodeID, parent uint64) uint64 {
	if step, found := t.getStep(nodeID); !found || step.parent != parent {
		return step.parentID
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if node := t.byNodeID[nodeID]; node != nil && node.isUncertain {
		return node.formerParent
	}
	return 0
}

// expandLinks replaces each symbolic link before a ".." of path with its target. It returns path if a lookup fails or a target is absolute.
func (f *fileSystem) expandLinks(c call, path *walkPath) *walkPath {
	const maxLinkCount = 40 // MAXSYMLINKS
	names, directory := append(slices.Clone(path.directories), path.name), path.readStart()
	for index, linkCount := 0, 0; index < len(names) && slices.Contains(names[index+1:], ".."); {
		switch names[index] {
		case "", ".":
			names = slices.Delete(names, index, index+1)
		case "..":
			attributes, _, err := f.root.PeekDirectory(c.ctx, directory)
			if err != nil {
				return path
			}
			directory, index = attributes.Parent, index+1
		default:
			entry, err := c.caller.LookupAt(c.ctx, directory, names[index])
			if err != nil {
				return path
			}
			if entry.IsDir() {
				directory, index = entry.Inode, index+1
				continue
			}
			text, err := f.root.ReadlinkAt(c.ctx, entry.Inode, "")
			if linkCount++; err != nil || linkCount > maxLinkCount || strings.HasPrefix(text, "/") {
				return path
			}
			names = slices.Replace(names, index, index+1, strings.Split(text, "/")...)
		}
	}
	expanded := parseWalkPath(c.threadID, 0, strings.Join(names, "/"))
	return &expanded
}

// checkLinkAscent is checkPathAscent for the target of the symbolic link of c.
func (f *fileSystem) checkLinkAscent(c call, text string) error {
	target, lookup := parseWalkPath(c.threadID, 0, text), &c.thread.lookup
	if target.isAbsolute || target.countAscents() == 0 || lookup.node.id != c.nodeID {
		return nil
	}
	current, _ := c.readSystemCall()
	steps := f.nodes.listStepsToRoot(lookup.parentID)
	for _, path := range current.readRelativePaths(c.threadID) {
		if current.isReadlink() && (path.name == lookup.name || path.name == "") {
			continue
		}
		start := path.readStart()
		for _, step := range steps[:min(len(steps), target.countAscents())] {
			// The call itself has looked up the directories below its start.
			if _, found := f.nodes.findHeight(step.nodeID, start); found && f.hasFormerParent(c, step.nodeID, &path) {
				return syscall.ESTALE
			}
		}
	}
	return nil
}

// hasFormerParent reports whether ".." in nodeID, which is at or above the start of path, certainly leads to a former parent.
func (f *fileSystem) hasFormerParent(c call, nodeID uint64, path *walkPath) bool {
	version, isStable := f.nodes.getParentVersion(nodeID)
	step, _ := f.nodes.getStep(nodeID)
	attributes, _, err := f.root.PeekDirectory(c.ctx, step.number)
	if later, _ := f.nodes.getParentVersion(nodeID); err != nil || attributes.Parent == step.parent || !isStable || later != version {
		return false
	}
	// The root of a process or of a bind mount does not use the parent of its dentry.
	var start unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path.getStartLink(), unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &start) != nil ||
		unix.Mkdev(start.Dev_major, start.Dev_minor) != f.device.Load() || f.isPathOf(fmt.Sprintf("/proc/%d/root", c.threadID), step.number) {
		return false
	}
	return !slices.ContainsFunc(readThreadMounts(c.threadID), func(mount threadMount) bool {
		return mount.id == fmt.Sprint(start.Mnt_id) && strings.Count(strings.TrimSuffix(mount.root, "/"), "/") >= len(f.nodes.listStepsToRoot(nodeID))
	})
}

// findHeight returns how many levels the kernel has ancestorID above a node of the directory number.
func (t *nodeTable) findHeight(ancestorID, number uint64) (height int, found bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, node := range t.byNumber[number] {
		for height = 0; node != nil && height < len(t.byNodeID); node, height = t.byNodeID[node.parent], height+1 {
			if node.id == ancestorID {
				return height, true
			}
		}
	}
	return 0, false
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
