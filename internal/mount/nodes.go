package mount

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// The bits of a node id above the inode number select an alias: a separate kernel inode for the same inode.
const (
	aliasShift = 60
	aliasMask  = 0xf << aliasShift

	// linkAlias keeps link(2) apart from the removal of another name. See claimTable.
	linkAlias = 1 << aliasShift
	// targetAlias is the target of a rename whose source is the same inode.
	targetAlias = 3 << aliasShift
	// directoryAlias is followed by a sequence number in place of the inode number.
	directoryAlias = 4 << aliasShift
	// reservedNameAlias hides the root from go-fuse, which would answer for reservedName by itself. The kernel never sees it.
	reservedNameAlias = 8 << aliasShift
	reservedName      = ".go-fuse-epoll-hack"
)

// maxReplyDelay is how long a thread that makes no further request may still be handling the reply to its lookup.
const maxReplyDelay = 2 * time.Second

// pendingReply is a lookup's reply that the kernel may not have handled yet.
type pendingReply struct {
	threadID uint32
	sentAt   time.Time
}

// directoryNode is one kernel inode of a directory.
type directoryNode struct {
	id, number uint64
	// parent is the node id under which the kernel has the dentry, unless isUncertain is set.
	parent uint64
	// formerParents has its earlier values, under one of which an uncertain node may still be.
	formerParents []uint64
	name          string
	nameHash      uint64
	// lookupCount counts the replies that the kernel has not forgotten.
	lookupCount uint64
	// pendingReplies keep the node from moving. After a move, the kernel would have to move it back for them.
	pendingReplies []pendingReply
	// leftAt holds when the node left each recent parent. A lookup there may be the revalidation of its former
	// dentry, which the kernel would accept without moving it back.
	leftAt map[uint64]time.Time
	// renamedAt holds when a RENAME moved the node out of each recent parent.
	renamedAt map[uint64]time.Time
	// moveCount counts the lookups that have changed parent.
	moveCount uint64
	// begunRenameCount and endedRenameCount count the RENAME requests that name the node.
	begunRenameCount, endedRenameCount uint64
	// isUncertain is set from a reply that makes the kernel move the dentry until the move is known to have succeeded.
	isUncertain bool
	// isTemporary is set if no program can refer to the node.
	isTemporary bool
	// isDead is set if the kernel has removed the directory or is about to, after which it refuses every lookup there.
	isDead bool
	// mayBeReferenced is set once the node may have become a descriptor, a working directory or a mount point.
	mayBeReferenced bool
	permissions     permissionState
	grants          nodeGrants
}

// countReply records the reply to request, and returns it.
func (t *nodeTable) countReply(n *directoryNode, request *nodeRequest) nodeReply {
	if request.threadID != 0 {
		now := time.Now()
		n.dropExpiredReplies(now)
		n.pendingReplies = append(n.pendingReplies, pendingReply{request.threadID, now})
	}
	n.lookupCount++
	if n.nameHash != hashName(n.parent, request.name) || t.byName[n.nameHash] != n {
		t.setName(n, request.name)
	}
	if n.mayBeReferenced || !request.leavesNoReference {
		t.setReferenced(n)
	}
	return nodeReply{id: n.id, moveCount: n.moveCount, threadID: request.threadID, isOnlyCrossed: !n.mayBeReferenced}
}

func (n *directoryNode) dropExpiredReplies(now time.Time) {
	for len(n.pendingReplies) > 0 && now.Sub(n.pendingReplies[0].sentAt) > maxReplyDelay {
		n.pendingReplies = n.pendingReplies[1:]
	}
}

// mayMoveTo reports whether no pending reply names another parent, and the node has not just left this one.
func (n *directoryNode) mayMoveTo(parent uint64) bool {
	now := time.Now()
	n.dropExpiredReplies(now)
	return n.parent == parent || len(n.pendingReplies) == 0 && now.Sub(n.leftAt[parent]) > maxReplyDelay
}

func (n *directoryNode) leaveParent(newParent uint64) {
	if n.leftAt == nil {
		n.leftAt = map[uint64]time.Time{}
	}
	now := time.Now()
	maps.DeleteFunc(n.leftAt, func(_ uint64, leftAt time.Time) bool { return now.Sub(leftAt) > maxReplyDelay })
	n.leftAt[n.parent], n.parent = now, newParent
}

