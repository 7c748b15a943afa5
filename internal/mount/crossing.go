package mount

import (
	"errors"
	"path"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// These functions decide which grants a system call may use, and follow it across them.

// sweepInterval separates two searches for the calls that have ended.
const sweepInterval = 20 * time.Millisecond

// startedCall is the latest walk of a thread. No request marks its end.
type startedCall struct {
	// startedAt is a value of grantState.sequence, or zero once the call has ended.
	startedAt  uint64
	systemCall systemCall
	// runningTicks is the thread's processor time when a sweep first found it running, plus one.
	runningTicks uint64
}

// recordCall keeps directories whose crossings are counted from now on without a grant, until the call of c has ended.
func (f *fileSystem) recordCall(c call, isNew bool) {
	current, _ := c.readSystemCall()
	f.threads.update(c.threadID, func(state *threadState) {
		if isNew || state.call.startedAt == 0 {
			state.call.startedAt = f.nodes.grants.sequence.Add(1)
		}
		state.call.systemCall, state.call.runningTicks = current, 0
	})
}

// sweepCalls advances grantState.endedAt.
func (f *fileSystem) sweepCalls() {
	const minUserTicks = 3 // No walk takes that much processor time.
	g := &f.nodes.grants
	defer time.AfterFunc(sweepInterval, func() { g.isSweeping.Store(false) })
	endedAt := g.sequence.Load()
	for threadID, started := range f.threads.listCalls() {
		next := started
		if current, err := f.systemCalls.read(threadID); errors.Is(err, errThreadRunning) {
			_, ticks := readThreadActivity(threadID)
			if next.runningTicks == 0 {
				next.runningTicks = ticks + 1
			} else if ticks >= next.runningTicks+minUserTicks {
				next.startedAt = 0
			}
		} else if current != started.systemCall {
			next.startedAt = 0
		}
		if next.startedAt != 0 {
			endedAt = min(endedAt, next.startedAt-1)
		}
		f.threads.update(threadID, func(state *threadState) {
			if state.call == started {
				state.call = next
			}
		})
	}
	f.nodes.mutex.Lock()
	defer f.nodes.mutex.Unlock()
	g.endedAt = endedAt
}

// suspendGrants lets the call of c send every request.
func (f *fileSystem) suspendGrants(c call) error {
	_, err := c.readSystemCall()
	f.recordCall(c, false)
	if p := c.thread.plan; p != nil {
		p.isUncertain = true
	}
	g := &f.nodes.grants
	return f.nodes.revokeGrants(c, func() bool {
		g.suspendedAt, g.isDisabled = g.sequence.Add(1), g.isDisabled || err != nil && c.ctx.Err() == nil
		return g.lifetime.isLive()
	})
}

// checkGrants follows followPlan for the GETATTR of a directory. Afterwards, each grant that the kernel can use before its next
// request was current during the call.
func (f *fileSystem) checkGrants(c call) error {
	p := c.thread.plan
	if _, isRefresh := f.refreshProcesses.get(uint64(c.threadID)); isRefresh || f.cacheTimeout > 0 {
		return nil
	}
	if p == nil || p.check == checkUnknown {
		if current, _ := c.readSystemCall(); current.number == unix.SYS_FCHDIR || c.isOnDescriptor() {
			return nil
		}
		f.nodes.markReferenced(c.nodeID)
		return f.suspendGrants(c)
	}
	if p.check == checkStart {
		f.recordCall(c, p.startCount == 1)
	}
	if p.nextID != 0 && p.systemCall.mayKeepReference() {
		f.nodes.markReferenced(p.nextID) // No request follows the last "..".
	}
	// The kernel may have refused the last call before this check.
	mayBeRepetition := (p.check == checkParent || p.check == checkResult && p.systemCall.kind == callWalk) && c.nodeID == p.firstNodeID
	if p.isUncertain || p.mayBeMisplaced || !p.systemCall.hasCertainWalk() || c.thread.isRetrying() || mayBeRepetition && p.hasLongPath {
		return f.suspendGrants(c)
	}
	switch {
	case mayBeRepetition:
		f.recordCall(c, false)
		return f.nodes.revokeGrants(c, func() (isLive bool) {
			for _, argument := range p.paths {
				isLive = f.nodes.revokeName(c.nodeID, path.Base(argument.text)) || isLive
			}
			return isLive
		})
	case p.nextID != 0:
		return f.requireChecks(c, p.nextID)
	case !p.isSegmentStart || len(p.enteredNames) == 0:
		return nil
	}
	var buffer [16]*plannedStep
	steps, isComplete := p.listSegment(buffer[:0], f.nodes.getNumber(c.nodeID), p.enteredNames)
	if !isComplete {
		return f.suspendGrants(c)
	}
	return f.nodes.revokeGrants(c, func() bool { return f.nodes.compareGrants(&p.cursor, steps) })
}

// requireChecks makes every walk send the GETATTR of nodeID.
func (f *fileSystem) requireChecks(c call, nodeID uint64) error {
	return f.nodes.revokeGrants(c, func() bool { return f.nodes.revokeChecks(nodeID) })
}

// listSegment appends the steps from directory along names, up to a dot, a name that is no directory, or the end of names.
func (p *plan) listSegment(steps []*plannedStep, directory uint64, names []string) (_ []*plannedStep, isComplete bool) {
	for _, name := range names {
		if name == "." || name == ".." {
			break
		}
		step := p.findName(directory, name)
		if step == nil {
			return steps, false
		}
		if steps, directory = append(steps, step), step.number; !step.attributes.IsDirectory() {
			break
		}
	}
	return steps, true
}

// revokeChecks, revokeName and compareGrants require the mutex. They report whether a grant that they have ended is live.
func (t *nodeTable) revokeChecks(nodeID uint64) (isLive bool) {
	node := t.byNodeID[nodeID]
	return node != nil && t.grants.revoke(&node.grants.attributes)
}

func (t *nodeTable) revokeName(parentID uint64, name string) (isLive bool) {
	return t.grants.revokeNode(t.byName[hashName(parentID, name)])
}

// compareGrants counts the crossings of steps, which follow the last GETATTR of k.
func (t *nodeTable) compareGrants(k *cursor, steps []*plannedStep) (isLive bool) {
	for index, step := range steps {
		parentID, isLast := step.parent, index == len(k.enteredNames)-1
		if parentID == t.rootNumber {
			parentID = fuse.FUSE_ROOT_ID
		}
		// The cursor needs the GETATTR of the parent of a changed name, and that at the end of a segment. But the kernel refuses
		// readlink(2) of a directory by itself, which realpath(3) calls for each name of a path.
		isRefused := isLast && k.systemCall.isReadlink()
		isLast = isLast && !isRefused
		if isLast && (k.systemCall.changesName() || step.attributes.IsDirectory() && k.systemCall.kind == callWalk) {
			isLive = t.revokeChecks(parentID) || isLive
		}
		if index == len(steps)-1 && !isRefused {
			isLive = t.revokeChecks(step.number) || isLive
		}
		node, current := t.byNodeID[step.number], getPermissions(&step.attributes) // An alias gets no grant.
		switch {
		case node == nil || node.parent != parentID || node.name != step.name || t.byName[node.nameHash] != node || isLast && !k.systemCall.checksResult():
			isLive = t.revokeName(parentID, step.name) || isLive
			isLive = t.grants.revokeNode(node) || isLive
		case node.grants.permissions != current:
			if t.grants.revokeNode(node) {
				isLive = true
			} else {
				node.grants.permissions = current
			}
		case node.grants.dentry.startedAt < t.grants.suspendedAt:
			t.grants.revokeNode(node) // The call that has suspended the grants waits for their end.
		default:
			for _, counted := range [...]*grant{&node.grants.dentry, &node.grants.attributes} {
				if step.grantSequence >= counted.startedAt {
					counted.crossingCount++
				}
			}
		}
	}
	return isLive
}

// crossGrants moves the cursor to the node of c, if the kernel can have reached that through grants.
func (f *fileSystem) crossGrants(c call, p *plan, isLookup bool) bool {
	if p.directoryID == 0 || p.isUncertain || c.nodeID == p.firstNodeID {
		return false
	}
	var buffer [16]*plannedStep
	steps, _ := p.listSegment(buffer[:0], f.nodes.getNumber(p.directoryID), p.names)
	index := slices.IndexFunc(steps, func(step *plannedStep) bool { return step.number == c.nodeID && step.attributes.IsDirectory() })
	if index < 0 || index == len(p.names)-1 && (isLookup || !p.systemCall.checksResult()) {
		return false
	}
	if p.systemCall.kind == callRename { // See renameCall.matchLookups.
		parentID := p.directoryID
		for stepIndex, step := range steps[:index+1] {
			if stepIndex > 0 || !p.hasResolvedName(c) {
				c.thread.steps = append(c.thread.steps, walkStep{step.parent, parentID, step.name, step.number, step.number, step.attributes.Mode, false})
			}
			parentID = step.number
		}
		f.threads.update(c.threadID, func(state *threadState) { state.steps = c.thread.steps })
	}
	p.names, p.depth, p.directoryID = p.names[index+1:], p.depth+index+1, c.nodeID
	return true
}

// grantCrossing precedes the reply to a lookup that has found a directory.
func (f *fileSystem) grantCrossing(c call, header *fuse.InHeader, lookup *lastLookup, out *fuse.EntryOut) {
	p := c.thread.plan
	if p == nil || p.isUncertain || p.directoryID != c.nodeID || len(p.names) < 2 || lookup.node.isMove || lookup.node.id != lookup.number || c.nodeID&aliasMask != 0 {
		return
	}
	lookup.isGranted = f.nodes.grantNode(header, &lookup.attributes, out)
	if g := &f.nodes.grants; g.needsSweep.Load() && !g.isSweeping.Swap(true) {
		g.needsSweep.Store(false)
		go f.sweepCalls()
	}
}

// checkDeviation precedes the reply to a lookup. If that leads to a directory which the plan lacks, no grant below it was compared.
func (f *fileSystem) checkDeviation(c call, lookup *lastLookup, planned *plannedStep) error {
	if f.cacheTimeout > 0 || !lookup.attributes.IsDirectory() ||
		planned != nil && planned.number == lookup.number && getPermissions(&planned.attributes) == getPermissions(&lookup.attributes) {
		return nil
	}
	return f.suspendGrants(c)
}
