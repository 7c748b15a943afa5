package mount

import (
	"slices"
	"strings"
	"syscall"
	"time"
)

// The kernel refuses a rename as a cycle, with no request, if its dentries show one side below the other. They
// are out of date if another client has moved a directory since its last lookup. The lookup of the target is the
// last request before that test. See journal/mount-kernel-races.md.

// listAncestors returns copies of a node and of its ancestors in the kernel, from the bottom up.
func (t *nodeTable) listAncestors(nodeID uint64) (ancestors []directoryNode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for node := t.byNodeID[nodeID]; node != nil && len(ancestors) < len(t.byNodeID); node = t.byNodeID[node.parent] {
		ancestors = append(ancestors, *node)
	}
	return ancestors
}

func (t *nodeTable) recordFalseAncestor(nodeID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if node := t.byNodeID[nodeID]; node != nil {
		node.falseAncestorAt = time.Now()
	}
}

// markFalseAncestor reports whether the directory number is above nodeID only in the kernel. If so, the renames in
// progress get an alias for it.
func (f *fileSystem) markFalseAncestor(c call, number, nodeID uint64) bool {
	ancestors := f.nodes.listAncestors(nodeID)
	height := slices.IndexFunc(ancestors, func(node directoryNode) bool { return node.number == number })
	for index := range max(height, 0) {
		if entry, _ := f.root.LookupAt(c.ctx, ancestors[index+1].number, ancestors[index].name); entry.Inode != ancestors[index].number {
			f.nodes.recordFalseAncestor(ancestors[height].id)
			return true
		}
	}
	return false
}

// checkSourceAncestry fails with ESTALE if the lookup is the target of a rename whose source is a false ancestor of
// it. The kernel then repeats the rename, and gets an alias for the source.
func (f *fileSystem) checkSourceAncestry(c call, lookup *lastLookup) error {
	sourceID, _ := c.thread.getOtherLookup(lookup)
	if sourceID == 0 || sourceID == c.nodeID || !slices.ContainsFunc(f.nodes.listAncestors(c.nodeID), func(node directoryNode) bool { return node.id == sourceID }) ||
		!f.markFalseAncestor(c, f.nodes.getNumber(sourceID), c.nodeID) {
		return nil
	}
	// The kernel would not repeat the rename after a failure earlier in the path.
	current, _ := c.readSystemCall()
	if current.kind != callRename {
		return nil
	}
	source, target := current.readRenamePaths(c.threadID)
	if !mayFailAsTarget(source, target, lookup) {
		return nil
	}
	return syscall.ESTALE
}

// mayFailAsTarget reports whether ESTALE makes the kernel repeat a rename. If source has the name too, the lookup may be
// one of the source. That only costs the retry, unless this is the retry.
func mayFailAsTarget(source, target string, lookup *lastLookup) bool {
	return isTargetName(target, lookup.name) && (!lookup.isRetry || !slices.Contains(strings.Split(source, "/"), lookup.name))
}

// isTargetName reports whether a lookup of name that does not follow the lookup of its parent is the last one of path.
func isTargetName(path, name string) bool {
	return strings.HasSuffix("/"+path, "/"+name) && !strings.HasPrefix(path, name+"/") && !strings.Contains(path, "./"+name+"/")
}

// checkTargetAncestry precedes the choice of a node for a directory that may be the target of a rename.
func (f *fileSystem) checkTargetAncestry(c call, lookup *lastLookup) {
	if source := &c.thread.lookup; source.parentID != 0 && source.parentID != c.nodeID && source.node.id != c.nodeID {
		f.markFalseAncestor(c, lookup.number, source.parentID)
	}
}