// nodeTable mirrors the kernel's tree of directories.
//
// The kernel keeps one dentry per directory, and moves it when a lookup finds the directory under another
// parent. It fails with ESTALE if the rename mutex or the former parent is locked, and repeats the path only
// once. So a system call gets one attempt at a move, which keeps getcwd(3) right, and then an alias, which needs
// none. See journal/mount-kernel-races.md.
type nodeTable struct {
	// rootNumber is the inode number of the mounted directory.
	rootNumber uint64
	mutex      sync.Mutex
	byNodeID   map[uint64]*directoryNode
	byNumber   map[uint64][]*directoryNode
	// byName holds the node of the latest reply or rename for each hashName of a parent and a name.
	byName     map[uint64]*directoryNode
	aliasCount uint64
	grants     grantState
}

func (t *nodeTable) setName(node *directoryNode, name string) {
	t.removeName(node)
	t.grants.revokeNode(node)
	node.name, node.nameHash = name, hashName(node.parent, name)
	t.byName[node.nameHash] = node
}

func (t *nodeTable) removeName(node *directoryNode) {
	if t.byName[node.nameHash] == node {
		delete(t.byName, node.nameHash)
	}
}

// findChild returns the node id of a directory that the kernel has under a name, or zero.
func (t *nodeTable) findChild(parentID uint64, name string) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if node := t.byName[hashName(parentID, name)]; node != nil && node.name == name && !node.isDead {
		return node.id
	}
	return 0
}

// findRenamed returns the node id under which the kernel has the directory of request with another name in the same parent, or zero.
func (t *nodeTable) findRenamed(request nodeRequest) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if node := t.findUnmoved(request, false); node != nil && node.name != request.name {
		return node.id
	}
	return 0
}

// nodeRequest states which nodes a lookup may return.
type nodeRequest struct {
	number, parent uint64
	name           string
	requestedAt    time.Time
	// threadID is zero if no later request will confirm the reply.
	threadID uint32
	// excludedID is a node id that the lookup must not return.
	excludedID uint64
	// isTemporary is set if the system call leaves the program no reference to the directory.
	isTemporary bool
	mayMove     bool
	// isStat makes an alias temporary if it only postpones a move, so that a later lookup makes that move.
	isStat bool
	// leavesNoReference is set if the system call keeps no reference to the directory without a GETATTR of it.
	leavesNoReference bool
}

// allows reports whether the lookup may return node.
func (r *nodeRequest) allows(node *directoryNode) bool {
	return !node.isDead && node.id != r.excludedID
}

// nodeReply is what a lookup has asked of the kernel.
type nodeReply struct {
	id, moveCount uint64
	threadID      uint32
	isMove        bool
	// isNew is set by acquireNew.
	isNew bool
	// isOnlyCrossed is set if no walk can start at the node, or leave the mount there.
	isOnlyCrossed bool
}

// getNumber returns the inode number of a node id.
func (t *nodeTable) getNumber(nodeID uint64) uint64 {
	if nodeID == fuse.FUSE_ROOT_ID {
		return t.rootNumber
	}
	if nodeID&directoryAlias == 0 {
		return nodeID &^ aliasMask
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if node := t.byNodeID[nodeID]; node != nil {
		return node.number
	}
	return 0
}

func (t *nodeTable) getPermissionState(nodeID uint64) *permissionState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if node := t.byNodeID[nodeID]; node != nil {
		return &node.permissions
	}
	return nil
}

func (t *nodeTable) markReferenced(nodeID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if node := t.byNodeID[nodeID]; node != nil {
		t.setReferenced(node)
	}
}

// setReferenced also covers the parent, which ".." reaches with no request from a mount on the node.
func (t *nodeTable) setReferenced(node *directoryNode) {
	node.mayBeReferenced, node.grants.needsChecks = true, true
	if parent := t.byNodeID[node.parent]; parent != nil {
		parent.grants.needsChecks = true
	}
}

func (t *nodeTable) mayBeStart(nodeID uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	node := t.byNodeID[nodeID]
	return node == nil || node.mayBeReferenced
}

