package mount

import (
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// The bits of a node id above the inode number select an alias: a separate kernel inode for the same inode.
const (
	aliasShift = 60
	aliasMask  = 0xf << aliasShift
)

// parentTable holds the node id of the parent under which the kernel has each directory.
//
// The kernel keeps one dentry per directory, and moves it when a lookup finds the directory under another
// parent. That needs the rename mutex, which rename(2) holds during its own lookups. So the rename of a
// directory that another client has moved would always fail with ESTALE. Such a lookup returns an alias, which
// the next lookup replaces.
type parentTable struct {
	mutex    sync.Mutex
	byNodeID map[uint64]parentEntry
}

type parentEntry struct {
	parent uint64
	// lookupCount counts the replies that the kernel has not forgotten.
	lookupCount uint64
}

// recordLookup counts a reply for a directory. Without mayMove, it refuses one under another parent.
func (t *parentTable) recordLookup(nodeID, parent uint64, mayMove bool) (isRecorded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry, found := t.byNodeID[nodeID]
	if found && entry.parent != parent && !mayMove {
		return false
	}
	if t.byNodeID == nil {
		t.byNodeID = map[uint64]parentEntry{}
	}
	t.byNodeID[nodeID] = parentEntry{parent, entry.lookupCount + 1}
	return true
}

// recordRename changes the parent of a directory from expected to parent, and ignores any other inode.
func (t *parentTable) recordRename(nodeID, expected, parent uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry, found := t.byNodeID[nodeID]; found && entry.parent == expected {
		t.byNodeID[nodeID] = parentEntry{parent, entry.lookupCount}
	}
}

// isAncestor reports whether the kernel has the directory nodeID below ancestor.
func (t *parentTable) isAncestor(ancestor, nodeID uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The bound ends the walk if a move that the kernel refused has left a cycle.
	for remaining := len(t.byNodeID); remaining > 0 && nodeID != 0 && nodeID != ancestor; remaining-- {
		nodeID = t.byNodeID[nodeID].parent
	}
	return nodeID == ancestor
}

// forgetLookups reports whether the node is a directory that the kernel still has.
func (t *parentTable) forgetLookups(nodeID, lookupCount uint64) (isInUse bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.byNodeID[nodeID]
	if entry.lookupCount <= lookupCount {
		delete(t.byNodeID, nodeID)
		return false
	}
	t.byNodeID[nodeID] = parentEntry{entry.parent, entry.lookupCount - lookupCount}
	return true
}

// chooseNodeID returns the node id for the result of a lookup. It is an alias within rename(2), which leaves
// the program no reference to it, and otherwise only where the inode number could give a wrong result.
func (f *fileSystem) chooseNodeID(c call, lookup *lastLookup) uint64 {
	// If another client moves the source to the target between their lookups, the kernel must not see one inode
	// under both names: it would report success without a request.
	otherNodeID, isDirectory := f.threads.getOtherNodeID(c.threadID, lookup), lookup.attributes.IsDirectory()
	acquireNodeID := func(nodeID uint64) bool {
		return nodeID != otherNodeID && (!isDirectory || f.parents.recordLookup(nodeID, c.nodeID, false))
	}
	if acquireNodeID(lookup.number) {
		return lookup.number
	}
	isRename, err := isRenaming(c.threadID)
	// The kernel fails with ELOOP rather than move a dentry below itself.
	if isRename || err != nil && otherNodeID == lookup.number || f.parents.isAncestor(lookup.number, c.nodeID) {
		// Both paths of a rename get the same alias for a common ancestor, which the kernel's checks need.
		for alias := uint64(1); alias <= aliasMask>>aliasShift; alias++ {
			if nodeID := lookup.number | alias<<aliasShift; acquireNodeID(nodeID) {
				return nodeID
			}
		}
	}
	if isDirectory {
		f.parents.recordLookup(lookup.number, c.nodeID, true)
	}
	return lookup.number
}

func isRenaming(threadID uint32) (bool, error) {
	const amd64Rename = 82 // Newer architectures do not have this system call.
	current, err := readSystemCall(threadID)
	return err == nil && (current.number == unix.SYS_RENAMEAT || current.number == unix.SYS_RENAMEAT2 ||
		runtime.GOARCH == "amd64" && current.number == amd64Rename), err
}
