package history

import (
	"cmp"
	"slices"
	"syscall"
	"time"
)

// names are the only names in a subtree, sorted. There are few so that operations collide.
var names = [...]string{"a", "b", "c", "f", "g"}

// nodeID identifies a node of the model: rootID, or a value derived from the operation that created it. The
// inode number cannot serve, since a creation with an unknown outcome does not report it.
type nodeID int32

const (
	absentID nodeID = 0
	rootID   nodeID = 1
	// rootMode lets every caller search the root of a new subtree.
	rootMode = 0o755
)

// node is an inode of the model.
type node struct {
	id nodeID
	// number is zero until an operation reports it.
	number    uint64
	mode, uid uint32
	linkCount uint32
	size      uint64
	parent    nodeID
	children  [len(names)]nodeID
	// retainedAt is the call time of the unlink that retained a node with no link.
	retainedAt                time.Duration
	linkTarget, layout, xattr string
}

func (n *node) getType() uint32   { return n.mode & syscall.S_IFMT }
func (n *node) isDirectory() bool { return n != nil && n.getType() == syscall.S_IFDIR }
func (n *node) isEmpty() bool     { return n.children == [len(names)]nodeID{} }

func (n *node) isSearchable(isUnprivileged bool) bool {
	if n.uid == UnprivilegedID {
		return !isUnprivileged || n.mode&syscall.S_IXUSR != 0
	}
	return !isUnprivileged || n.mode&syscall.S_IXOTH != 0
}

// tree is the nodes of one subtree, sorted by id. Adding or removing a node invalidates pointers to nodes.
type tree []node

func newTree(rootNumber uint64) tree {
	return tree{{id: rootID, number: rootNumber, mode: syscall.S_IFDIR | rootMode, linkCount: 2}}
}

func (t tree) searchNode(id nodeID) (index int, found bool) {
	return slices.BinarySearchFunc(t, id, func(candidate node, id nodeID) int { return cmp.Compare(candidate.id, id) })
}

func (t tree) getNode(id nodeID) *node {
	if index, found := t.searchNode(id); found {
		return &t[index]
	}
	return nil
}

func (t tree) findNumber(number uint64) nodeID {
	for index := range t {
		if t[index].number == number {
			return t[index].id
		}
	}
	return absentID
}

func (t *tree) addNode(added node) {
	index, _ := t.searchNode(added.id)
	*t = slices.Insert(*t, index, added)
}

func (t *tree) removeNode(id nodeID) {
	if index, found := t.searchNode(id); found {
		*t = slices.Delete(*t, index, index+1)
	}
}

// dentry is a name, as an index into names, in a directory that may have been removed.
type dentry struct {
	parent nodeID
	name   int
}

// lookupChild returns the node of a dentry, or nil and the errno of the lookup.
func (t tree) lookupChild(entry dentry, isUnprivileged bool) (*node, syscall.Errno) {
	parent := t.getNode(entry.parent)
	switch {
	case parent == nil:
		return nil, syscall.ENOENT
	case !parent.isDirectory():
		return nil, syscall.ENOTDIR
	case !parent.isSearchable(isUnprivileged):
		return nil, syscall.EACCES
	case parent.children[entry.name] == absentID:
		return nil, syscall.ENOENT
	}
	return t.getNode(parent.children[entry.name]), 0
}

// setChild points a dentry at child, which may be absentID, and maintains the link count of its directory.
func (t tree) setChild(entry dentry, child nodeID) {
	parent := t.getNode(entry.parent)
	if t.getNode(parent.children[entry.name]).isDirectory() {
		parent.linkCount--
	}
	if parent.children[entry.name] = child; t.getNode(child).isDirectory() {
		parent.linkCount++
		t.getNode(child).parent = entry.parent
	}
}

func (t tree) checkNameUnused(entry dentry) syscall.Errno {
	switch parent := t.getNode(entry.parent); {
	case parent == nil:
		return syscall.ENOENT
	case !parent.isDirectory():
		return syscall.ENOTDIR
	case parent.children[entry.name] != absentID:
		return syscall.EEXIST
	}
	return 0
}

// dropLink accounts for a dentry of the node that has been removed.
func (t *tree) dropLink(id nodeID, isRetained bool) {
	dropped := t.getNode(id)
	if dropped.linkCount--; dropped.isDirectory() || dropped.linkCount == 0 && !isRetained {
		t.removeNode(id)
	}
}

// checkRemoval returns the errno of removing target with rmdir, if expectDirectory, or else with unlink.
func checkRemoval(target *node, expectDirectory bool) syscall.Errno {
	switch {
	case expectDirectory && !target.isDirectory():
		return syscall.ENOTDIR
	case !expectDirectory && target.isDirectory():
		return syscall.EISDIR
	case !target.isEmpty():
		return syscall.ENOTEMPTY
	}
	return 0
}

// containsDirectory reports whether directory is ancestor or lies below it.
func (t tree) containsDirectory(ancestor *node, directory nodeID) bool {
	for ; ancestor != nil && directory != absentID; directory = t.getNode(directory).parent {
		if directory == ancestor.id {
			return true
		}
	}
	return false
}

// renameEntry follows renameat2(2).
func (t *tree) renameEntry(source, destination dentry, flag Flag) syscall.Errno {
	moved, _ := t.lookupChild(source, false)
	replaced, _ := t.lookupChild(destination, false)
	isExchange := flag == FlagExisting
	switch {
	case moved == nil || !t.getNode(destination.parent).isDirectory() || isExchange && replaced == nil:
		return syscall.ENOENT
	case flag == FlagExclusive && replaced != nil:
		return syscall.EEXIST
	case t.containsDirectory(moved, destination.parent), isExchange && t.containsDirectory(replaced, source.parent):
		return syscall.EINVAL
	case t.containsDirectory(replaced, source.parent):
		return syscall.ENOTEMPTY
	case moved == replaced:
		return 0
	case isExchange:
		t.setChild(source, replaced.id)
		t.setChild(destination, moved.id)
		return 0
	}
	if replaced != nil {
		if errno := checkRemoval(replaced, moved.isDirectory()); errno != 0 {
			return errno
		}
	}
	t.setChild(source, absentID)
	t.setChild(destination, moved.id)
	if replaced != nil {
		t.dropLink(replaced.id, false)
	}
	return 0
}