// acquireUnmoved counts a reply, unless it would need a move or an alias.
func (t *nodeTable) acquireUnmoved(request nodeRequest) (reply nodeReply, isAcquired bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	node := t.findUnmoved(request, false)
	if len(t.byNumber[request.number]) == 0 && request.excludedID != request.number {
		node = t.addNode(request)
	}
	if node == nil {
		return reply, false
	}
	return t.countReply(node, &request), true
}

// acquire counts a reply.
func (t *nodeTable) acquire(request nodeRequest) (reply nodeReply) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, node := range t.byNumber[request.number] {
		// A RENAME locks the parent, so a lookup that spans it is a revalidation, for which the kernel moves nothing.
		if node.renamedAt[request.parent].After(request.requestedAt) && request.allows(node) {
			request.name = node.name
			return t.countReply(node, &request)
		}
	}
	node, isMove := t.findUnmoved(request, false), false
	if node == nil && request.mayMove {
		if node = t.findMovable(request); node != nil && !node.mayMoveTo(request.parent) {
			node, request.isTemporary = nil, request.isStat
		} else if node != nil {
			if node.parent != request.parent {
				if !node.isUncertain {
					node.formerParents = nil
				}
				if !slices.Contains(node.formerParents, node.parent) {
					node.formerParents = append(node.formerParents, node.parent)
				}
				node.moveCount++
				node.leaveParent(request.parent)
			}
			node.isUncertain, isMove = true, true
		}
	}
	if node == nil {
		if node = t.findUnmoved(request, true); node == nil {
			node = t.addNode(request)
		}
		node.isTemporary = request.isTemporary && node.id != node.number
	}
	reply = t.countReply(node, &request)
	reply.isMove = isMove
	return reply
}

// acquireNew counts a reply with a node that the kernel does not have. No other lookup gets it if it is temporary.
func (t *nodeTable) acquireNew(request nodeRequest) nodeReply {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	request.excludedID = request.number // That id can return after a FORGET, and would then pass for this node.
	node := t.addNode(request)
	node.isDead = request.isTemporary
	reply := t.countReply(node, &request)
	reply.isNew = true
	return reply
}

// acquireAgain counts a reply with nodeID. The result is zero if that node has left the name, or is forgotten.
func (t *nodeTable) acquireAgain(nodeID uint64, request nodeRequest) nodeReply {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if node := t.byNodeID[nodeID]; node != nil && node.parent == request.parent && node.name == request.name {
		return t.countReply(node, &request)
	}
	return nodeReply{}
}

func (t *nodeTable) findUnmoved(request nodeRequest, isTemporary bool) *directoryNode {
	for _, node := range t.byNumber[request.number] {
		if node.parent == request.parent && node.isTemporary == isTemporary && !node.isUncertain && request.allows(node) {
			return node
		}
	}
	return nil
}

func (t *nodeTable) findMovable(request nodeRequest) *directoryNode {
	for _, node := range t.byNumber[request.number] {
		if !node.isTemporary && request.allows(node) && !t.mayBeAncestor(node, request.parent) {
			return node
		}
	}
	return nil
}

// mayBeAncestor reports whether the kernel may have nodeID below ancestor. It fails such a move with ELOOP.
func (t *nodeTable) mayBeAncestor(ancestor *directoryNode, nodeID uint64) bool {
	// The bound ends the walk if racing moves have left a cycle.
	for range len(t.byNodeID) {
		node := t.byNodeID[nodeID]
		if node == nil || node == ancestor || node.isUncertain {
			return node != nil
		}
		nodeID = node.parent
	}
	return true
}

