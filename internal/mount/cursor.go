package mount

import (
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// Every path walk starts with a GETATTR, and no request marks the end of a system call. A cursor follows the kernel through the
// paths of a call, and so knows which GETATTR is sure to continue it. See journal/mount-plans.md.

// checkKind is the purpose of a GETATTR.
type checkKind uint8

const (
	// checkUnknown may belong to any system call.
	checkUnknown checkKind = iota
	// checkStart is the search permission on the first directory of a path, and checkSearch that on a later one.
	checkStart
	checkSearch
	// checkParent is the write permission on the directory of a last name.
	checkParent
	// checkResult concerns the inode of the whole path.
	checkResult
)

// cursor is the position of the kernel in the paths of one system call.
type cursor struct {
	systemCall systemCall
	// path is the one that the kernel resolves, and pendingPaths follow it. paths are those of the call.
	path                pathArgument
	pendingPaths, paths []pathArgument
	// startCount counts the paths that have entered the mount, the first of them at firstNodeID.
	startCount  int
	firstNodeID uint64
	// hasLongPath is set if one of them has several names there.
	hasLongPath bool
	// isSegmentStart is set if no lookup, and no grant, has led to the last GETATTR.
	isSegmentStart bool
	// isUncertain is set if the call must not use grants.
	isUncertain bool
	// names is the rest of path. The kernel looks the first of them up in directoryID, unless that is zero.
	names       []string
	directoryID uint64
	// enteredNames is the value of names at the last GETATTR.
	enteredNames []string
	// nextID is the node of the next GETATTR if no lookup precedes it, as after "." and "..".
	nextID uint64
	// depth counts the directories between the start of path and directoryID that the call has looked up.
	depth int
	// sourceParentID is the directory of the first name of a rename.
	sourceParentID uint64
	// parentCheckCount counts the requests of checkParent. hasEnded is set once one has followed a lookup, or a dot has ended the path.
	parentCheckCount int
	hasEnded         bool
	// hasCreated is set by a CREATE, whose node is nextID.
	hasCreated bool
	isRewound  bool
	// isLost is set once the kernel has left the mount by a way that may lead back, such as another mount below it. A cursor that
	// starts afterwards has mayBeMisplaced, since that GETATTR can be the return. Any directory can then be the end of the path.
	isLost, mayBeMisplaced bool
	// isRepetition is set if the last cursor had the same call. Its first GETATTR may then be an unexpected one of the last call.
	isRepetition bool
	// check is the purpose of the last GETATTR, and isAscent is set if that precedes a ".." above the start of a relative path.
	check    checkKind
	isAscent bool
}

// restartCursor moves k to the start of the system call current. It returns checkUnknown unless the GETATTR of c can be there.
func (f *fileSystem) restartCursor(c call, k *cursor, current systemCall) checkKind {
	paths := current.readPaths(c.threadID)
	started := cursor{systemCall: current, pendingPaths: slices.Clip(paths), paths: paths, firstNodeID: c.nodeID}
	started.isRepetition = k.systemCall == current && slices.Equal(k.paths, paths)
	started.isLost = started.isRepetition && k.mayBeInProgress(c)
	started.mayBeMisplaced = started.isLost
	*k = started
	return f.enterPendingPath(c, k)
}

// startsOtherCall reports whether the GETATTR of a directory, with the registers of k, belongs to a call with other paths. The kernel
// can end a call at any point, and the program can reuse its buffer.
func (f *fileSystem) startsOtherCall(c call, k *cursor) bool {
	if !f.nodes.mayBeStart(c.nodeID) {
		return false
	}
	paths := k.systemCall.readPaths(c.threadID)
	// Another thread can change the working directory, and dup2(2) sends no request.
	return !slices.Equal(paths, k.paths) || len(paths) > 0 && c.nodeID != k.firstNodeID && !path.IsAbs(paths[0].text) &&
		f.isPathOf(paths[0].getStartLink(c.threadID), f.nodes.getNumber(c.nodeID))
}

// mayStartRepetition reports whether a GETATTR that fits the cursor can also be the first request of an equal call. The kernel
// can end a call before the check of its result, and only stat(2) never sends a GETATTR that the cursor does not expect.
func (k *cursor) mayStartRepetition(c call) bool {
	return c.nodeID == k.firstNodeID && k.systemCall.kind != callStat && (k.isRepetition || k.check == checkResult)
}

// recordRefusal precedes the reply to a GETATTR. If the kernel may refuse that search, the next GETATTR may start a repetition.
func (f *fileSystem) recordRefusal(c call, attributes *nodeAttributes) {
	p := c.thread.plan
	if p != nil && p.directoryID == 0 && (p.check == checkStart || p.check == checkSearch) &&
		c.checkPermission(f.nodes.getNumber(c.nodeID), attributes, inode.PermissionExecute) != nil {
		p.losePosition()
	}
}

// losePosition makes the next GETATTR start a cursor that may be misplaced.
func (p *plan) losePosition() {
	p.isLost, p.names, p.nextID, p.pendingPaths, p.steps = true, nil, 0, nil, p.steps[:0]
}

// mayBeInProgress reports whether the walk may continue with a GETATTR that the cursor does not expect.
func (k *cursor) mayBeInProgress(c call) bool {
	lookup := &c.thread.lookup
	if !lookup.isHandled && lookup.name != "" && lookup.number == 0 {
		return false
	}
	return k.isLost || k.directoryID == 0 && len(k.names) > 0 || len(k.names) > 1 && (!k.hasResolvedName(c) || lookup.attributes.IsDirectory())
}

// hasResolvedName reports whether the last request was the lookup of the first of names.
func (k *cursor) hasResolvedName(c call) bool {
	lookup := &c.thread.lookup
	return !lookup.isHandled && k.directoryID != 0 && lookup.parentID == k.directoryID && lookup.name == k.names[0]
}

// advanceCursor returns the purpose of a GETATTR whose thread has the system call of k.
func (f *fileSystem) advanceCursor(c call, p *plan) checkKind {
	k := &p.cursor
	lookup, isResolved := &c.thread.lookup, k.hasResolvedName(c)
	isChild := isResolved && lookup.node.id == c.nodeID && (lookup.attributes.IsDirectory() || len(k.names) == 1 && !k.hasTrailingSlash())
	switch k.isSegmentStart = false; {
	case k.hasEnded && !k.hasCreated:
	case isChild && len(k.names) > 1, isChild && k.systemCall.checksResult():
		k.names, k.depth = k.names[1:], k.depth+1
		return f.enterNode(c, k)
	case k.nextID == c.nodeID && (len(k.names) > 0 || k.systemCall.checksResult() || k.hasCreated):
		k.isSegmentStart, k.hasEnded = true, k.hasEnded || len(k.names) == 0
		return f.enterNode(c, k)
	case f.crossGrants(c, p, false):
		return f.enterNode(c, k)
	case len(k.pendingPaths) > 0:
		// link(2) looks its source up before it reads the second path.
		if len(k.names) == 0 || isResolved && len(k.names) == 1 && lookup.number != 0 && (lookup.attributes.IsDirectory() || !k.hasTrailingSlash()) {
			return f.enterPendingPath(c, k)
		}
		return checkUnknown
	}
	if len(k.names) != 1 || c.nodeID != k.directoryID && c.nodeID != k.sourceParentID || !k.expectsParentCheck(isResolved, lookup.number != 0) {
		return checkUnknown
	}
	// If the kernel has refused the call earlier, this starts its repetition. The servers then check the lookup.
	k.parentCheckCount, k.hasEnded = k.parentCheckCount+1, k.hasEnded || isResolved
	return checkParent
}

func (k *cursor) hasTrailingSlash() bool { return strings.HasSuffix(k.path.text, "/") }

// expectsParentCheck reports whether the kernel checks a parent next. isResolved and exists describe the last name.
func (k *cursor) expectsParentCheck(isResolved, exists bool) bool {
	switch kind := k.systemCall.kind; {
	case k.parentCheckCount > 0:
		return kind == callRename && k.parentCheckCount == 1
	case k.systemCall.getOpenFlags()&unix.O_CREAT != 0: // Only a cached dentry is looked up before that check.
		return !k.hasTrailingSlash() && (!isResolved || !exists)
	case kind == callUnlink:
		return isResolved && exists
	case kind == callCreate, kind == callLink:
		return isResolved && !exists
	default:
		return isResolved && kind == callRename
	}
}

// enterPendingPath returns checkStart if the next path that enters the mount does so at the node of c.
func (f *fileSystem) enterPendingPath(c call, k *cursor) checkKind {
	for k.names, k.directoryID = nil, 0; len(k.pendingPaths) > 0; {
		if k.path, k.pendingPaths = k.pendingPaths[0], k.pendingPaths[1:]; k.path.text == "" {
			continue
		}
		switch entry, err := f.findEntry(c.threadID, k.path); {
		case err == nil && len(entry.names) == 0:
		case err != nil || entry.number != f.nodes.getNumber(c.nodeID):
			k.isLost, k.pendingPaths = true, nil
		default:
			k.names, k.depth, k.mayBeMisplaced = entry.names, 0, k.mayBeMisplaced || entry.mayEndEarly
			k.startCount, k.isSegmentStart, k.isUncertain = k.startCount+1, true, k.isUncertain || entry.hasLink
			k.hasLongPath = k.hasLongPath || len(entry.names) > 1
			f.enterNode(c, k)
			return checkStart
		}
	}
	return checkUnknown
}

// enterNode moves the cursor to the node of c.
func (f *fileSystem) enterNode(c call, k *cursor) checkKind {
	if k.directoryID, k.nextID, k.enteredNames = 0, 0, k.names; len(k.names) == 0 {
		return checkResult
	}
	switch name := k.names[0]; {
	case len(k.names) == 1 && k.systemCall.kind == callRename && len(k.pendingPaths) > 0:
		k.names, k.sourceParentID = nil, c.nodeID // The kernel looks up both last names after the second path.
	case name == ".":
		k.names, k.nextID = k.names[1:], c.nodeID
	case name == "..":
		step, _ := f.nodes.getStep(c.nodeID)
		k.isAscent = k.depth == 0 && !path.IsAbs(k.path.text)
		k.names, k.nextID, k.depth = k.names[1:], step.parentID, max(k.depth-1, 0)
	default:
		k.directoryID = c.nodeID
	}
	return checkSearch
}

// rewindSecondPath follows an ESTALE, after which the kernel resolves only that path again, once. It returns false unless
// the path is the second of its call.
func (k *cursor) rewindSecondPath(c call) bool {
	paths := k.systemCall.readPaths(c.threadID)
	if len(paths) < 2 || len(k.pendingPaths) > 0 || k.isRewound {
		return false
	}
	k.pendingPaths, k.names, k.directoryID, k.nextID, k.isRewound = paths[1:], nil, 0, 0, true
	return true
}

// followLink moves the cursor to target, after the READLINK of c.
func (k *cursor) followLink(c call, target string) {
	if !k.hasResolvedName(c) || c.thread.lookup.node.id != c.nodeID {
		k.isLost = k.isLost || !k.systemCall.isReadlink()
		return
	}
	rest, directoryID := k.names[1:], k.directoryID
	switch k.names, k.directoryID = nil, 0; {
	case len(rest) == 0 && k.systemCall.isReadlink() && !k.hasTrailingSlash():
	case path.IsAbs(target):
		k.pendingPaths = slices.Insert(k.pendingPaths, 0, pathArgument{text: strings.Join(append([]string{target}, rest...), "/")})
	default:
		k.names, k.nextID = append(splitPath(target), rest...), directoryID
	}
}

// listNextNames returns the names that the kernel looks up from the last GETATTR to the next "..".
func (k *cursor) listNextNames() []string {
	names := k.enteredNames
	if index := slices.Index(names, ".."); index >= 0 {
		names = names[:index]
	}
	if slices.Contains(names, ".") {
		names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == "." })
	}
	return names
}