// findPath reports whether the kernel has nodeID at or below the result of ancestor, and returns the lookups that lead
// there. If a move with an unknown outcome decides that, isAncestor is set and isCertain is not.
func (t *nodeTable) findPath(ancestor walkStep, nodeID uint64) (path []walkStep, isAncestor, isCertain bool) {
	if !ancestor.isDirectory() {
		return nil, false, true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	height := 0
	for node := t.byNodeID[nodeID]; node == nil || node.id != ancestor.nodeID; node = t.byNodeID[node.parent] {
		if node == nil || node.id == ancestor.parentID {
			return nil, false, true
		}
		if height++; node.isUncertain || height > len(t.byNodeID) {
			return nil, true, false
		}
	}
	for node := t.byNodeID[nodeID]; len(path) < height; node = t.byNodeID[node.parent] {
		path = append(path, walkStep{parent: t.byNodeID[node.parent].number, name: node.name, number: node.number})
	}
	return path, true, true
}

// getStep returns the lookup that leads to a directory other than the root.
func (t *nodeTable) getStep(nodeID uint64) (step walkStep, found bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	node := t.byNodeID[nodeID]
	if node == nil {
		return step, false
	}
	step = walkStep{parent: node.parent, parentID: node.parent, name: node.name, number: node.number}
	if parent := t.byNodeID[node.parent]; parent != nil {
		step.parent = parent.number
	} else if node.parent == fuse.FUSE_ROOT_ID {
		step.parent = t.rootNumber
	}
	return step, true
}

func (t *nodeTable) addNode(request nodeRequest) *directoryNode {
	if t.byNodeID == nil {
		t.byNodeID, t.byName, t.byNumber = map[uint64]*directoryNode{}, map[uint64]*directoryNode{}, map[uint64][]*directoryNode{}
	}
	node := &directoryNode{id: request.number, number: request.number, parent: request.parent}
	if t.byNodeID[node.id] != nil || node.id == request.excludedID {
		t.aliasCount++
		node.id = directoryAlias | t.aliasCount
	}
	t.byNodeID[node.id], t.byNumber[node.number] = node, append(t.byNumber[node.number], node)
	return node
}

// confirmReply reports whether the kernel may have failed a reply with ESTALE. nextNodeID is the node of the
// same thread's next request, which is the node of the reply only if the kernel has accepted it.
func (t *nodeTable) confirmReply(reply nodeReply, nextNodeID uint64) (mayHaveFailed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	node, isAccepted := t.byNodeID[reply.id], nextNodeID == reply.id
	if node != nil {
		node.pendingReplies = slices.DeleteFunc(node.pendingReplies, func(pending pendingReply) bool { return pending.threadID == reply.threadID })
	}
	switch {
	case node != nil && node.moveCount != reply.moveCount:
		// The kernel has received replies with different parents, in an unknown order.
		node.isUncertain = true
		return !isAccepted
	case node != nil && reply.isMove && isAccepted:
		node.isUncertain = false
	}
	return reply.isMove && !isAccepted
}

// recordRename notes that the kernel moves a node itself. It ignores a node that is not a directory.
func (t *nodeTable) recordRename(nodeID, parent uint64, name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if node := t.byNodeID[nodeID]; node != nil {
		if node.renamedAt == nil {
			node.renamedAt = map[uint64]time.Time{}
		}
		now := time.Now()
		maps.DeleteFunc(node.renamedAt, func(_ uint64, renamedAt time.Time) bool { return now.Sub(renamedAt) > maxReplyDelay })
		node.renamedAt[node.parent] = now
		node.leaveParent(parent)
		if t.setName(node, name); node.mayBeReferenced {
			t.setReferenced(node)
		}
	}
}

// recordRemoval notes that the kernel takes a node for removed. If another client had replaced its name since
// the lookup, the directory still exists.
func (t *nodeTable) recordRemoval(nodeID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if node := t.byNodeID[nodeID]; node != nil {
		node.isDead = true
	}
}

// forgetLookups returns the key of the node in fileSystem.lastSeen, or zero if the kernel still has the directory.
func (t *nodeTable) forgetLookups(nodeID, lookupCount uint64) (unusedKey uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	node := t.byNodeID[nodeID]
	if node == nil {
		return nodeID
	}
	if node.lookupCount -= min(lookupCount, node.lookupCount); node.lookupCount > 0 {
		return 0
	}
	delete(t.byNodeID, nodeID)
	t.removeName(node)
	remaining := slices.DeleteFunc(t.byNumber[node.number], func(other *directoryNode) bool { return other == node })
	if len(remaining) > 0 {
		t.byNumber[node.number] = remaining
		return 0
	}
	delete(t.byNumber, node.number)
	return node.number
}
